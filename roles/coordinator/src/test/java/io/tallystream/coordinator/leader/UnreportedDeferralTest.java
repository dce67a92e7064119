package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Timeouts;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker defers a site for the longest delay, and fails before the leader has logged that. */
class UnreportedDeferralTest {
  private final FakeCluster cluster = new FakeCluster(4, 1, 4, Map.of());

  enum Failure {
    WORKER_CRASH,
    WORKER_RESTART,
    WORKER_AND_LEADER_RESTART
  }

  @ParameterizedTest
  @EnumSource
  void countsNoIdleTimeUntilTheSiteRetries(Failure failure) {
    cluster.publishBatches(3);
    long startMillis = getKeyExpiryTimeMillis();
    long unloggedMillis = cluster.spec.batchIntervalMillis();

    cluster.getWorker(3).host.killProcess();
    if (failure != Failure.WORKER_CRASH) {
      cluster.getWorker(3).host.restartProcess();
    }
    if (failure == Failure.WORKER_AND_LEADER_RESTART) {
      cluster.restartCoordinator();
    }
    cluster.simulator.runFor(Timeouts.MAX_SITE_DELAY_MILLIS);
    assertThat(getKeyExpiryTimeMillis()).isBetween(startMillis, startMillis + unloggedMillis);

    cluster.waitUntil("the end of the pause", () -> getKeyExpiryTimeMillis() > startMillis + 5_000);
    assertThat(cluster.getMetadata().getPlannedBatch()).isEqualTo(3);

    long pauseMillis = cluster.getMetadata().getKeyExpiryPauseMillis();
    cluster.restartCoordinator();
    cluster.publishBatches(1);
    assertThat(cluster.getMetadata().getLastHeader().getTimes().getKeyExpiryPauseMillis())
        .isGreaterThanOrEqualTo(pauseMillis);
  }

  private long getKeyExpiryTimeMillis() {
    return cluster.getMetadata().getExpiryTimeMillis()
        - cluster.getMetadata().getKeyExpiryPauseMillis();
  }
}
