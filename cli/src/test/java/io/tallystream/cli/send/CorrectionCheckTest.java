package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import io.tallystream.protocol.site.IdRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @EnumSource
  void refusesARejectOfVersion1WhoseMessageHasAnAcceptedLine(TextFormat format) throws IOException {
    String reason =
        "source_error: undecodable_message topic=usage partition=0 offset=9: invalid JSON; value="
            + "{\"site_id\": 7, \"stream_id\": 2, \"sequence\": 3} "
            + "{\"sequence\":\"4\",\"site_id\":7,\"stream_id\":2} "
            + "{\"site_id\": 7, \"stream_id\": 2, \"sequence\": 9999999999999999999} "
            + "{\"site_id\": 7, \"stream_id\": 2, \"sequence\": 5";
    for (long sequence : new long[] {3, 4}) {
      assertThatThrownBy(() -> checkMessageReject(format, 0, reason, sequence))
          .hasMessageContaining("1 records of Kafka messages");
    }
    checkMessageReject(format, 0, reason, 5);
    checkMessageReject(format, 0, "", 3);
    assertThatThrownBy(() -> checkMessageReject(format, 3, reason, 3))
        .hasMessageContaining("1 records of Kafka messages");
  }

  @ParameterizedTest
  @EnumSource
  void acceptsARejectWhoseReasonHasItsOwnId(TextFormat format) throws IOException {
    String reason =
        "source_error: undecodable_message value={\"site_id\":1,\"stream_id\":5,\"sequence\":9}";
    checkMessageReject(format, 3, reason, new IdRange(1, 5, 9, 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"{\\\"site_id\\\": 7, \\\"stream_id\\\": 2, \\\"sequence\\\": \\\"34\\\"}\"",
        "{'site_id': 7, 'stream_id': 2, 'charging_sequence': 3, 'sequence': 34}"
      })
  void findsAnIdWithEscapedOrSingleQuotes(String value) throws IOException {
    String reason =
        "source_error: undecodable_message offset=9: found {'site_id':7,'stream_id':2,'sequence':3...; value="
            + value;
    assertThatThrownBy(() -> checkMessageReject(TextFormat.CSV, 3, reason, 34))
        .hasMessageContaining("1 records of Kafka messages");
    checkMessageReject(TextFormat.CSV, 3, reason, 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"cdr-sequence\":3,\"site_id\":7,\"stream_id\":2,\"sequence\":34}",
        "{\"origin.site_id\":1,\"note\":\"sequence=3\",\"site_id\":7,\"stream_id\":2,\"sequence\":34}",
        "{\\u0022cdr-sequence\\u0022:3,site_id:7,stream_id:2,\\u0022sequence\\u0022:34}",
        "{cdr-sequence=4, origin.site_id=1, site_id=7, stream_id=2, sequence=34}"
      })
  void findsAnIdAfterASimilarFieldName(String value) throws IOException {
    String reason = "source_error: undecodable_message value=" + value;
    assertThatThrownBy(() -> checkMessageReject(TextFormat.CSV, 3, reason, 34))
        .hasMessageContaining("1 records of Kafka messages");
    checkMessageReject(TextFormat.CSV, 3, reason, 3);
  }

  private static void checkMessageReject(
      TextFormat format, int planVersion, String reason, long acceptedSequence) throws IOException {
    checkMessageReject(format, planVersion, reason, new IdRange(7, 2, acceptedSequence, 1));
  }

  private static void checkMessageReject(
      TextFormat format, int planVersion, String reason, IdRange acceptedRange) throws IOException {
    CorrectionId id = CorrectionIds.deriveId(5, 9, planVersion);
    String export =
        format == TextFormat.CSV
            ? "site_id,stream_id,sequence,amount,reason,rejected_batch,rejected_stream_id,rejected_sequence\n1,%d,%d,7,\"%s\",1,5,9\n"
                .formatted(id.streamId(), id.sequence(), reason.replace("\"", "\"\""))
            : "{\"site_id\":1,\"stream_id\":%d,\"sequence\":%d,\"amount\":7,\"reason\":\"%s\",\"rejected_batch\":1,\"rejected_stream_id\":5,\"rejected_sequence\":9}"
                .formatted(id.streamId(), id.sequence(), reason.replace("\"", "\\\""));
    checkText(format, export, acceptedRange);
  }

  private static void checkExport(CorrectionId exportedId, CorrectionId acceptedId)
      throws IOException {
    String export =
        "site_id,stream_id,sequence,amount,reason,rejected_batch,rejected_stream_id,rejected_sequence\n1,%d,%d,7,late,1,5,9\n"
            .formatted(exportedId.streamId(), exportedId.sequence());
    checkText(
        TextFormat.CSV, export, new IdRange(1, acceptedId.streamId(), acceptedId.sequence(), 1));
  }

  private static void checkText(TextFormat format, String export, IdRange acceptedRange)
      throws IOException {
    CorrectionCheck check = new CorrectionCheck(ids -> ids.contains(acceptedRange) ? 1 : 0);
    RecordReader reader =
        new RecordReader(
            format,
            new ByteArrayInputStream(export.getBytes(StandardCharsets.UTF_8)),
            Schema.of(Field.ofInteger("amount")));
    reader.setCorrectionListener(check::addCorrection);
    reader.readLines(10);
    check.checkAddedCorrections();
  }
}
