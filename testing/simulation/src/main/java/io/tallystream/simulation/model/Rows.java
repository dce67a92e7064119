package io.tallystream.simulation.model;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Converts columns to the lists that the model uses, and compares such lists. */
public final class Rows {
  private static final int MAX_REPORTED_ROW_COUNT = 4;

  private Rows() {}

  public static List<List<Object>> decodeRows(Schema schema, EncodedRows encoded) {
    Columns columns = new Columns(schema, encoded.getRowCount());
    RowCodec.appendRows(encoded, columns);
    return listRows(columns);
  }

  public static List<List<Object>> parseJsonLines(Schema schema, ByteSlice body) {
    Columns rows = new Columns(schema, 0);
    try {
      TextFormat.JSON_LINES
          .openReader(new ByteArrayInputStream(body.toByteArray()), schema)
          .readRows(rows, Integer.MAX_VALUE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return listRows(rows);
  }

  public static List<List<Object>> listRows(Columns columns) {
    Schema schema = columns.getSchema();
    List<List<Object>> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
      List<Object> row = new ArrayList<>(schema.getFieldCount());
      for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
        row.add(
            schema.getField(fieldIndex).type() == FieldType.STRING
                ? columns.getString(fieldIndex, rowIndex)
                : (Object) columns.getLong(fieldIndex, rowIndex));
      }
      rows.add(row);
    }
    return rows;
  }

  /** Compares two multisets of rows, and describes the difference if there is one. */
  public static Optional<String> findDifference(
      List<List<Object>> actual, List<List<Object>> expected) {
    Map<List<Object>, Integer> surplusCounts = new HashMap<>();
    actual.forEach(row -> surplusCounts.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplusCounts.merge(row, -1, Integer::sum));
    surplusCounts.values().removeIf(count -> count == 0);
    return surplusCounts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "unexpected rows=%s, missing rows=%s"
                .formatted(selectRows(surplusCounts, 1), selectRows(surplusCounts, -1)));
  }

  private static List<List<Object>> selectRows(Map<List<Object>, Integer> surplusCounts, int sign) {
    return surplusCounts.entrySet().stream()
        .filter(entry -> Integer.signum(entry.getValue()) == sign)
        .map(Map.Entry::getKey)
        .limit(MAX_REPORTED_ROW_COUNT)
        .toList();
  }

  static int findPartition(JobSchemas schemas, List<Object> key, int partitionCount) {
    Columns row = new Columns(schemas.getKeySchema(), 1);
    int rowIndex = row.addRows(1);
    for (int fieldIndex = 0; fieldIndex < key.size(); fieldIndex++) {
      if (key.get(fieldIndex) instanceof String text) {
        row.setString(fieldIndex, rowIndex, text);
      } else {
        row.setLong(fieldIndex, rowIndex, (long) key.get(fieldIndex));
      }
    }
    return schemas.getPartition(row, rowIndex, partitionCount);
  }
}
