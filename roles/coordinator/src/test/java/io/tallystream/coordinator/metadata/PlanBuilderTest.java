package io.tallystream.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tallystream.coordinator.metadata.ids.SequenceIndex;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.coordinator.metadata.resends.ExcludedRecords;
import io.tallystream.coordinator.metadata.sources.SourceRegistry;
import io.tallystream.coordinator.metadata.timelines.TimelineState;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.PackedIdSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.KafkaEpoch;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.proto.LateRecords;
import io.tallystream.protocol.proto.LateRuns;
import io.tallystream.protocol.proto.MissedWindows;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.ClosedIds;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.EpochId;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanBuilderTest {
  private final TimelineState timeline = new TimelineState();
  private final SequenceIndex index = new SequenceIndex(new PackedIdSet(4), 1);
  private final SourceRegistry sources = new SourceRegistry(siteId -> new TreeMap<>());
  private int formatVersion = 3;

  @Test
  void quarantinesKafkaOffsetsOutsideTheIntervalsButNoCorrection() {
    KafkaTopic topic =
        KafkaTopic.newBuilder()
            .setSiteId(1)
            .setReplacedBy("mirror")
            .addPartitions(
                KafkaTopic.Partition.newBuilder()
                    .addIntervals(KafkaTopic.Interval.newBuilder().setStart(6).setEnd(8)))
            .build();
    sources.applyUpdate(
        SourceUpdate.newBuilder()
            .addChanges(
                SourceCommands.createChange(
                    KafkaEntries.getKey(topic), ByteString.EMPTY, topic.toByteString()))
            .build(),
        1);
    RunList runs = new RunList();
    runs.addRun(2, 0, 0, 1, 0);
    runs.addRun(1, OffsetStreams.getStreamId(0, 4), 5, 4, 0);
    runs.addRun(1, OffsetStreams.getStreamId(1, 0), 6, 1, 0);
    runs.addRun(1, OffsetStreams.getLossStreamId(0), 0, 1, 0);
    addCorrections(runs, 3, 0);

    assertThat(planQuarantines(runs))
        .containsExactly("1=offset_not_admitted", "4=offset_not_admitted", "5=offset_not_admitted");
  }

  @Test
  void quarantinesAnOffsetThatArrivesAfterTheEndOfItsEpochIsLogged() {
    KafkaTopic topic = KafkaTopic.newBuilder().setSiteId(1).build();
    KafkaEpoch epoch = KafkaEpoch.newBuilder().setStartOffset(5).build();
    sources.applyUpdate(
        SourceUpdate.newBuilder()
            .addChanges(
                SourceCommands.createChange(
                    KafkaEntries.getKey(topic), ByteString.EMPTY, topic.toByteString()))
            .addChanges(
                SourceCommands.createChange(
                    new EpochId(1, 1, 2).getKey(), ByteString.EMPTY, epoch.toByteString()))
            .build(),
        1);
    RunList runs = new RunList();
    runs.addRun(1, OffsetStreams.getStreamId(1, 2), 5, 1, 0);
    runs.addRun(1, OffsetStreams.getStreamId(1, 0), 4, 2, 0);
    runs.addRun(1, OffsetStreams.getStreamId(0, 0), 5, 1, 0);

    assertThat(planQuarantines(runs)).containsExactly("2=offset_not_admitted");
  }

  @Test
  void quarantinesOnlyTheBlockedStreamOfARegisteredFile() {
    StreamKey stream = new StreamKey(1L << 60, 1L << 50);
    sources.applyUpdate(
        SourceUpdate.newBuilder()
            .addNewFingerprints(FileKeys.computeBlockedFingerprint(stream))
            .build(),
        1);
    RunList runs = new RunList();
    runs.addRun(stream.siteId(), stream.streamId() + 1, 0, 1, 0);
    runs.addRun(stream.siteId(), stream.streamId(), 0, 2, 0);

    assertThat(planQuarantines(runs))
        .containsExactly("1=file_already_registered", "2=file_already_registered");
  }

  @Test
  void quarantinesClosedIdsFromFormatVersion5() {
    RecordIdSet closedIds = new RecordIdSet();
    closedIds.addIds(new StreamKey(7, 1), 1, 2);
    closedIds.addIds(new StreamKey(7, 2), 1, 2);
    SourceUpdate.Builder update = SourceUpdate.newBuilder();
    ClosedIds.encodeEntries(closedIds)
        .forEach(
            (key, value) ->
                update.addChanges(SourceCommands.createChange(key, ByteString.EMPTY, value)));
    sources.applyUpdate(update.build(), 1);
    RunList earlierRuns = new RunList();
    earlierRuns.addRun(7, 1, 0, 4, 0);
    RunList laterRuns = new RunList();
    laterRuns.addRun(7, 2, 0, 4, 0);

    formatVersion = 4;
    assertThat(planQuarantines(earlierRuns)).isEmpty();
    formatVersion = 5;
    assertThat(planQuarantines(laterRuns)).containsExactly("1=file_reversed", "2=file_reversed");
  }

  @Test
  void rewindEndsWithTheResendOfAStreamsLastId() {
    assertThat(countRewindRuns(0, 1, 2)).isZero();
    assertThat(countRewindRuns(0)).isOne();
    assertThat(countRewindRuns(0, 2)).isZero();
  }

  @Test
  void rewindContinuesBeyondAGap() {
    assertThat(countRewindRuns(0, 1L << 62)).isZero();
    assertThat(countRewindRuns(0)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, 3, 0", "3, 0, 0", "0, 3, 274877906942", "3, 0, 1800000000000"})
  void quarantinesCorrectionWhoseOtherIdIsAccepted(
      int firstVersion, int secondVersion, long sequence) {
    RunList originals = new RunList();
    for (int streamId = 0; streamId < 60; streamId++) {
      originals.addRun(streamId % 3, streamId, sequence, 4, 0);
    }
    addCorrections(originals, firstVersion, sequence + 1, sequence + 2);
    assertThat(planQuarantines(originals)).isEmpty();
    index.packIdsIfDue();
    RunList runs = new RunList();
    addCorrections(runs, secondVersion, sequence, sequence + 1, sequence + 2, sequence + 3);

    assertThat(planQuarantines(runs))
        .containsExactly("1=repeated_correction", "2=repeated_correction");
  }

  @Test
  void quarantinesOnlyTheLaterOfTwoCorrectionsInOnePlan() {
    RunList runs = new RunList();
    runs.addRun(1, 31, 0, 1, 0);
    addCorrections(runs, 3, 0);
    addCorrections(runs, 0, 0);

    assertThat(planQuarantines(runs)).containsExactly("2=repeated_correction");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 274877906942L, 1800000000000L})
  void quarantinesOriginalThatFollowsItsCorrectionAfterARestore(long sequence) {
    formatVersion = 5;
    timeline.applyResolution(ForkResolution.newBuilder().setHistoryNumber(1).build());
    RunList corrections = new RunList();
    addCorrections(corrections, 5, sequence + 1, sequence + 2);
    CorrectionIds.CorrectionId first = CorrectionIds.deriveId(31, sequence + 4, 5);
    for (CorrectionIds.CorrectionId id :
        List.of(
            CorrectionIds.deriveId(first.streamId(), first.sequence(), 5),
            CorrectionIds.derivePartialId(31, sequence + 6, 3))) {
      corrections.addRun(1, id.streamId(), id.sequence(), 1, 0);
    }
    assertThat(planQuarantines(corrections)).isEmpty();
    index.packIdsIfDue();
    RunList originals = new RunList();
    originals.addRun(1, 31, sequence, 8, 0);
    originals.addRun(2, 31, sequence, 8, 0);

    assertThat(planQuarantines(originals))
        .containsExactly(
            "1=already_corrected",
            "2=already_corrected",
            "4=already_corrected",
            "6=already_corrected");
  }

  @Test
  void listsLateRecordsOfAnEarlierResolutionInTheHeader() {
    RunList lateRuns = new RunList();
    lateRuns.addRun(1, 1, 6, 2, 0);
    MissedWindows windows = MissedWindows.newBuilder().setWindowCount(3).build();
    timeline.applyResolution(
        ForkResolution.newBuilder()
            .addLateRuns(
                LateRuns.newBuilder().setRuns(lateRuns.encodeRuns()).setMissedWindows(windows))
            .build());
    timeline.applyResolution(ForkResolution.getDefaultInstance());
    RunList runs = new RunList();
    runs.addRun(1, 2, 0, 10, 0);
    runs.addRun(1, 1, 5, 10, 0);

    assertThat(buildPlan(runs).getManifest().getHeader().getLateRecordsList())
        .containsExactly(
            LateRecords.newBuilder()
                .setFirstRecordIndex(11)
                .setRecordCount(2)
                .setMissedWindows(windows)
                .build());
  }

  private BatchPlan buildPlan(RunList runs) {
    return planRuns(runs)
        .buildPlan(
            BatchAllocation.getDefaultInstance(),
            BatchHeader.getDefaultInstance(),
            new ExcludedRecords(new SegmentBlocks()));
  }

  private static void addCorrections(RunList runs, int planVersion, long... sequences) {
    for (long sequence : sequences) {
      CorrectionIds.CorrectionId id = CorrectionIds.deriveId(31, sequence, planVersion);
      runs.addRun(1, id.streamId(), id.sequence(), 1, 0);
    }
  }

  /** Returns the index and the reason of each quarantined record. */
  private List<String> planQuarantines(RunList runs) {
    return buildPlan(runs).getRanges(0).getQuarantinedRecordsList().stream()
        .flatMap(
            record ->
                IntStream.rangeClosed(0, record.getFollowingRecordCount())
                    .mapToObj(
                        offset -> (record.getRecordIndex() + offset) + "=" + record.getReason()))
        .toList();
  }

  /** Allocated bytes measure the work without a clock. */
  @Test
  void rewindOfSparseSequencesTakesLinearWork() {
    long[] sequences = LongStream.range(0, 4_000).map(ordinal -> ordinal << 30).toArray();
    assertThat(countRewindRuns(sequences)).isZero();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(countRewindRuns(sequences)).isZero();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(20_000L * sequences.length);
  }

  private int countRewindRuns(long... sequences) {
    RunList runs = new RunList();
    for (long sequence : sequences) {
      runs.addRun(1, 1, sequence, 1, 1_000);
    }
    return planRuns(runs).listRewindRuns().getRunCount();
  }

  private PlanBuilder planRuns(RunList runs) {
    PlanBuilder builder = new PlanBuilder(index, timeline, sources, formatVersion);
    builder.planRanges(
        BatchAllocation.newBuilder()
            .addRanges(AllocatedRange.newBuilder().addBlockRuns(runs.encodeRuns()))
            .build());
    return builder;
  }
}
