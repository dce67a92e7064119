package io.tallystream.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RowMergerTest {
  private static final Schema SCHEMA =
      Schema.of(Field.ofInteger("first"), Field.ofInteger("second"), Field.ofInteger("total"));

  @Property(tries = 40, seed = "1")
  void keepsTheFirstRowOfEveryKey(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 2) int keyFieldCount) {
    Random random = new Random(seed);
    RowMerger merger =
        new RowMerger(new JobSchemas(Schema.of(), SCHEMA, keyFieldCount, 1), random.nextInt(100));
    Map<List<Long>, List<Long>> expected = new HashMap<>();
    Columns rows = new Columns(SCHEMA, 0);
    for (int layer = 0; layer < 5; layer++) {
      rows.clear();
      for (int count = random.nextInt(6000); count > 0; count--) {
        // Key 0 has the hash that marks an empty slot.
        List<Long> row =
            List.of(
                count % 500 == 0 ? 0 : (long) random.nextInt(9000) << 32,
                (long) random.nextInt(2),
                random.nextLong());
        EncodedRowsCodec.appendValues(rows, row.get(0), row.get(1), row.get(2));
        expected.putIfAbsent(row.subList(0, keyFieldCount), row);
      }
      KeyFilter everyKey = new KeyFilter(List.of(), rows);
      if (random.nextBoolean()) {
        merger.addOlderRows(rows, everyKey);
      } else {
        merger.addOlderRows(PackedRows.encodeRows(rows), everyKey);
      }
    }
    rows.clear();
    merger.encodeChunks().forEach(chunk -> chunk.appendTo(rows));
    Set<List<Long>> actual = new HashSet<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      actual.add(List.of(rows.getLong(0, row), rows.getLong(1, row), rows.getLong(2, row)));
    }
    assertThat(rows.getRowCount()).isEqualTo(expected.size());
    assertThat(actual).isEqualTo(new HashSet<>(expected.values()));
  }
}
