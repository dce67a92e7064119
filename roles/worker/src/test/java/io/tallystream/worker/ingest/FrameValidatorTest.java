package io.tallystream.worker.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.worker.TestRecords;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameValidatorTest {
  private final FrameValidator validator = new FrameValidator(TestRecords.SCHEMA);
  private final Columns rows = TestRecords.createRows(0, 3);

  @Test
  void acceptsOnlyWellFormedPlaceholders() {
    ByteSlice reject = new Placeholder("undecodable").encodeBody();
    assertThat(validator.validateFrame(1, 1, 0, 1, reject).body()).isEqualTo(reject);
    assertThat(
            validator
                .validateFrame(1, 1, 0, 65_536, new Placeholder("").encodeBody())
                .recordCount())
        .isEqualTo(65_536);
    assertRefused(reject, "record_count=3 must be 1");
    assertRefused(ByteSlice.wrap(new byte[] {-1, 0, 0}), "1 bytes after its placeholder");
    assertRefused(ByteSlice.wrap(new byte[] {-1, -1, 127}), "between 0 and 4096");
    for (int length = 1; length < reject.length(); length++) {
      assertRefused(reject.slice(0, length), "more bytes");
    }
  }

  @Test
  void acceptsGreatestIdsAndFindsLatestEventTime() {
    rows.setLong(1, 1, 5_000);
    ValidFrame frame =
        validator.validateFrame(
            Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 2, 3, TestRecords.encodeRows(rows));
    assertThat(frame.getLastSequence()).isEqualTo(Long.MAX_VALUE);
    assertThat(frame.maxEventTime()).isEqualTo(5_000);
  }

  @ParameterizedTest
  @CsvSource({
    "-1, 0, 0, 3, site_id=18446744073709551615",
    "0, -1, 0, 3, stream_id=",
    "0, 0, -1, 3, first_sequence=",
    "0, 0, 9223372036854775806, 3, first_sequence=9223372036854775806",
    "0, 0, 0, 0, record_count=0",
    "0, 0, 0, 65537, record_count=65537",
    "0, 0, 0, 60000, column subscriber_id"
  })
  void refusesBadHeader(long siteId, long streamId, long sequence, int count, String expected) {
    ByteSlice body = TestRecords.encodeRows(rows);
    assertThatThrownBy(() -> validator.validateFrame(siteId, streamId, sequence, count, body))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 2000, subscriber_id=2000", // Between the valid encodings 1000 and 10015838.
    "0, 1, subscriber_id=1",
    "0, -5, subscriber_id=-5",
    "1, 253402300800000, event_time=253402300800000",
    "2, -1, volume=-1",
    "2, 1000001, volume=1000001 must be between 0 and 1000000"
  })
  void namesSequenceFieldAndValue(int fieldIndex, long value, String expected) {
    rows.setLong(fieldIndex, 1, value);
    assertRefused(TestRecords.encodeRows(rows), "sequence 41: " + expected);
  }

  @Test
  void refusesCharacterThatSpansTwoStrings() {
    rows.setUtf8(3, 0, ByteSlice.wrap(new byte[] {(byte) 0xC3}));
    rows.setUtf8(3, 1, ByteSlice.wrap(new byte[] {(byte) 0xA9}));
    assertRefused(TestRecords.encodeRows(rows), "sequence 40: note must be 1 bytes of UTF-8");
  }

  @Test
  void refusesTrailingBytes() {
    byte[] body = TestRecords.encodeRows(rows).toByteArray();
    assertRefused(ByteSlice.wrap(Arrays.copyOf(body, body.length + 2)), "2 bytes after");
  }

  @Test
  void acceptsMutatedBodyOnlyIfItDecodesToValidValues() {
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      int recordCount = 1 + random.nextInt(12);
      byte[] body =
          TestRecords.encodeRows(TestRecords.createRows(iteration, recordCount)).toByteArray();
      for (int mutationCount = random.nextInt(3); mutationCount >= 0; mutationCount--) {
        body[random.nextInt(body.length)] = (byte) random.nextInt(256);
      }
      try {
        validator.validateFrame(1, 1, 0, recordCount, ByteSlice.wrap(body));
      } catch (MalformedDataException refused) {
        continue;
      }
      acceptedCount++;
      assertValid(body, recordCount);
    }
    assertThat(acceptedCount).isBetween(1_000, 49_000);
  }

  private static void assertValid(byte[] body, int recordCount) {
    Columns decoded = new Columns(TestRecords.SCHEMA, recordCount);
    ByteReader input = new ByteReader(ByteSlice.wrap(body));
    decoded.readRows(input, recordCount);
    assertThat(input.getRemaining()).isZero();
    for (int fieldIndex = 0; fieldIndex < TestRecords.SCHEMA.getFieldCount(); fieldIndex++) {
      Field field = TestRecords.SCHEMA.getField(fieldIndex);
      for (int rowIndex = 0; rowIndex < recordCount; rowIndex++) {
        if (field.type() == FieldType.STRING) {
          assertThat(decoded.getString(fieldIndex, rowIndex).getBytes(StandardCharsets.UTF_8))
              .isEqualTo(decoded.getUtf8(fieldIndex, rowIndex).toByteArray());
        } else {
          assertThat(field.accepts(decoded.getLong(fieldIndex, rowIndex))).isTrue();
        }
      }
    }
  }

  private void assertRefused(ByteSlice body, String expected) {
    assertThatThrownBy(() -> validator.validateFrame(1, 1, 40, 3, body))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expected);
  }
}
