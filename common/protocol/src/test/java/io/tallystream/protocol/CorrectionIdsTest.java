package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorrectionIdsTest {
  private static final Schema VALUES = Schema.of(Field.ofInteger("amount"));
  private static final Schema REJECTS = new JobSchemas(VALUES, VALUES, 1, 1).getRejectSchema();

  @Test
  void streamsThatCollidedInVersion1HaveDifferentIds() {
    assertThat(deriveId(17081, 0, 1, "late", 0)).isEqualTo(deriveId(826130, 0, 1, "late", 0));
    assertThat(deriveId(17081, 0, 1, "late", 2)).isNotEqualTo(deriveId(826130, 0, 1, "late", 2));
  }

  @Test
  void consecutiveRejectsFormOneRunOfACorrectionStream() {
    CorrectionId first = deriveId(5, 10, 1, "late", 2);
    assertThat(CorrectionIds.isCorrectionStream(first.streamId())).isTrue();
    assertThat(deriveId(5, 11, 2, "other", 2))
        .isEqualTo(new CorrectionId(first.streamId(), first.sequence() + 1));
    assertThat(deriveId(5, Long.MAX_VALUE, 1, "late", 2).sequence()).isNotNegative();
  }

  @Test
  void aReusedIdHasOneCorrectionPerContentWhateverItsReasonAndVersion() {
    assertThat(deriveId(5, 10, 1, JobSchemas.CONFLICT_REASON, 0))
        .isEqualTo(deriveId(5, 10, 1, JobSchemas.UNVERIFIED_REASON, 2))
        .isNotEqualTo(deriveId(5, 10, 2, JobSchemas.CONFLICT_REASON, 0));
  }

  /** The values of release 0.1.0, whose exports may still be sent. */
  @Test
  void version1IdsNeverChange() {
    assertThat(deriveId(5, 10, 1, "late", 0))
        .isEqualTo(new CorrectionId(9104006568284616990L, 10L));
    assertThat(deriveId(5, 10, 1, JobSchemas.CONFLICT_REASON, 0))
        .isEqualTo(new CorrectionId(9104006725786302350L, 3713080666620979667L));
  }

  private static CorrectionId deriveId(
      long streamId, long sequence, long amount, String reason, int planVersion) {
    Columns rejects = new Columns(REJECTS, 1);
    rejects.addRows(1);
    rejects.setLong(1, 0, streamId);
    rejects.setLong(2, 0, sequence);
    rejects.setLong(3, 0, amount);
    rejects.setString(4, 0, reason);
    return CorrectionIds.deriveId(rejects, 0, planVersion);
  }

  @Test
  void listsTheCorrectionsOfARunAcrossADiscontinuity() {
    RecordIdSet ids = new RecordIdSet();
    ids.addIds(new StreamKey(1, 31), CorrectionIds.CONSECUTIVE_SEQUENCE_COUNT - 2, 4);
    ids.addIds(new StreamKey(1, 32), Long.MAX_VALUE - 1, 2);

    List<RecordIdSet> corrections = CorrectionIds.listPossibleIds(ids);

    assertThat(corrections).extracting(RecordIdSet::countIds).containsExactly(6L, 6L);
    ids.visitIds(
        (stream, sequence) -> {
          for (int index = 0; index < corrections.size(); index++) {
            CorrectionIds.CorrectionId id =
                CorrectionIds.listPossibleIds(stream.streamId(), sequence).get(index);
            assertThat(
                    corrections
                        .get(index)
                        .containsId(new StreamKey(1, id.streamId()), id.sequence()))
                .isTrue();
          }
        });
  }
}
