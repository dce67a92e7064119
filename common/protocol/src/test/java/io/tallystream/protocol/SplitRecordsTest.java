package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.SplitRecords.PartOutcome;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.SplitOutcomes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitRecordsTest {
  private static final long SITE_ID = 7;
  private static final long RECORD = 3L << 32 | 42;

  @ParameterizedTest
  @CsvSource({
    "REJECTED, REJECTED, 1, 0, true", "REJECTED, FILTERED, 1, 0, true", "REJECTED, , 1, 0, false",
    "REJECTED, PARTLY_COUNTED, 1, 0, false", "FILTERED, FILTERED, 0, 1, false",
        "FILTERED, , 0, 0, false"
  })
  void settlesARecordOnceFromBothParts(
      PartOutcome first,
      @Nullable PartOutcome second,
      long rejectedCount,
      long filteredCount,
      boolean uncountedReject) {
    SplitOutcomes outcomes =
        SplitRecords.settleRecords(List.of(encodePart(first), encodePart(second)));

    assertThat(
            outcomes.getSitesList().stream().mapToLong(SplitOutcomes.Site::getRejectedCount).sum())
        .isEqualTo(rejectedCount);
    assertThat(
            outcomes.getSitesList().stream().mapToLong(SplitOutcomes.Site::getFilteredCount).sum())
        .isEqualTo(filteredCount);
    assertThat(SplitRecords.findUncountedRejects(encodePart(first), outcomes).get(0))
        .isEqualTo(uncountedReject);
  }

  /** A part without an outcome was applied. */
  private static EncodedRows encodePart(@Nullable PartOutcome outcome) {
    Columns parts = new Columns(SplitRecords.SCHEMA, 0);
    if (outcome != null) {
      SplitRecords.appendPart(parts, RECORD, SITE_ID, 2, outcome);
    }
    return RowCodec.encodeRows(parts);
  }
}
