package io.tallystream.coordinator.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.JobSamples;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobSampleStatus;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;

class SampleGateTest {
  private static final JobSampleStatus IDLE = JobSampleStatus.getDefaultInstance();
  private static final Manifest MANIFEST =
      Manifest.newBuilder()
          .setRecordCount(1)
          .setHeader(
              BatchHeader.newBuilder()
                  .setBatch(20)
                  .setJobVersion(JobVersion.newBuilder().setNumber(2).setJarHash("hash")))
          .build();

  private final SampleGate gate = new SampleGate();

  @Test
  void stopsWaitingForAVersionWhoseSamplesNeverArrive() {
    for (int count = 0; count < SampleGate.MAX_TIMEOUT_COUNT; count++) {
      assertThat(admitBatch(IDLE.toBuilder(), 0)).isFalse();
      assertThat(admitBatch(IDLE.toBuilder(), SampleGate.TIMEOUT_MILLIS)).isTrue();
    }
    assertThat(admitBatch(IDLE.toBuilder(), 0)).isTrue();
  }

  @Test
  void waitsForASampleOnlyUntilTheVersionIsTrusted() {
    assertThat(admitBatch(createMatches(1, 100, 20), 0)).isFalse();
    assertThat(admitBatch(createMatches(2, 1, 19), 0)).isFalse();
    assertThat(admitBatch(createMatches(2, 1, 19), SampleGate.TIMEOUT_MILLIS)).isTrue();
    assertThat(admitBatch(createMatches(2, 1, 20), 0)).isTrue();
    assertThat(admitBatch(createMatches(2, JobSamples.TRUSTED_MATCH_COUNT, 19), 0)).isTrue();
  }

  @Test
  void retainsAMatchAfterItsWorkerReportsALaterVersion() {
    assertThat(admitBatch(createMatches(3, 1, 21), 0)).isFalse();
    gate.recordMatches(List.of(createMatches(2, 1, 20).build()));
    assertThat(admitBatch(createMatches(3, 1, 21), 0)).isTrue();
  }

  @Test
  void neverWaitsForBuiltInCodeOrWithOneWorker() {
    assertThat(gate.admitBatch(MANIFEST.toBuilder().clearHeader().build(), List.of(IDLE, IDLE), 0))
        .isTrue();
    assertThat(gate.admitBatch(MANIFEST, List.of(IDLE), 0)).isTrue();
  }

  @Test
  void holdsEveryBatchOfTheVersionOfAMismatch() {
    JobSampleStatus.Builder status =
        createMatches(2, 100, 20).setMismatch(Alarm.getDefaultInstance());

    assertThat(admitBatch(status.setMismatchVersionNumber(2), Long.MAX_VALUE)).isFalse();
    assertThat(admitBatch(status.setMismatchVersionNumber(1), 0)).isTrue();
  }

  private boolean admitBatch(JobSampleStatus.Builder status, long waitMillis) {
    return gate.admitBatch(MANIFEST, List.of(IDLE, status.build()), waitMillis);
  }

  private static JobSampleStatus.Builder createMatches(long versionNumber, long count, long batch) {
    return JobSampleStatus.newBuilder()
        .setVersionNumber(versionNumber)
        .setMatchCount(count)
        .setMatchedBatch(batch);
  }
}
