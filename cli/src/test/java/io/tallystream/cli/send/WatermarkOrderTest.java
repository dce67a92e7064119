package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class WatermarkOrderTest {
  @Test
  void sendsTheFirstRecordOfEveryStreamFirstByEventTime() throws IOException {
    String file =
        """
        site_id,stream_id,sequence,time
        3,1,0,1000
        2,1,0,2000
        1,1,0,3000
        3,1,1,4000
        1,1,1,5000
        1,1,2,6000
        """;
    Chunk chunk =
        new RecordReader(
                TextFormat.CSV,
                new ByteArrayInputStream(file.getBytes(UTF_8)),
                Schema.of(Field.ofTimestamp("time")))
            .readChunk(10, 2);

    WatermarkOrder order = WatermarkOrder.splitChunk(chunk);

    assertThat(order.firstRecords())
        .containsExactly(new Run(3, 1, 0, 4, 1), new Run(2, 1, 0, 3, 1), new Run(1, 1, 0, 0, 1));
    assertThat(order.remainingRuns())
        .containsExactly(new Run(1, 1, 1, 1, 1), new Run(1, 1, 2, 2, 1), new Run(3, 1, 1, 5, 1));
  }
}
