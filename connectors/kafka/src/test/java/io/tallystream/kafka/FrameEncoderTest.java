package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.client.Frame;
import io.tallystream.kafka.EpochVerifier.ComparisonResult;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.protocol.sources.kafka.OverflowStreams;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class FrameEncoderTest {
  private static final Uuid TOPIC_ID = new Uuid(12, 5);
  private static final String OVERFLOW_SITE_PREFIX = "8/";
  private static final String RECORD = "{\"volume\": 1}";

  private FrameEncoder encoder;
  private ComparisonResult epochComparisonResult = ComparisonResult.VALID;
  private PartitionCursor cursor = new PartitionCursor(TOPIC_ID, 2);

  FrameEncoderTest() throws IOException {
    configureEncoder(MissingIds.OFFSET, false);
  }

  @Test
  void derivesIdsFromTopicIdPartitionEpochAndOffset() {
    addMessage(3, 40, RECORD);
    addMessage(3, 41, "{\"site_id\": 1, \"volume\": 1}");
    addMessage(4, 43, RECORD);
    addMessage(4, 44, "{\"site_id\": 1, \"stream_id\": 2, \"sequence\": 3, \"volume\": 1}");
    assertThat(describeFrames())
        .containsExactly("1/2 3+1 data", "9/20000000003 40+2 data", "9/20000000004 43+1 data");
  }

  @Test
  void checksTheSchemaOncePerPollWithAnUnknownFieldOrAnInvalidMessage() {
    AtomicInteger checkCount = new AtomicInteger();
    encoder.setSchemaCheck(checkCount::incrementAndGet);
    addMessage(0, 0, RECORD);
    assertThat(checkCount).hasValue(0);

    addMessage(0, 1, "{\"volume\": 1, \"surcharge\": 5}");
    addMessage(0, 2, "{\"volume\": 1, \"surcharge\": 5}");
    assertThat(checkCount).hasValue(1);

    encoder.takeFrames();
    addMessage(0, 3, "{\"volume\": \"lots\"}");
    assertThat(checkCount).hasValue(2);
  }

  @Test
  void fillsGapsInIdOrderAcrossARestartUpToOneFrame() {
    addMessage(0, 0, RECORD);
    cursor.advanceTo(new OffsetAndMetadata(2));
    String metadata =
        cursor
            .toStoredPosition(StoredPosition.Owner.UNKNOWN, HistoryCheckpoints.EMPTY)
            .formatText();
    cursor = new PartitionCursor(TOPIC_ID, 2);
    cursor.resumeAt(new OffsetAndMetadata(2), StoredPosition.parseText(metadata));
    addMessage(0, 5, "{");
    addMessage(0, 6, RECORD);
    addMessage(0, 7 + 65_537, RECORD);
    assertThat(describeFrames())
        .containsExactly(
            "9/20000000000 0+1 data",
            "9/20000000000 1+4 empty",
            "9/20000000000 5+1 reject",
            "9/20000000000 6+1 data",
            "9/20000000000 65544+1 data");
  }

  @Test
  void addsNoLineOfAMessageThatNeedsADamagedEpoch() {
    epochComparisonResult = ComparisonResult.CORRUPT;
    assertThat(addMessage(4, 0, formatLine(0, "1"))).isTrue();
    assertThat(addMessage(4, 1, RECORD)).isFalse();
    assertThat(addMessage(4, 1, formatLine(1, "1") + formatLine(2, "true") + "END")).isFalse();
    assertThat(describeFrames()).containsExactly("1/2 0+1 data");
  }

  @Test
  void declaresNoSkippedOffsetEmpty() {
    addMessage(0, 0, RECORD);
    cursor.seekTo(new OffsetAndMetadata(10));
    addMessage(0, 10, RECORD);
    assertThat(describeFrames()).hasSize(2).allMatch(frame -> frame.endsWith("data"));
  }

  @Test
  void declaresNoOffsetEmptyThatCompactionMayHaveRemoved() throws IOException {
    configureEncoder(MissingIds.OFFSET, true);
    addMessage(0, 0, RECORD);
    addMessage(0, 5, RECORD);
    assertThat(describeFrames()).hasSize(2).allMatch(frame -> frame.endsWith("data"));
  }

  @Test
  void billsNoRecordWithoutAnIdUnlessAsked() throws IOException {
    configureEncoder(MissingIds.STOP, false);
    assertThat(addMessage(0, 0, RECORD)).isFalse();
    assertThat(describeFrames()).isEmpty();
    configureEncoder(MissingIds.REJECT, false);
    assertThat(addMessage(0, 0, RECORD)).isTrue();
    assertThat(describeFrames()).containsExactly("9/20000000000 0+1 reject");
  }

  @Test
  void rejectsEachInvalidRecordUnderItsOwnIdAndKeepsItsNeighbors() {
    addMessage(0, 0, formatLine(0, "1") + formatLine(1, "\"5,000\"") + "\n" + formatLine(2, "1"));
    addMessage(0, 1, formatLine(3, "true").replace(",", ",\n"));
    addMessage(
        0,
        2,
        formatLine(4, "1")
            + "{\"site_id\": 1, \"stream_id\": 2, \"sequence\": 5\n"
            + formatLine(6, "1"));
    assertThat(describeFrames())
        .containsExactly(
            "1/2 0+1 data",
            "1/2 1+1 reject",
            "1/2 2+1 data",
            "1/2 3+1 reject",
            "1/2 4+1 data",
            "1/2 6+1 data",
            "9/20000000000 2+1 reject");
  }

  @Test
  void skipsTheSchemaIdOfARegistrysSerializer() {
    addMessage(0, 0, "\0\0\0\0\7" + formatLine(0, "1"));
    assertThat(describeFrames()).containsExactly("1/2 0+1 data");
  }

  @Property
  void rejectsArbitraryBytesAndDecodesTheNextMessage(@ForAll byte[] value) {
    cursor.seekTo(new OffsetAndMetadata(0));
    addMessage(0, 0, value);
    addMessage(0, 1, RECORD);
    List<String> frames = describeFrames();
    assertThat(frames)
        .filteredOn(frame -> frame.startsWith(OVERFLOW_SITE_PREFIX))
        .allMatch(frame -> frame.endsWith(" reject"));
    assertThat(frames)
        .filteredOn(frame -> !frame.startsWith(OVERFLOW_SITE_PREFIX))
        .containsExactly("9/20000000000 0+1 reject", "9/20000000000 1+1 data");
  }

  @Test
  void givesTheFurtherRejectsOfNearbyMessagesConsecutiveIds() {
    addMessage(0, 0, (RECORD + "\n").repeat(4));
    addMessage(0, 1, (RECORD + "\n").repeat(5));
    addMessage(0, 2, formatLine(0, "1"));
    addMessage(0, 3, (RECORD + "\n").repeat(4));
    List<Frame> frames = takeOverflowFrames();

    assertThat(frames.stream().map(Frame::streamId).distinct())
        .hasSize(1)
        .allMatch(OverflowStreams::isOverflowStream);
    assertThat(frames.stream().map(frame -> describeFrame(frame).split(" ", 2)[1]))
        .containsExactly(
            "0+1 reject",
            "1+1 reject",
            "2+1 reject",
            "3+1 empty",
            "4+1 reject",
            "5+1 reject",
            "6+1 reject",
            "7+1 reject",
            "8+4 empty",
            "12+1 reject",
            "13+1 reject",
            "14+1 reject");

    cursor.seekTo(new OffsetAndMetadata(5));
    addMessage(0, 5, (RECORD + "\n").repeat(4));
    assertThat(takeOverflowFrames())
        .as("offset 4 is unread, so its ids are not empty")
        .extracting(Frame::firstSequence)
        .containsExactly(20L, 21L, 22L);
  }

  private List<Frame> takeOverflowFrames() {
    return encoder.takeFrames().stream()
        .filter(frame -> describeFrame(frame).startsWith(OVERFLOW_SITE_PREFIX))
        .toList();
  }

  @Test
  void keepsAllOfALargeMessageInBoundedReasons() {
    String text = "\u20ac".repeat(100_000);
    addMessage(0, 0, text);
    assertThat(describeFrames())
        .filteredOn(frame -> !frame.startsWith(OVERFLOW_SITE_PREFIX))
        .containsExactly("9/20000000000 0+1 reject");
    addMessage(0, 0, text);
    List<String> reasons = takeReasons();
    assertThat(
            reasons.stream()
                .map(reason -> reason.split("; value=", 2)[1])
                .collect(Collectors.joining()))
        .isEqualTo(text);
    assertThat(reasons)
        .filteredOn(reason -> !reason.contains("possible_copy"))
        .singleElement()
        .asString()
        .contains("part=1/");
  }

  @Test
  void keepsTheBytesOfABinaryMessage() {
    byte[] value = {0, 1, -1, '\n', 'a'};
    addMessage(0, 0, value);
    assertThat(takeReasons())
        .singleElement()
        .asString()
        .endsWith("value_base64=" + Base64.getEncoder().encodeToString(value));
  }

  @Test
  void rejectsEachRecordWithoutAnIdUnderAnIdThatASecondReadRepeats() {
    String lines = (RECORD + "\n").repeat(50);
    addMessage(0, 0, lines);
    List<String> frames = describeFrames();
    assertThat(frames).hasSize(50).doesNotHaveDuplicates().contains("9/20000000000 0+1 reject");
    addMessage(0, 0, lines);
    assertThat(describeFrames()).isEqualTo(frames);
    addMessage(0, 1, lines);
    assertThat(describeFrames()).doesNotContainAnyElementsOf(frames);
  }

  @Test
  void rejectsArrayElementsAndTruncatedRecordsUnderTheirOwnIds() {
    addMessage(
        0,
        0,
        IntStream.range(0, 2)
            .mapToObj(index -> formatLine(index, "1"))
            .collect(Collectors.joining(",", "[", "]")));
    addMessage(0, 1, "{\"site_id\": 1, \"stream_id\": 2, \"sequence\": 2, \"vol");
    assertThat(describeFrames())
        .containsExactly("1/2 0+1 reject", "1/2 1+1 reject", "1/2 2+1 reject");
  }

  @Test
  void marksARejectWhoseUsageMayBeBilledUnderAnotherId() {
    addMessage(0, 0, "not a record");
    assertThat(takeReasons()).singleElement().asString().doesNotContain("possible_copy");
    addMessage(0, 1, "{\"volume\": 1, \"site_id\": 1, \"str");
    assertThat(takeReasons()).singleElement().asString().contains("possible_copy");
    encoder.setCopyCheck(message -> true);
    addMessage(0, 2, "not a record");
    assertThat(takeReasons()).singleElement().asString().contains("possible_copy");
  }

  @Test
  void marksARecordWithEscapedOrSingleQuotesAsAPossibleCopy() {
    String line = formatLine(0, "1").trim();
    for (String text : List.of('"' + line.replace("\"", "\\\"") + '"', line.replace('"', '\''))) {
      addMessage(0, 0, text);
      assertThat(takeReasons()).singleElement().asString().contains("possible_copy");
    }
    addMessage(0, 1, "{'volume': 1, 'charging_sequence': 2, 'sequence_number': 3}");
    assertThat(takeReasons()).singleElement().asString().doesNotContain("possible_copy");
  }

  @Test
  void acceptsMessagesWhoseIgnoredFieldNamesCollide() {
    int messageCount = 20_000;
    for (int offset = 0; offset < messageCount; offset++) {
      // Jackson's hash of a long name is the same for these permutations of its 4-byte groups.
      String suffix =
          Integer.toBinaryString(1 << 15 | offset)
              .replace("0", "aaaabbbb")
              .replace("1", "bbbbaaaa");
      addMessage(
          0, offset, "{\"volume\": 1, \"counters\": {\"counter_name%s\": 1}}".formatted(suffix));
    }
    assertThat(describeFrames()).isNotEmpty().allMatch(frame -> frame.endsWith(" data"));
  }

  @Test
  void sendsAValidRecordBeforeAnInvalidOneWithItsId() {
    addMessage(0, 0, formatLine(0, "1"));
    addMessage(0, 1, formatLine(0, "true"));
    assertThat(describeFrames()).containsExactly("1/2 0+1 data", "1/2 0+1 reject");
  }

  @Test
  void refusesToReadWithoutChecksums() {
    assertThatThrownBy(
            () ->
                new KafkaOptions(
                    "",
                    List.of(),
                    "",
                    1,
                    MissingIds.REJECT,
                    false,
                    Path.of(""),
                    Map.of("check.crcs", "false")))
        .hasMessageContaining("check.crcs=false must be true");
  }

  /** Returns the position's reject first, and then the others in the order of their text. */
  private List<String> takeReasons() {
    return encoder.takeFrames().stream()
        .sorted(Comparator.comparingLong(Frame::siteId).reversed())
        .map(
            frame ->
                Objects.requireNonNull(Placeholder.readIfPresent(new ByteReader(frame.body())))
                    .reason())
        .toList();
  }

  private static String formatLine(long sequence, String volume) {
    return "{\"volume\": %s, \"site_id\": 1, \"stream_id\": 2, \"sequence\": %s}\n"
        .formatted(volume, sequence);
  }

  private void configureEncoder(MissingIds missingIds, boolean compactionAllowed)
      throws IOException {
    encoder =
        new FrameEncoder(
            Schema.of(Field.ofInteger("volume")),
            new KafkaOptions(
                "", List.of(), "", 1, missingIds, compactionAllowed, Path.of(""), Map.of()),
            new SourceMetrics().undecodableMessages);
  }

  private boolean addMessage(int leaderEpoch, long offset, String value) {
    return addMessage(leaderEpoch, offset, value.getBytes(UTF_8));
  }

  private boolean addMessage(int leaderEpoch, long offset, byte[] value) {
    return encoder.addMessage(
            cursor,
            new ConsumerRecord<>(
                "usage",
                2,
                offset,
                0,
                TimestampType.CREATE_TIME,
                0,
                0,
                null,
                value,
                new RecordHeaders(),
                Optional.of(leaderEpoch)),
            message -> epochComparisonResult)
        == FrameEncoder.Outcome.ADDED;
  }

  private List<String> describeFrames() {
    return encoder.takeFrames().stream().map(FrameEncoderTest::describeFrame).toList();
  }

  private static String describeFrame(Frame frame) {
    Placeholder placeholder = Placeholder.readIfPresent(new ByteReader(frame.body()));
    String kind =
        placeholder == null ? "data" : placeholder.reason().isEmpty() ? "empty" : "reject";
    return "%s/%s %s+%s %s"
        .formatted(
            frame.siteId(), frame.streamId(), frame.firstSequence(), frame.recordCount(), kind);
  }
}
