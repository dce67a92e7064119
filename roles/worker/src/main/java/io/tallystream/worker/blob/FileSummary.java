package io.tallystream.worker.blob;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.runtime.log.RecordLocation;
import java.util.ArrayList;
import java.util.List;

/**
 * The live records of a log file that no longer grows, stored beside it so that recovery need not
 * read the file. A summary is optional: without a valid one, recovery scans the file.
 *
 * @param writtenBytes the bytes of all records in the file, deleted ones included
 */
record FileSummary(long writtenBytes, List<Entry> entries) {
  record Entry(ByteSlice key, RecordLocation location) {}

  static String getNamePrefix(String logName) {
    return "summary-v1-" + logName + "-";
  }

  static FileSummary decodeSummary(ByteSlice encoded, long fileId, int keyBytes) {
    ByteReader input = new ByteReader(encoded);
    long writtenBytes = input.readVarLong();
    List<Entry> entries = new ArrayList<>();
    while (input.getRemaining() > 0) {
      ByteSlice key = input.readSlice(keyBytes);
      long offset = input.readVarLong();
      entries.add(
          new Entry(key, new RecordLocation(fileId, offset, input.readCount(Integer.MAX_VALUE))));
    }
    return new FileSummary(writtenBytes, entries);
  }

  ByteSlice encodeSummary() {
    ByteWriter output = new ByteWriter(64 * entries.size());
    output.writeVarLong(writtenBytes);
    for (Entry entry : entries) {
      output.writeBytes(entry.key());
      output.writeVarLong(entry.location().offset());
      output.writeVarLong(entry.location().length());
    }
    return output.asSlice();
  }
}
