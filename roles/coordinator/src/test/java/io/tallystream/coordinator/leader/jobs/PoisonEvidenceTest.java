package io.tallystream.coordinator.leader.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.IsolatedRunStatus;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PoisonRecords;
import io.tallystream.protocol.proto.QuarantinedRecord;
import io.tallystream.protocol.proto.RangeQuarantine;
import io.tallystream.protocol.proto.TaskId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoisonEvidenceTest {
  @Test
  void quarantinesOnlyWhatTwoWorkersFoundInOneTask() {
    PoisonEvidence evidence = createEvidence(100);

    evidence.addIsolatedRun(createIsolatedRun(0, 3, 4));
    evidence.addIsolatedRun(createIsolatedRun(1, 3));
    assertThat(evidence.listQuarantines()).isEmpty();
    assertThat(evidence.listUnconfirmedTasks()).hasSize(2);

    evidence.addIsolatedRun(createIsolatedRun(0, 4, 5));
    evidence.addIsolatedRun(createIsolatedRun(1));
    assertThat(evidence.isIncomplete()).isFalse();
    assertThat(evidence.listQuarantines())
        .flatMap(RangeQuarantine::getRecordsList)
        .extracting(QuarantinedRecord::getRecordIndex)
        .containsExactly(4);
  }

  @ParameterizedTest
  @CsvSource({"9999, 9999, false", "10000, 100, false", "10000, 101, true"})
  void limitsOnlyALargeBatchToOnePercent(int recordCount, int poisonCount, boolean expected) {
    PoisonEvidence evidence = createEvidence(recordCount);
    IsolatedRunStatus isolatedRun = createIsolatedRun(0, IntStream.range(0, poisonCount).toArray());

    evidence.addIsolatedRun(isolatedRun);
    evidence.addIsolatedRun(isolatedRun);

    assertThat(evidence.isOverLimit()).isEqualTo(expected);
  }

  private static PoisonEvidence createEvidence(int recordCount) {
    return new PoisonEvidence(
        BatchPlan.newBuilder()
            .setManifest(Manifest.newBuilder().setRecordCount(recordCount))
            .build(),
        2);
  }

  private static IsolatedRunStatus createIsolatedRun(int partition, int... recordIndexes) {
    IsolatedRunResult.Builder result = IsolatedRunResult.newBuilder();
    if (recordIndexes.length > 0) {
      result.addRecords(
          PoisonRecords.newBuilder()
              .addAllRecordIndexes(IntStream.of(recordIndexes).boxed().toList()));
    }
    return IsolatedRunStatus.newBuilder()
        .setTask(TaskId.newBuilder().setReduce(true).setIndex(partition))
        .setResult(result)
        .build();
  }
}
