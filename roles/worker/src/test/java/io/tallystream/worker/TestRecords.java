package io.tallystream.worker;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.RunList;
import java.util.ArrayList;
import java.util.List;

/** A schema with every kind of constraint, and records whose values follow from their sequence. */
public final class TestRecords {
  public static final Schema SCHEMA =
      Schema.of(
          Field.ofDigits("subscriber_id"),
          Field.ofTimestamp("event_time"),
          Field.ofInteger("volume", 0, 1_000_000),
          Field.ofString("note").asOptional());

  /** The id and the volume of one stored record. */
  public record StoredRow(long siteId, long streamId, long sequence, long volume) {}

  private TestRecords() {}

  public static Columns createRows(long firstSequence, int rowCount) {
    Columns rows = new Columns(SCHEMA, rowCount);
    rows.addRows(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long volume = getVolume(firstSequence + rowIndex);
      rows.setLong(0, rowIndex, Digits.encodeDigits("00" + volume));
      rows.setLong(1, rowIndex, 1_000 + rowIndex);
      rows.setLong(2, rowIndex, volume);
      rows.setString(3, rowIndex, "é" + rowIndex % 3);
    }
    return rows;
  }

  public static long getVolume(long sequence) {
    return Math.floorMod(sequence * 7_919, 1_000_000);
  }

  public static ByteSlice encodeRows(Columns rows) {
    ByteWriter output = new ByteWriter(64);
    rows.writeRows(0, rows.getRowCount(), output);
    return output.asSlice();
  }

  public static List<StoredRow> decodeBlock(ByteSlice encoded) {
    Block block = Block.decodeBlock(encoded);
    RunList runs = new RunList();
    runs.readRuns(new ByteReader(block.encodedRuns()));
    ByteReader bodies = new ByteReader(block.frameBodies());
    List<StoredRow> storedRows = new ArrayList<>();
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      Columns rows = new Columns(SCHEMA, 0);
      rows.readRows(bodies, (int) runs.getCount(runIndex));
      for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
        storedRows.add(
            new StoredRow(
                runs.getSiteId(runIndex),
                runs.getStreamId(runIndex),
                runs.getFirstSequence(runIndex) + rowIndex,
                rows.getLong(2, rowIndex)));
      }
    }
    return storedRows;
  }
}
