package io.tallystream.runtime.net;

import io.tallystream.runtime.TaskExecutor;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives a host's last known addresses at once, so that a slow name server delays only first
 * connections.
 */
final class AddressCache {
  private final TaskExecutor firstLookups;
  private final TaskExecutor refreshes;
  private final Map<String, List<InetAddress>> addressesByHost = new HashMap<>();
  private final Set<String> refreshingHosts = new HashSet<>();

  AddressCache(TaskExecutor firstLookups, TaskExecutor refreshes) {
    this.firstLookups = firstLookups;
    this.refreshes = refreshes;
  }

  /**
   * Passes the addresses of {@code host}, perhaps before it returns, and looks them up for the next
   * call.
   */
  void resolveHost(
      String host, Consumer<List<InetAddress>> onSuccess, Consumer<Throwable> onFailure) {
    List<InetAddress> known = addressesByHost.get(host);
    if (known == null) {
      lookUpHost(firstLookups, host, onSuccess, onFailure);
      return;
    }
    onSuccess.accept(known);
    if (refreshingHosts.add(host)) {
      lookUpHost(
          refreshes,
          host,
          addresses -> refreshingHosts.remove(host),
          failure -> refreshingHosts.remove(host));
    }
  }

  private void lookUpHost(
      TaskExecutor executor,
      String host,
      Consumer<List<InetAddress>> onSuccess,
      Consumer<Throwable> onFailure) {
    executor.submitTask(
        () -> List.of(InetAddress.getAllByName(host)),
        addresses -> {
          addressesByHost.put(host, addresses);
          onSuccess.accept(addresses);
        },
        onFailure);
  }
}
