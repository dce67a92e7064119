package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class EventTimeOrderTest {
  private static final Schema SCHEMA = Schema.of(Field.ofTimestamp("time"));
  private static final long MIN_VALID_MILLIS = 100;
  private static final long MAX_VALID_MILLIS = 1000;

  @Test
  void measuresDisorderWithinEachStreamAndIgnoresInvalidTimes() throws IOException {
    EventTimeOrder order = scanRows("1,1,0,900", "1,2,0,200", "1,1,1,5", "1,1,2,870", "1,2,1,210");

    assertThat(order.minMillis()).isEqualTo(200);
    assertThat(order.spanMillis()).isEqualTo(700);
    assertThat(order.streamDisorderMillis()).isEqualTo(30);
  }

  @Test
  void ignoresATimeBeyondTheFutureLimit() throws IOException {
    assertThat(scanRows("1,1,0,200", "1,1,1,1001", "1,1,2,210").streamDisorderMillis()).isZero();
  }

  @Test
  void countsTheWholeSpanIfSendingReordersTheIds() throws IOException {
    assertThat(scanRows("1,1,5,200", "1,1,6,300", "1,1,0,400").streamDisorderMillis())
        .isEqualTo(200);
  }

  private static EventTimeOrder scanRows(String... rows) throws IOException {
    String file = "site_id,stream_id,sequence,time\n" + String.join("\n", rows) + "\n";
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV,
            new ByteArrayInputStream(file.getBytes(StandardCharsets.UTF_8)),
            SCHEMA);
    try (ChunkSpool spool = new ChunkSpool(SCHEMA)) {
      while (spool.getRecordCount() < rows.length) {
        spool.writeChunk(reader.readChunk(2, SpoolWriter.MAX_RUN_LENGTH));
      }
      return EventTimeOrder.scanSpool(spool, MIN_VALID_MILLIS, MAX_VALID_MILLIS);
    }
  }
}
