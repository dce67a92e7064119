package io.tallystream.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowHashTableTest {
  private static final Schema SCHEMA =
      Schema.of(Field.ofInteger("id"), Field.ofString("name"), Field.ofString("value"));

  @Test
  void indexReserveCoversEachDoublingOfTheIndex() {
    Schema schema = Schema.of(Field.ofInteger("id"));
    RowHashTable table = new RowHashTable(schema, 1);
    Columns key = new Columns(schema, 1);
    key.addRows(1);
    long previousBytes = table.getRetainedBytes() - table.getRows().getRetainedBytes();
    for (int id = 0; id < 10_000; id++) {
      key.setLong(0, 0, id);
      table.findOrAddRows(key, new int[1]);
      long indexBytes =
          table.getRetainedBytes()
              - table.getRows().getRetainedBytes()
              + table.getIndexReserveBytes();
      assertThat(indexBytes - previousBytes).isBetween(0L, 12L);
      previousBytes = indexBytes;
    }
  }

  @Property(tries = 30)
  void behavesLikeAMapUnderInsertsReplacementsAndRemovals(@ForAll long seed) {
    Random random = new Random(seed);
    int idLimit = 1 << random.nextInt(14);
    RowHashTable table = new RowHashTable(SCHEMA, 2);
    Map<List<Object>, String> expected = new HashMap<>();
    for (int round = 0; round < 12; round++) {
      Columns rows = new Columns(SCHEMA, 0);
      for (int count = random.nextInt(2 * idLimit); count > 0; count--) {
        int rowIndex = rows.addRows(1);
        rows.setLong(0, rowIndex, (long) random.nextInt(idLimit) << 40);
        rows.setString(1, rowIndex, "é".repeat(random.nextInt(3)));
        rows.setString(2, rowIndex, "value " + random.nextInt());
        expected.put(getKey(rows, rowIndex), rows.getString(2, rowIndex));
      }
      table.putRows(rows, new int[rows.getRowCount()]);
      for (int count = random.nextInt(table.getRowCount() + 1); count > 0; count--) {
        int rowIndex = random.nextInt(table.getRowCount());
        Columns removed = new Columns(SCHEMA, 1);
        table.getRows().exportRows(rowIndex, 1, removed);
        table.removeRow(rowIndex);
        expected.remove(getKey(removed, 0));
        assertThat(table.findRow(removed, 0)).isEqualTo(RowHashTable.ABSENT);
      }
      checkContent(table, expected);
    }
  }

  @Test
  void keepsAtMostAQuarterOfUnusedStringCapacityAtEverySize() {
    Schema schema = Schema.of(Field.ofString("url"));
    RowHashTable table = new RowHashTable(schema, 1);
    for (int rowCount = 1; rowCount <= 20_000; rowCount++) {
      Columns key = new Columns(schema, 1);
      key.setString(0, key.addRows(1), "%0120d".formatted(rowCount));
      table.putRows(key, new int[1]);

      // 150 bytes for the text, and 30 for its cell and the index.
      assertThat(table.getRetainedBytes()).isLessThan(1_000 + 180L * rowCount);
    }
  }

  @Test
  void keepsAtMost48BytesPerFourFieldRowAtEverySize() {
    Schema schema =
        Schema.of(
            Field.ofInteger("a"), Field.ofInteger("b"), Field.ofInteger("c"), Field.ofInteger("d"));
    RowHashTable table = new RowHashTable(schema, 1);
    Columns key = new Columns(schema, 1);
    key.addRows(1);
    double worstBytesPerRow = 0;
    for (int rowCount = 1; rowCount <= 300_000; rowCount++) {
      key.setLong(0, 0, rowCount);
      table.findOrAddRows(key, new int[1]);
      worstBytesPerRow = Math.max(worstBytesPerRow, (double) table.getRetainedBytes() / rowCount);
    }

    assertThat(worstBytesPerRow).isLessThanOrEqualTo(48);
  }

  private static void checkContent(RowHashTable table, Map<List<Object>, String> expected) {
    Columns content = new Columns(SCHEMA, 0);
    table.getRows().exportRows(0, table.getRowCount(), content);
    RowHashTable copy = new RowHashTable(SCHEMA, 2);
    copy.appendNewRows(content);
    Map<List<Object>, String> actual = new HashMap<>();
    int[] positions = new int[content.getRowCount()];
    for (int rowIndex = 0; rowIndex < content.getRowCount(); rowIndex++) {
      actual.put(getKey(content, rowIndex), content.getString(2, rowIndex));
      positions[rowIndex] = rowIndex;
    }
    assertThat(actual.equals(expected)).isTrue();
    for (RowHashTable candidate : List.of(table, copy)) {
      int[] found = new int[content.getRowCount()];
      candidate.findRows(content, found);
      assertThat(found).isEqualTo(positions);
    }
  }

  private static List<Object> getKey(Columns rows, int rowIndex) {
    return List.of(rows.getLong(0, rowIndex), rows.getString(1, rowIndex));
  }
}
