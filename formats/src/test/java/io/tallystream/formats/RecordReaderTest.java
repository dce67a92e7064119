package io.tallystream.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RecordReaderTest {
  @Test
  void groupsInterleavedRecordsIntoBoundedRuns() throws IOException {
    String file =
        """
        site_id,stream_id,sequence,volume
        2,1,10,0
        1,1,6,1
        2,1,11,2
        1,1,5,3
        2,1,12,4
        1,1,6,5
        1,2,7,6
        """;
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV,
            new ByteArrayInputStream(file.getBytes(UTF_8)),
            Schema.of(Field.ofInteger("volume")));

    Chunk chunk = reader.readChunk(100, 2);

    assertThat(chunk.runs())
        .containsExactly(
            new Run(1, 1, 5, 0, 2),
            new Run(1, 1, 6, 2, 1),
            new Run(1, 2, 7, 3, 1),
            new Run(2, 1, 10, 4, 2),
            new Run(2, 1, 12, 6, 1));
    assertThat(chunk.records().getColumn(0)).containsExactly(3, 1, 5, 6, 0, 2, 4);
    assertThat(reader.readChunk(100, 2).runs()).isEmpty();
  }
}
