package io.tallystream.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.SocketTimeoutException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class MonitoredReadTest {
  private final CountDownLatch responseLatch = new CountDownLatch(1);

  @Test
  void waitsPastTheIntervalWhileTheNodeIsHealthy() throws Exception {
    int statusCode =
        MonitoredRead.runRead(
            this::readStatusCode,
            1,
            () -> {
              responseLatch.countDown();
              return true;
            });

    assertThat(statusCode).isEqualTo(200);
  }

  @Test
  void failsOnceTheHealthCheckFails() {
    assertThatThrownBy(() -> MonitoredRead.runRead(this::readStatusCode, 1, () -> false))
        .isInstanceOf(SocketTimeoutException.class);
    responseLatch.countDown();
  }

  private int readStatusCode() throws InterruptedException {
    responseLatch.await();
    return 200;
  }
}
