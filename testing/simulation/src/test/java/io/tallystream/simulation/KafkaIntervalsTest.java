package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.KafkaEpoch;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import io.tallystream.protocol.sources.kafka.KafkaEpochs;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A site sends every offset of a topic, like a source that ignores the registry. */
class KafkaIntervalsTest extends ScenarioTestBase {

  private static final long STREAM_ID = OffsetStreams.getStreamId(0, 3);

  private long siteId;
  private int remainingUpdateCount = 60;

  @ParameterizedTest
  @MethodSource("listSeeds")
  void billsOnlyAdmittedOffsetsWhileIntervalsOpenAndCloseUnderFaults(long seed) {
    startCluster(seed);
    siteId = run.getWorkload().startStream(STREAM_ID);
    scheduleUpdate(this::submitUpdate);
    run.runWithRandomFaults();
    assertThat(run.getHistory().listRejectReasons()).contains(CorrectionIds.NOT_ADMITTED_REASON);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void billsNoOffsetOfALoggedHigherEpochUnderFaults(long seed) {
    startCluster(seed);
    siteId = run.getWorkload().startStream(STREAM_ID);
    scheduleUpdate(this::submitHigherEpoch);
    run.runWithRandomFaults();
    assertThat(run.getHistory().listRejectReasons()).contains(CorrectionIds.NOT_ADMITTED_REASON);
  }

  /** Admits every offset, and starts epoch 4 after the received ones. Only one attempt applies. */
  private void submitHigherEpoch(Coordinator coordinator) {
    KafkaTopic topic = KafkaTopic.newBuilder().setName("usage").setSiteId(siteId).build();
    long startOffset = readReceivedEndOffset(coordinator);
    submitCommand(
        coordinator,
        SourceUpdate.newBuilder()
            .addUnusedIds(
                SourceUpdate.UnusedIds.newBuilder()
                    .setSiteId(siteId)
                    .setStreamId(STREAM_ID)
                    .setFirstSequence(startOffset))
            .addChanges(
                SourceCommands.createChange(
                    KafkaEntries.getKey(topic), ByteString.EMPTY, topic.toByteString()))
            .addChanges(
                SourceCommands.createChange(
                    new KafkaEpochs.EpochId(siteId, 0, 4).getKey(),
                    ByteString.EMPTY,
                    KafkaEpoch.newBuilder().setStartOffset(startOffset).build().toByteString())));
  }

  private long readReceivedEndOffset(Coordinator coordinator) {
    return coordinator
        .getMetadata()
        .getSourceRegistry()
        .readPage(SourceQuery.newBuilder().setSiteId(siteId).build())
        .getStreamEndsList()
        .stream()
        .filter(stream -> stream.getStreamId() == STREAM_ID)
        .mapToLong(stream -> stream.getLastSequence() + 1)
        .sum();
  }

  private void scheduleUpdate(Consumer<Coordinator> submitter) {
    simulator.schedule(
        simulator.drawLogUniform(200, 2_000),
        () -> {
          cluster.findLeader().ifPresent(leader -> leader.node().runOnCoordinator(submitter));
          if (remainingUpdateCount > 0) {
            scheduleUpdate(submitter);
          }
        });
  }

  /** Closes the open interval or opens another, at an offset that plans may already have passed. */
  private void submitUpdate(Coordinator coordinator) {
    var registry = coordinator.getMetadata().getSourceRegistry();
    long offset =
        Math.max(0, readReceivedEndOffset(coordinator) + simulator.getRandom().nextInt(-5, 40));
    ByteString value = registry.getValue(KafkaEntries.TOPIC_PREFIX + siteId);
    KafkaTopic.Partition.Builder partition =
        value.isEmpty()
            ? KafkaTopic.Partition.newBuilder()
                .addIntervals(KafkaTopic.Interval.getDefaultInstance())
            : KafkaEntries.parseTopic(value).getPartitions(0).toBuilder();
    int lastIndex = partition.getIntervalsCount() - 1;
    KafkaTopic.Interval last = partition.getIntervals(lastIndex);
    SourceUpdate.Builder update = SourceUpdate.newBuilder();
    if (last.hasEnd()) {
      partition.addIntervals(KafkaTopic.Interval.newBuilder().setStart(offset));
    } else {
      partition.setIntervals(lastIndex, last.toBuilder().setEnd(offset));
      update.addUnusedIds(
          SourceUpdate.UnusedIds.newBuilder()
              .setSiteId(siteId)
              .setLastStreamId(OffsetStreams.getStreamId(0, Integer.MAX_VALUE))
              .setFirstSequence(offset));
    }
    KafkaTopic topic = KafkaTopic.newBuilder().setSiteId(siteId).addPartitions(partition).build();
    update.addChanges(
        SourceCommands.createChange(KafkaEntries.getKey(topic), value, topic.toByteString()));
    submitCommand(coordinator, update);
  }

  private void submitCommand(Coordinator coordinator, SourceUpdate.Builder update) {
    coordinator
        .getJobs()
        .submitCommand(
            SourceCommands.createCommand("kafka-" + remainingUpdateCount--, update.build()),
            batch -> {});
  }
}
