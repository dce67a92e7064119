package io.tallystream.ledger.filesink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.KeyMinimum;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans, by their second key field, final rows that exceed {@code maxMergeBytes}. */
class FilteredScanTest {
  private static final Schema SCHEMA =
      Schema.of(Field.ofInteger("key"), Field.ofInteger("period"), Field.ofInteger("total"));
  private static final WriteToken TOKEN = new WriteToken(0, 0);
  private static final int ROWS_PER_BATCH = 1_000;
  private static final int BATCH_COUNT = 20;

  @TempDir private Path directory;

  @Test
  void readsFewMatchesInOnePage() throws IOException {
    assertThat(readPageRowCounts(/* period= */ 1)).containsExactly(BATCH_COUNT);
  }

  @Test
  void splitsManyMatchesIntoKeyRanges() throws IOException {
    List<Integer> rowCounts = readPageRowCounts(/* period= */ 0);

    assertThat(rowCounts).allMatch(rowCount -> rowCount < 2_500);
    assertThat(rowCounts.stream().mapToInt(Integer::intValue).sum())
        .isEqualTo(BATCH_COUNT * (ROWS_PER_BATCH - 1));
  }

  private List<Integer> readPageRowCounts(long period) throws IOException {
    SinkSpec spec = new SinkSpec("cluster", 0, 1, 1, new JobSchemas(SCHEMA, SCHEMA, 2, 1));
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        FileSink sink =
            FileSink.openSink(
                spec,
                new StoreContext(disk, new Metrics(), 1 << 30, 1),
                new FileSink.Options(600, 1 << 20, FileSink.DEFAULT_PREFIX, 100_000))) {
      for (long batch = 1; batch <= BATCH_COUNT; batch++) {
        sink.commitStates(TOKEN, List.of(createCommit(batch)));
        sink.publishBatch(
            TOKEN,
            batch,
            batch,
            new SinkManifest(ByteSlice.EMPTY, 0, PackedRows.EMPTY, 0, 0, 0, 0));
      }
      Columns values = new Columns(SCHEMA, 0);
      EncodedRowsCodec.appendValues(values, 0L, period, 0L);
      List<Integer> rowCounts = new ArrayList<>();
      long keyPosition = 0;
      do {
        StateSink.TotalsPage page =
            sink.readTotalsPage(
                    BATCH_COUNT, 0, new KeyFilter(List.of(1), values), KeyMinimum.NONE, keyPosition)
                .orElseThrow();
        rowCounts.add(page.rows().stream().mapToInt(PackedRows::rowCount).sum());
        keyPosition = page.nextKeyPosition();
      } while (keyPosition != 0);
      return rowCounts;
    }
  }

  /** The first row has period 1, and the others have period 0. */
  private static StateCommit createCommit(long batch) {
    Columns rows = new Columns(SCHEMA, 0);
    for (int index = 0; index < ROWS_PER_BATCH; index++) {
      EncodedRowsCodec.appendValues(rows, batch * ROWS_PER_BATCH + index, index == 0 ? 1L : 0L, 7L);
    }
    return new StateCommit(
        new Commit(
            new CommitSummary(new PartitionHead(0, batch, batch), ByteSlice.EMPTY),
            PackedRows.EMPTY,
            PackedRows.encodeRows(rows),
            PackedRows.EMPTY),
        ByteSlice.EMPTY,
        false);
  }
}
