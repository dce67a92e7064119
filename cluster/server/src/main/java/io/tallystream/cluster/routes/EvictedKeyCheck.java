package io.tallystream.cluster.routes;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.LoadedJob;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.leader.jobs.EvictedKeyGuard;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.SealedKeys;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.runtime.NodeEnvironment;

/**
 * Tells the leader's {@link EvictedKeyGuard} how the job evicts keys, which takes the job's code.
 */
record EvictedKeyCheck(NodeEnvironment environment, Coordinator coordinator, JobLoader loader) {
  private static final long INTERVAL_MILLIS = 200;

  /** Checks now and periodically. Call it on the main event loop. */
  void runChecks() {
    if (!coordinator.isLeading()
        || !coordinator.getMetadata().getSourceRegistry().awaitsEvictedKeyDecision()) {
      finishCheck(false);
      return;
    }
    JobRegistry registry = coordinator.getMetadata().getJobRegistry();
    JobVersion version = registry.getVersion();
    ByteSlice jar =
        registry.findJar(version.getJarHash()).map(ByteStrings::toSlice).orElse(ByteSlice.EMPTY);
    environment
        .getComputeExecutor()
        .submitTask(
            () -> evictsSafely(loader.loadVersion(version, jar), version.getNumber()),
            this::finishCheck,
            failure -> finishCheck(false));
  }

  /**
   * Every release closed the periods of period-totals by a logged bound. Another job's pipeline
   * proves nothing about its earlier versions, which the log does not keep.
   */
  private static boolean evictsSafely(LoadedJob loaded, long versionNumber) {
    return loaded.job() instanceof PeriodTotalsJob
        || (versionNumber == 0 && SealedKeys.evictsOnlyOnPurpose(loaded.pipeline()));
  }

  private void finishCheck(boolean evictsSafely) {
    coordinator.getJobs().checkEvictions(evictsSafely);
    environment.getEventLoop().schedule(INTERVAL_MILLIS, this::runChecks);
  }
}
