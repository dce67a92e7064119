package io.tallystream.runtime.net;

import io.tallystream.runtime.TaskExecutor;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives a host's last known address at once, so that a slow name server delays only first
 * connections.
 */
final class AddressCache {
  private final TaskExecutor firstLookups;
  private final TaskExecutor refreshes;
  private final Map<String, InetAddress> addressesByHost = new HashMap<>();
  private final Set<String> refreshingHosts = new HashSet<>();

  AddressCache(TaskExecutor firstLookups, TaskExecutor refreshes) {
    this.firstLookups = firstLookups;
    this.refreshes = refreshes;
  }

  /**
   * Passes an address of {@code host}, perhaps before it returns, and looks it up for the next
   * call.
   */
  void resolveHost(String host, Consumer<InetAddress> onSuccess, Consumer<Throwable> onFailure) {
    InetAddress known = addressesByHost.get(host);
    if (known == null) {
      lookUpHost(firstLookups, host, onSuccess, onFailure);
      return;
    }
    onSuccess.accept(known);
    if (refreshingHosts.add(host)) {
      lookUpHost(
          refreshes,
          host,
          address -> refreshingHosts.remove(host),
          failure -> refreshingHosts.remove(host));
    }
  }

  @SuppressWarnings("AddressSelection") // A node's host has one address.
  private void lookUpHost(
      TaskExecutor executor,
      String host,
      Consumer<InetAddress> onSuccess,
      Consumer<Throwable> onFailure) {
    executor.submitTask(
        () -> InetAddress.getByName(host),
        address -> {
          addressesByHost.put(host, address);
          onSuccess.accept(address);
        },
        onFailure);
  }
}
