package io.tallystream.archive.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB, an independent implementation of Parquet, reads the files. */
class ParquetRowWriterTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.ofDigits("subscriber_id"),
          Field.ofInteger("amount"),
          Field.ofDate("day"),
          Field.ofTimestamp("time"),
          Field.ofString("note"));

  @TempDir Path directory;

  private OutputStream openOutput() throws IOException {
    return Files.newOutputStream(directory.resolve("rows.parquet"));
  }

  private List<String> runQuery(String query) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                query.replace("FILE", "'" + directory.resolve("rows.parquet") + "'"))) {
      while (rows.next()) {
        StringJoiner line = new StringJoiner("|");
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          line.add(rows.getString(column));
        }
        lines.add(line.toString());
      }
    }
    return lines;
  }

  private static void addRow(
      Columns rows, String id, long amount, long day, long timeMillis, String note) {
    int index = rows.addRows(1);
    rows.setLong(0, index, Digits.encodeDigits(id));
    rows.setLong(1, index, amount);
    rows.setLong(2, index, day);
    rows.setLong(3, index, timeMillis);
    rows.setString(4, index, note);
  }

  @Test
  void keepsEveryTypeAndTheMetadata() throws Exception {
    Columns rows = new Columns(SCHEMA, 0);
    addRow(rows, "007", Long.MIN_VALUE, -1, -1, "");
    addRow(rows, "999999999999999999", Long.MAX_VALUE, 20_454, 1_767_225_600_001L, "=\"Ö\"\n");
    try (OutputStream output = openOutput()) {
      ParquetRowWriter writer = new ParquetRowWriter(SCHEMA, Map.of("batch", "12"), output);
      writer.writeRows(rows);
      writer.finishFile();
    }

    assertThat(runQuery("SELECT column_type FROM (DESCRIBE FROM FILE)"))
        .containsExactly("VARCHAR", "BIGINT", "DATE", "TIMESTAMP WITH TIME ZONE", "VARCHAR");
    assertThat(runQuery("SELECT subscriber_id, amount, day, epoch_ms(time), note FROM FILE"))
        .containsExactly(
            "007|-9223372036854775808|1969-12-31|-1|",
            "999999999999999999|9223372036854775807|2026-01-01|1767225600001|=\"Ö\"\n");
    assertThat(runQuery("SELECT decode(key), decode(value) FROM parquet_kv_metadata(FILE)"))
        .contains("batch|12");
  }

  @Test
  void writesSeveralRowGroupsFromAReusedPage() throws Exception {
    Random random = new Random(1);
    long expectedSum = 0;
    try (OutputStream output = openOutput()) {
      ParquetRowWriter writer = new ParquetRowWriter(SCHEMA, Map.of(), output);
      Columns page = new Columns(SCHEMA, 0);
      for (int pageIndex = 0; pageIndex < 150; pageIndex++) {
        page.clear();
        for (int index = 0; index < 10_000; index++) {
          long amount = random.nextLong(1L << 40);
          expectedSum += amount;
          addRow(
              page,
              Long.toString(random.nextLong(1L << 59)),
              amount,
              0,
              pageIndex,
              "page " + pageIndex);
        }
        writer.writeRows(page);
      }
      writer.finishFile();
    }

    assertThat(
            runQuery(
                "SELECT count(*), sum(amount) FROM FILE WHERE note = 'page ' || epoch_ms(time)"))
        .containsExactly("1500000|" + expectedSum);
    assertThat(runQuery("SELECT num_row_groups > 1 FROM parquet_file_metadata(FILE)"))
        .containsExactly("true");
  }

  @Test
  void writesAFileWithoutRows() throws Exception {
    try (OutputStream output = openOutput()) {
      new ParquetRowWriter(SCHEMA, Map.of(), output).finishFile();
    }

    assertThat(runQuery("SELECT count(amount) FROM FILE")).containsExactly("0");
  }

  @Test
  void reportsAFailedWrite() throws Exception {
    OutputStream output = openOutput();
    ParquetRowWriter writer = new ParquetRowWriter(SCHEMA, Map.of(), output);
    output.close();

    assertThatThrownBy(writer::finishFile).isInstanceOf(IOException.class);
  }
}
