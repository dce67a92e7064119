package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.send.IdStore.IdRange;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorrectionCheckTest {
  @ParameterizedTest
  @CsvSource({"0,3", "3,0"})
  void refusesOnlyTheOtherCorrectionIdOfACorrectedReject(int acceptedVersion, int otherVersion)
      throws IOException {
    CorrectionId acceptedId = CorrectionIds.deriveId(5, 9, acceptedVersion);

    checkExport(acceptedId, acceptedId);
    assertThatThrownBy(() -> checkExport(CorrectionIds.deriveId(5, 9, otherVersion), acceptedId))
        .hasMessageContaining("1 of its rejects are already corrected");
  }

  private static void checkExport(CorrectionId exportedId, CorrectionId acceptedId)
      throws IOException {
    String export =
        "site_id,stream_id,sequence,amount,reason,rejected_batch,rejected_stream_id,rejected_sequence\n1,%d,%d,7,late,1,5,9\n"
            .formatted(exportedId.streamId(), exportedId.sequence());
    IdRange acceptedRange = new IdRange(1, acceptedId.streamId(), acceptedId.sequence(), 1);
    CorrectionCheck check =
        new CorrectionCheck(ids -> OptionalLong.of(ids.contains(acceptedRange) ? 1 : 0));
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV,
            new ByteArrayInputStream(export.getBytes(StandardCharsets.UTF_8)),
            Schema.of(Field.ofInteger("amount")));
    reader.setCorrectionListener(check::addCorrection);
    reader.readLines(10);
    check.checkAddedCorrections();
  }
}
