package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.proto.EncodedRows;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SplitRecordsTest {
  private static final long SITE_ID = 7;

  @Test
  void countsARecordOnceOverAllShards() {
    Map<Integer, EncodedRows> firstShard = Map.of(0, encodePart(true));
    Map<Integer, EncodedRows> secondShard = Map.of(1, encodePart(true));

    assertThat(SplitRecords.settleRecords(firstShard))
        .isEqualTo(Map.of(SITE_ID, new SplitRecords.Outcomes(1, 0)));
    assertThat(SplitRecords.settleRecords(secondShard)).isEmpty();
  }

  @Test
  void countsARecordAsRejectedIfAnyPartIsAndAsFilteredIfAllAre() {
    assertThat(SplitRecords.settleRecords(Map.of(0, encodePart(false), 1, encodePart(true))))
        .isEqualTo(Map.of(SITE_ID, new SplitRecords.Outcomes(1, 0)));
    assertThat(SplitRecords.settleRecords(Map.of(0, encodePart(false), 1, encodePart(false))))
        .isEqualTo(Map.of(SITE_ID, new SplitRecords.Outcomes(0, 1)));
    assertThat(
            SplitRecords.settleRecords(
                Map.of(0, encodePart(false), 1, EncodedRows.getDefaultInstance())))
        .isEmpty();
  }

  /** Returns one of the two parts of a record whose first row went to partition 0. */
  private static EncodedRows encodePart(boolean rejected) {
    Columns parts = new Columns(SplitRecords.SCHEMA, 0);
    SplitRecords.appendPart(parts, 42, SITE_ID, 0, 2, rejected);
    return RowCodec.encodeRows(parts);
  }
}
