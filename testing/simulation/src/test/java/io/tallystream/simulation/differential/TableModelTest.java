package io.tallystream.simulation.differential;

import static org.junit.jupiter.api.Assertions.*;

import io.tallystream.api.data.*;
import io.tallystream.protocol.*;
import io.tallystream.protocol.proto.*;
import io.tallystream.table.RowHashTable;
import java.util.*;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the column codec and the state table with collections. */
class TableModelTest {
  static final Field TEXT = Field.ofString("text");

  @Test
  void codecRoundTripsEveryWidthAndRefusesDamage() {
    Schema schema = Schema.of(TEXT, Field.ofInteger("value"));
    for (int seed = 0; seed < 26_000; seed++) {
      Random random = new Random(seed);
      int width = seed % 65;
      long mask = width == 0 ? 0 : -1L >>> (64 - width);
      long base = TestRows.drawExtremeValue(random) - (random.nextBoolean() ? mask : 0);
      List<List<Object>> rows = new ArrayList<>();
      for (int count = random.nextInt(70); count > 0; count--) {
        rows.add(
            List.of(
                "\u20ac".repeat(random.nextInt(3)),
                base + (TestRows.drawExtremeValue(random) & mask)));
      }
      Columns source = TestRows.createColumns(schema, rows);
      ByteWriter writer = new ByteWriter(0);
      source.writeRows(0, rows.size(), writer);
      int offset = random.nextInt(9);
      byte[] array = new byte[offset + writer.getLength() + random.nextInt(9)];
      random.nextBytes(array);
      System.arraycopy(writer.asSlice().array(), 0, array, offset, writer.getLength());
      ByteSlice encoded = new ByteSlice(array, offset, writer.getLength());
      Columns decoded = new Columns(schema, 0);
      decoded.readRows(new ByteReader(encoded), rows.size());
      int[] selection =
          IntStream.range(0, rows.size()).filter(index -> random.nextBoolean()).toArray();
      decoded.readSelectedRows(new ByteReader(encoded), rows.size(), selection, selection.length);
      List<List<Object>> expected = new ArrayList<>(rows);
      IntStream.of(selection).forEach(index -> expected.add(rows.get(index)));
      assertEquals(expected, TestRows.listRows(decoded), "seed=" + seed);

      writer.clear();
      BitPacking.writeColumn(source.getColumn(1), 0, rows.size(), writer);
      BitPacking.Bounds bounds =
          BitPacking.skipColumn(new ByteReader(writer.asSlice()), rows.size());
      assertTrue(
          rows.stream()
              .map(row -> (Long) row.get(1))
              .allMatch(value -> value >= bounds.minimum() && value <= bounds.maximum()),
          "seed=" + seed);

      array[offset + random.nextInt(encoded.length())] = (byte) random.nextInt();
      try {
        decoded.readRows(new ByteReader(encoded), rows.size());
        TestRows.listRows(decoded);
      } catch (MalformedDataException permitted) {
        // Any other exception fails the test.
      }
    }
  }

  @Test
  void tableMatchesListUnderCollisionsAndRemovals() {
    for (int seed = 0; seed < 45; seed++) {
      Random random = new Random(seed);
      int keyKind = seed % 3;
      Schema schema =
          Schema.of(
              keyKind == 2 ? Field.ofString("first") : Field.ofInteger("first"),
              Field.ofInteger("second"),
              TEXT);
      RowHashTable table = new RowHashTable(schema, 2);
      List<List<Object>> expected = new ArrayList<>();
      Map<List<Object>, Integer> indexesByKey = new HashMap<>();
      for (int step = 0; step < 30; step++) {
        List<List<Object>> rows = new ArrayList<>();
        for (int count = random.nextInt(keyKind == 0 ? 600 : 6_000); count > 0; count--) {
          long number = random.nextInt(keyKind == 0 ? 500 : 20_000);
          // With the table's seed, the keys of kind 0 have only three distinct 64-bit hashes.
          long second =
              keyKind == 0 ? KeyHash.combineHash(0xD1B54A32D192ED03L, number) ^ (number % 3) : 0;
          rows.add(
              List.of(
                  keyKind == 2
                      ? (number == 0 ? "" : "\0".repeat((int) number % 11) + number / 11)
                      : number,
                  second,
                  "v".repeat(random.nextInt(30))));
        }
        Columns columns = TestRows.createColumns(schema, rows);
        int[] indexes = new int[rows.size()];
        table.findRows(columns, indexes);
        assertArrayEquals(
            rows.stream()
                .mapToInt(row -> indexesByKey.getOrDefault(row.subList(0, 2), -1))
                .toArray(),
            indexes,
            "seed=" + seed);
        table.putRows(columns, indexes);
        for (List<Object> row : rows) {
          Integer index = indexesByKey.putIfAbsent(row.subList(0, 2), expected.size());
          if (index == null) {
            expected.add(row);
          } else {
            expected.set(index, row);
          }
        }
        for (int count =
                random.nextInt(8) == 0 ? expected.size() : random.nextInt(1 + expected.size() / 3);
            count > 0;
            count--) {
          int index = random.nextInt(expected.size());
          table.removeRow(index);
          Collections.swap(expected, index, expected.size() - 1);
          indexesByKey.put(expected.get(index).subList(0, 2), index);
          indexesByKey.remove(expected.remove(expected.size() - 1).subList(0, 2));
        }
        columns.clear();
        table.getRows().exportRows(0, table.getRowCount(), columns);
        assertTrue(expected.equals(TestRows.listRows(columns)), "seed=" + seed);
      }
    }
  }
}
