package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.kafka.StoredPosition.Owner;
import io.tallystream.kafka.registry.MemorySourceStore;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OffsetAuditorTest {
  private static final TopicPartition PARTITION = new TopicPartition("usage", 2);
  private static final Uuid TOPIC_ID = new Uuid(12, 5);
  private static final Uuid OLD_TOPIC_ID = new Uuid(1, 1);
  private static final Owner OWNER = new Owner("cluster", "kafka");
  private static final long LOG_START = 3;

  private static final AdmittedOffsets ALL_OFFSETS =
      new AdmittedOffsets(KafkaTopic.getDefaultInstance(), 0);

  @TempDir Path directory;
  private final SourceMetrics metrics = new SourceMetrics();
  private final MemorySourceStore store = new MemorySourceStore();

  @Test
  void resumesFromACommitOfVersion1WithItsCursor() {
    OffsetAndMetadata commit =
        new OffsetAndMetadata(9, "tallystream-1 " + TOPIC_ID + " 20000000000 7");
    OffsetAuditor.Start start =
        createAuditor(MissingIds.OFFSET).findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, commit);
    assertThat(start.cursor().getOffset()).isEqualTo(9);
    assertThat(start.cursor().takeSequence(20_000_000_000L, 9)).isEqualTo(2);
    assertThat(start.skipReason()).isEmpty();
  }

  @Test
  void remembersWhatVersion1HasReadAfterTheOffsetsAreDeleted() {
    OffsetAuditor auditor = createAuditor(MissingIds.STOP);
    auditor.findStart(
        PARTITION,
        TOPIC_ID,
        ALL_OFFSETS,
        new OffsetAndMetadata(9, "tallystream-1 " + TOPIC_ID + " -1 0"));
    PartitionCursor cursor = auditor.findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, null).cursor();
    assertThat(cursor.getOffset()).isZero();
    assertThat(cursor.toStoredPosition(OWNER, HistoryCheckpoints.EMPTY).version1EndOffset())
        .isEqualTo(9);
  }

  @Test
  void refusesAnotherClustersCommit() {
    OffsetAndMetadata commit = createCommit(new Owner("other", "kafka"), TOPIC_ID, 9);
    assertThatThrownBy(
            () ->
                createAuditor(MissingIds.STOP).findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, commit))
        .hasMessageContaining("belong to cluster=other");
  }

  @Test
  void ignoresTheTranslatedOffsetOfAMirror() {
    // MirrorMaker translates the offset and copies the metadata.
    String metadata = createCommit(new Owner("cluster", "origin"), OLD_TOPIC_ID, 1000).metadata();
    for (String copied : List.of(metadata, "tallystream-1 " + OLD_TOPIC_ID + " -1 0")) {
      OffsetAndMetadata commit = new OffsetAndMetadata(699, copied);
      assertThat(
              createAuditor(MissingIds.STOP)
                  .findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, commit)
                  .cursor()
                  .getOffset())
          .isZero();
    }
  }

  @Test
  void returnsToTheOperatorsOffsetAfterTheCommitHasExpired() {
    saveCommit(
        new OffsetAndMetadata(
            110, createCommit(OWNER, TOPIC_ID, 110).metadata() + " start=100 v1=0"));
    OffsetAuditor.Start start =
        createAuditor(MissingIds.OFFSET).findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, null);
    assertThat(start.cursor().getOffset()).isEqualTo(100);
  }

  @Test
  void reportsARecreatedTopicOnceFromTheCommitAlone() {
    OffsetAuditor auditor = createAuditor(MissingIds.OFFSET);
    for (int round = 0; round < 2; round++) {
      assertThat(
              auditor
                  .findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, createCommit(OWNER, OLD_TOPIC_ID, 9))
                  .cursor()
                  .getOffset())
          .isZero();
    }
    assertThat(metrics.deletedTopics.value()).hasValue(1);
  }

  @Test
  void reportsOnlyAResetThatPassesUnreadOffsets() {
    saveCommit(createCommit(OWNER, TOPIC_ID, 9));
    OffsetAuditor auditor = createAuditor(MissingIds.STOP);
    assertThat(findSkipReason(auditor, new OffsetAndMetadata(4))).isEmpty();
    assertThat(findSkipReason(auditor, new OffsetAndMetadata(9))).isEmpty();
    assertThat(findSkipReason(auditor, new OffsetAndMetadata(12))).contains("offsets 9 to 11");
    assertThat(
            findSkipReason(
                auditor, new OffsetAndMetadata(12, createCommit(OWNER, TOPIC_ID, 9).metadata())))
        .contains("offsets 9 to 11");
    assertThat(metrics.skippedOffsets.value()).hasValue(3);
  }

  @Test
  void assumesThatNothingWasReadIfThePositionsAreUnreadable() throws IOException {
    Files.writeString(directory.resolve("positions"), "\\u12");
    OffsetAuditor auditor = createAuditor(MissingIds.STOP);
    assertThat(findSkipReason(auditor, new OffsetAndMetadata(LOG_START))).isEmpty();
    assertThat(findSkipReason(auditor, new OffsetAndMetadata(5))).contains("offsets 3 to 4");
  }

  @Test
  void resumesAtTheGroupsLoggedPositionAfterItsCommitHasExpired() {
    logPosition("group", 9);
    logPosition("other", 20);
    OffsetAuditor.Start start =
        createAuditor(MissingIds.REJECT).findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, null);
    assertThat(start.cursor().getOffset()).isEqualTo(9);
    assertThat(start.needsCommit()).isTrue();
  }

  @Test
  void reportsAResetPastTheLoggedPositionWithoutAStateDirectory() {
    logPosition("group", 1);
    assertThat(findSkipReason(createAuditor(MissingIds.REJECT), new OffsetAndMetadata(LOG_START)))
        .contains("offsets 1 to 2");
  }

  @Test
  void keepsTheAddedFieldsOfACommitInASessionThatHasFewer() {
    OffsetAndMetadata commit =
        new OffsetAndMetadata(
            9, createCommit(OWNER, TOPIC_ID, 9).metadata() + " added_fields=2 adopted 5:1:7");
    OffsetAuditor.Start start =
        createAuditor(MissingIds.REJECT).findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, commit);
    assertThat(start.cursor().updateRequirements(1, true)).isFalse();
    assertThat(start.createCommit(OWNER).metadata()).endsWith(" added_fields=2 adopted 5:1:7");
  }

  private static String findSkipReason(OffsetAuditor auditor, OffsetAndMetadata commit) {
    OffsetAuditor.Start start = auditor.findStart(PARTITION, TOPIC_ID, ALL_OFFSETS, commit);
    assertThat(start.cursor().getOffset()).isEqualTo(commit.offset());
    return start.skipReason();
  }

  private void saveCommit(OffsetAndMetadata commit) {
    OffsetAuditor earlier = createAuditor(MissingIds.STOP);
    earlier.recordCommits(Map.of(PARTITION, commit));
    earlier.savePositions();
  }

  private void logPosition(String group, long offset) {
    PositionLog log = new PositionLog(store, group);
    log.recordConfirmed(
        new PositionLog.Entry(
            PARTITION.partition(),
            StoredPosition.parseCommit(createCommit(OWNER, TOPIC_ID, offset)),
            OptionalInt.empty()));
    log.logPositions();
  }

  private OffsetAuditor createAuditor(MissingIds missingIds) {
    PositionLog log = new PositionLog(store, "group");
    log.loadPositions(List.of(TOPIC_ID.toString()));
    return new OffsetAuditor(
        new KafkaOptions("", List.of("usage"), "group", 1, missingIds, false, directory, Map.of()),
        OWNER,
        new PositionFile(directory.resolve("positions")),
        log,
        partition -> LOG_START,
        metrics);
  }

  private static OffsetAndMetadata createCommit(Owner owner, Uuid topicId, long offset) {
    return new OffsetAndMetadata(
        offset,
        "tallystream-2 %s %s %s %s -1 0"
            .formatted(owner.clusterId(), owner.kafkaClusterId(), topicId, offset));
  }
}
