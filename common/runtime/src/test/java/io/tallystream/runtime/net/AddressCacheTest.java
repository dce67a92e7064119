package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallystream.runtime.process.ProcessEnvironment;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class AddressCacheTest {
  @Test
  void givesKnownAddressWithoutWaitingForLookup() {
    try (ProcessEnvironment environment = ProcessEnvironment.createForClient("resolver")) {
      AddressCache cache =
          new AddressCache(
              environment.createSerialExecutor("first"),
              environment.createSerialExecutor("refresh"));
      List<Object> results = new CopyOnWriteArrayList<>();
      Callable<Integer> resolveAndCount =
          () -> {
            cache.resolveHost(
                "localhost", addresses -> results.add(addresses.get(0)), results::add);
            return results.size();
          };
      assertThat(environment.callOnEventLoop(resolveAndCount)).isZero();
      await().until(() -> results.size() == 1);
      assertThat(environment.callOnEventLoop(resolveAndCount)).isEqualTo(2);
      assertThat(results).hasOnlyElementsOfType(InetAddress.class);
    }
  }
}
