package io.tallystream.worker.storage;

import static io.tallystream.protocol.proto.Outcome.DUPLICATE;
import static io.tallystream.protocol.proto.Outcome.NO_RECORD;
import static io.tallystream.protocol.proto.Outcome.SEQUENCE_CONFLICT;
import static io.tallystream.protocol.proto.Outcome.UNVERIFIED_DUPLICATE;
import static io.tallystream.worker.TestRecords.SCHEMA;
import static io.tallystream.worker.TestRecords.createRows;
import static io.tallystream.worker.TestRecords.encodeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.ComparisonResult;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.protocol.sources.kafka.UndecodableReasons;
import io.tallystream.simulation.runtime.ByteMutator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordComparatorTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 2);

  private final RecordComparator comparator = new RecordComparator(SCHEMA);

  @Test
  void rejectsExactlyTheRecordsThatDifferInAnyField() {
    for (int field = 0; field < SCHEMA.getFieldCount(); field++) {
      Columns edited = createRows(100, 5);
      if (SCHEMA.getField(field).type() == FieldType.STRING) {
        edited.setString(field, 2, "è2");
      } else {
        edited.setLong(field, 2, edited.getLong(field, 2) - 1);
      }

      List<ComparisonResult> comparisonResults =
          comparator.compareRecords(
              createRange(0, 100, 5), encodeRows(edited), encodeRows(createRows(100, 5)));

      assertThat(comparisonResults)
          .extracting(ComparisonResult::getOutcome)
          .containsExactly(DUPLICATE, SEQUENCE_CONFLICT, DUPLICATE);
      assertThat(comparisonResults)
          .extracting(comparisonResult -> FrameRange.fromProto(comparisonResult.getRecords()))
          .containsExactly(createRange(0, 100, 2), createRange(2, 102, 1), createRange(3, 103, 2));
      Columns expectedOriginal = new Columns(SCHEMA, 1);
      expectedOriginal.appendRow(createRows(100, 5), 2);
      assertThat(comparisonResults.get(1).getAcceptedRows())
          .isEqualTo(RowCodec.encodeRows(expectedOriginal));
    }
  }

  @Test
  void comparesValuesAndNotTheirEncoding() {
    RecordComparator integers = new RecordComparator(Schema.of(Field.ofInteger("value")));
    ByteSlice widthZero = ByteSlice.wrap(new byte[] {0, 7});
    ByteSlice widthEight = ByteSlice.wrap(new byte[] {8, 0, 7, 7});

    assertThat(integers.compareRecords(createRange(0, 0, 2), widthZero, widthEight))
        .extracting(ComparisonResult::getOutcome)
        .containsExactly(DUPLICATE);
  }

  @Test
  void duplicateWithOtherAppendedFieldsIsNoCopyOfTheOriginal() {
    Schema appended =
        SCHEMA.evolveSchema(SCHEMA.appendFields(List.of(Field.ofInteger("fee").asOptional())));
    ByteSlice narrow = encodeRows(createRows(0, 1));
    Columns rows = new Columns(appended, 1);
    rows.readRows(new ByteReader(narrow), 1);
    rows.setLong(SCHEMA.getFieldCount(), 0, 5);
    ByteSlice wide = encodeRows(rows);

    assertThat(getOutcome(narrow, wide)).isEqualTo(NO_RECORD);
    assertThat(getOutcome(wide, narrow)).isEqualTo(NO_RECORD);
    assertThat(getOutcome(wide, wide)).isEqualTo(DUPLICATE);
  }

  @Test
  void neverDropsContentThatTheAcceptedIdLacks() {
    ByteSlice record = encodeRows(createRows(0, 1));
    ByteSlice empty = new Placeholder("").encodeBody();
    ByteSlice error = new Placeholder("offset 1").encodeBody();

    assertThat(getOutcome(record, null)).isEqualTo(UNVERIFIED_DUPLICATE);
    assertThat(getOutcome(record, empty)).isEqualTo(SEQUENCE_CONFLICT);
    assertThat(getOutcome(record, error)).isEqualTo(SEQUENCE_CONFLICT);
    assertThat(getOutcome(error, null)).isEqualTo(UNVERIFIED_DUPLICATE);
    assertThat(getOutcome(error, empty)).isEqualTo(SEQUENCE_CONFLICT);
    assertThat(getOutcome(error, record)).isEqualTo(SEQUENCE_CONFLICT);
    assertThat(getOutcome(error, new Placeholder("offset 2").encodeBody())).isEqualTo(DUPLICATE);
    assertThat(getOutcome(empty, null)).isEqualTo(NO_RECORD);
    assertThat(getOutcome(empty, record)).isEqualTo(NO_RECORD);
    assertThat(getOutcome(empty, empty)).isEqualTo(DUPLICATE);
  }

  @Test
  void tellsUndecodableMessagesApartByTheirChecksums() {
    ByteSlice accepted = encodeUndecodable(false, 1);

    assertThat(getOutcome(encodeUndecodable(false, 2), accepted)).isEqualTo(SEQUENCE_CONFLICT);
    assertThat(getOutcome(encodeUndecodable(true, 1), accepted)).isEqualTo(DUPLICATE);
    assertThat(
            getOutcome(
                accepted,
                new Placeholder("undecodable_message topic=a: checksum=00000002").encodeBody()))
        .isEqualTo(DUPLICATE);
  }

  private static ByteSlice encodeUndecodable(boolean possibleCopy, int checksum) {
    return new Placeholder(UndecodableReasons.formatHeader(possibleCopy, "usage", 0, 0, checksum))
        .encodeBody();
  }

  @Test
  void readsPartOfFrameAfterOtherFramesAndPlaceholders() {
    BlockFrames frames = new BlockFrames(SCHEMA, createBlock());
    Columns expected = new Columns(SCHEMA, 2);
    expected.appendRow(createRows(50, 6), 3);
    expected.appendRow(createRows(50, 6), 4);

    assertThat(frames.readBody(createRange(10, 53, 2)).toByteArray())
        .isEqualTo(encodeRows(expected).toByteArray());
    assertThat(frames.readBody(createRange(0, 0, 4)).toByteArray())
        .isEqualTo(encodeRows(createRows(0, 4)).toByteArray());
    assertThatThrownBy(() -> frames.readBody(createRange(10, 54, 2)))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void comparesOrRefusesMutatedBlocks() {
    // Version 1 has no checksum, which would refuse every mutation.
    byte[] valid = createBlock().slice(4, createBlock().length() - 4).toByteArray();
    valid[0] = 1;
    FrameRange records = createRange(7, 50, 6);
    SplittableRandom random = new SplittableRandom(1);
    int refusalCount = 0;
    for (int iteration = 0; iteration < 10_000; iteration++) {
      ByteSlice mutated = ByteSlice.wrap(ByteMutator.mutateBytes(valid, random));
      try {
        ByteSlice body = new BlockFrames(SCHEMA, mutated).readBody(records);
        assertThat(
                comparator.compareRecords(records, body, encodeRows(createRows(50, 6))).stream()
                    .mapToInt(comparisonResult -> comparisonResult.getRecords().getCount())
                    .sum())
            .isEqualTo(6);
      } catch (MalformedDataException expected) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  private Outcome getOutcome(ByteSlice resent, @Nullable ByteSlice accepted) {
    return comparator.compareRecords(createRange(0, 0, 1), resent, accepted).get(0).getOutcome();
  }

  /** Returns a block with 4 records, 3 empty ids and 6 records. */
  private static ByteSlice createBlock() {
    RunList runs = new RunList();
    runs.addRun(1, 1, 0, 4, 0);
    runs.addRun(1, 1, 4, 3, 0);
    runs.addRun(1, 1, 50, 6, 0);
    ByteWriter bodies = new ByteWriter(0);
    bodies.writeBytes(encodeRows(createRows(0, 4)));
    bodies.writeBytes(new Placeholder("").encodeBody());
    bodies.writeBytes(encodeRows(createRows(50, 6)));
    return new Block(ByteStrings.toSlice(runs.encodeRuns()), bodies.asSlice()).encodeBlock();
  }

  private static FrameRange createRange(int recordIndex, long firstSequence, int count) {
    return new FrameRange(SEGMENT, 0, recordIndex, count, 1, 1, firstSequence);
  }
}
