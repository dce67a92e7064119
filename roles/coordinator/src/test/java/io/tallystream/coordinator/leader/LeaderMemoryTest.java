package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The commands that the leader defers or refuses for the sake of its heap. */
class LeaderMemoryTest {
  private static final int HEAP_BYTES = 1 << 20;

  private final FakeCluster cluster =
      new FakeCluster(3, 1, 3, Map.of(CoordinatorSettings.MAX_UNPUBLISHED_BATCHES, 8));

  @BeforeEach
  void publishFirstBatch() {
    cluster.publishBatches(1);
    cluster.coordinatorHost.setMaxHeapBytes(HEAP_BYTES);
  }

  @Test
  void defersUpgradeUntilSupersededJarsAreReleased() {
    cluster.setStalled(true);
    for (int number = 1; number <= 3; number++) {
      assertThat(submitCommand(createUpgrade(number))).isPresent();
    }
    assertThat(submitCommand(createUpgrade(4))).isEmpty();
    assertThat(cluster.listAlarmCodes()).contains("plan_memory_full");
    assertThat(submitCommand(createUpgrade(3))).isPresent();
    assertThat(submitCommand(createReversal("small", 1))).isPresent();

    cluster.setStalled(false);
    cluster.waitUntil(
        "the release of all batches",
        () -> cluster.getMetadata().getReleasedBatch() == cluster.getMetadata().getPlannedBatch());
    assertThat(submitCommand(createUpgrade(4))).isPresent();
  }

  @Test
  void boundsQueuedCommandsByTheHeap() {
    List<OptionalLong> results = new ArrayList<>();
    int immediateResultCount =
        cluster.callCoordinator(
            coordinator -> {
              for (int number = 1; number <= 10; number++) {
                coordinator.getJobs().submitCommand(createUpgrade(number), results::add);
              }
              return results.size();
            });

    assertThat(immediateResultCount).isEqualTo(8);
    assertThat(results).allMatch(OptionalLong::isEmpty);
  }

  @Test
  void refusesOnlyReversalsOnceTheReversedIdsAreAtTheirLimit() {
    ControlCommand reversal = createReversal("large", 40_000);
    assertThat(findRefusalReason(reversal)).isEmpty();
    assertThat(submitCommand(reversal)).isPresent();

    assertThat(findRefusalReason(createReversal("next", 1)).orElseThrow()).contains("-Xmx");
    assertThat(findRefusalReason(createUpgrade(1))).isEmpty();
  }

  private Optional<String> findRefusalReason(ControlCommand command) {
    return cluster.callCoordinator(coordinator -> coordinator.getJobs().findRefusalReason(command));
  }

  private OptionalLong submitCommand(ControlCommand command) {
    return cluster.requestResult(
        (coordinator, onResult) -> coordinator.getJobs().submitCommand(command, onResult));
  }

  /** Two such JAR files fill the plan memory. */
  private static ControlCommand createUpgrade(int number) {
    return JobCommands.createUpgrade(
        "upgrade-" + number,
        JobUpgrade.newBuilder()
            .setVersion(JobVersion.newBuilder().setNumber(number).setJarHash("hash-" + number))
            .setJar(ByteString.copyFrom(new byte[HEAP_BYTES / 64]))
            .build());
  }

  private static ControlCommand createReversal(String id, int rowCount) {
    Columns records = new Columns(new Schema(JobSchemas.RECORD_ID_FIELDS), rowCount);
    for (int row = 0; row < rowCount; row++) {
      records.setLong(RecordIdSet.SEQUENCE_FIELD, records.addRows(1), 2L * row);
    }
    return ReversalCommands.createCommand(id, records, 0);
  }
}
