package io.tallystream.runtime.net;

import io.tallystream.runtime.Endpoint;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stays with one address of an endpoint's host, and takes the next after a connection that got no
 * message.
 */
final class AddressSelector {
  private record Attempt(InetAddress address, SocketConnection connection) {}

  private final Map<Endpoint, Attempt> lastAttempts = new HashMap<>();

  InetAddress selectAddress(
      Endpoint endpoint, List<InetAddress> addresses, SocketConnection connection) {
    Attempt last = lastAttempts.get(endpoint);
    int index =
        last == null
            ? 0
            : addresses.indexOf(last.address) + (last.connection.hasReceivedMessage() ? 0 : 1);
    InetAddress address = addresses.get(Math.max(index, 0) % addresses.size());
    lastAttempts.put(endpoint, new Attempt(address, connection));
    return address;
  }
}
