package io.tallystream.coordinator.leader.commit;

import io.tallystream.protocol.JobSamples;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobSampleStatus;
import io.tallystream.protocol.proto.Manifest;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decides whether the workers' samples of the job let a batch be published. Only the first batches
 * of a job version wait for a sample; a mismatch holds every batch of its version.
 */
final class SampleGate {

  /** A sample can be lost, and is not sent again. */
  static final long TIMEOUT_MILLIS = Timeouts.SETTLE_MILLIS;

  /** A version whose samples keep failing must not slow the cluster for good. */
  static final int MAX_TIMEOUT_COUNT = 3;

  /** A worker reports only its latest version, which may be ahead of the next batch's. */
  private final TreeMap<Long, Long> matchedBatchesByVersion = new TreeMap<>();

  private long versionNumber;
  private int timeoutCount;

  /** Returns the alarm of a mismatch in the job version of {@code header}. */
  static Optional<Alarm> findMismatch(BatchHeader header, List<JobSampleStatus> statuses) {
    return statuses.stream()
        .filter(
            status ->
                status.hasMismatch()
                    && status.getMismatchVersionNumber() == header.getJobVersion().getNumber())
        .map(JobSampleStatus::getMismatch)
        .findFirst();
  }

  /** Retains each version's last matched batch in {@code statuses} for {@link #admitBatch}. */
  void recordMatches(List<JobSampleStatus> statuses) {
    for (JobSampleStatus status : statuses) {
      matchedBatchesByVersion.merge(status.getVersionNumber(), status.getMatchedBatch(), Math::max);
    }
    matchedBatchesByVersion.headMap(versionNumber).clear();
  }

  /**
   * Returns whether the batch of {@code manifest} may be published.
   *
   * @param statuses those of the live workers
   * @param waitMillis how long the batch has been the next one
   */
  boolean admitBatch(Manifest manifest, List<JobSampleStatus> statuses, long waitMillis) {
    BatchHeader header = manifest.getHeader();
    if (findMismatch(header, statuses).isPresent()) {
      return false;
    }
    boolean sampled =
        !header.getJobVersion().getJarHash().isEmpty()
            || statuses.stream().anyMatch(JobSampleStatus::getSamplesConfiguredJob);
    if (versionNumber != header.getJobVersion().getNumber()) {
      versionNumber = header.getJobVersion().getNumber();
      timeoutCount = 0;
    }
    if (!sampled
        || manifest.getRecordCount() == 0
        || statuses.size() < 2
        || timeoutCount == MAX_TIMEOUT_COUNT) {
      return true;
    }
    recordMatches(statuses);
    List<JobSampleStatus> ofVersion =
        statuses.stream().filter(status -> status.getVersionNumber() == versionNumber).toList();
    if (matchedBatchesByVersion.getOrDefault(versionNumber, 0L) >= header.getBatch()
        || ofVersion.stream().mapToLong(JobSampleStatus::getMatchCount).sum()
            >= JobSamples.TRUSTED_MATCH_COUNT) {
      return true;
    }
    if (waitMillis < TIMEOUT_MILLIS) {
      return false;
    }
    timeoutCount++;
    return true;
  }
}
