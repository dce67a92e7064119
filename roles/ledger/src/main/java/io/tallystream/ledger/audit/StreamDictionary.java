package io.tallystream.ledger.audit;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.RunList;
import io.tallystream.table.RowHashTable;

/** Numbers streams in the order of their first appearance. */
final class StreamDictionary {
  private static final Schema KEYS = AuditSchemas.createSchema("salted_site_id", "stream_id");

  private final RowHashTable table = new RowHashTable(KEYS, KEYS.getFieldCount());
  private final long hashSalt;

  /** A random {@code hashSalt} keeps a site from choosing stream ids that collide. */
  StreamDictionary(long hashSalt) {
    this.hashSalt = hashSalt;
  }

  void addStream(long siteId, long streamId) {
    table.findOrAddRows(createKey(siteId, streamId), new int[1]);
  }

  /** Returns the stream's index, or {@link RowHashTable#ABSENT}. */
  int findIndex(long siteId, long streamId) {
    return table.findRow(createKey(siteId, streamId), 0);
  }

  /** Returns the stream index of each run. A new stream has the one that adding it would give. */
  int[] computeIndexes(RunList runs) {
    Columns keys = new Columns(KEYS, runs.getRunCount());
    for (int run = keys.addRows(runs.getRunCount()); run < runs.getRunCount(); run++) {
      keys.setLong(0, run, runs.getSiteId(run) ^ hashSalt);
      keys.setLong(1, run, runs.getStreamId(run));
    }
    int[] indexes = new int[runs.getRunCount()];
    table.findRows(keys, indexes);
    StreamDictionary newStreams = new StreamDictionary(hashSalt);
    for (int run = 0; run < indexes.length; run++) {
      if (indexes[run] == RowHashTable.ABSENT) {
        newStreams.addStream(runs.getSiteId(run), runs.getStreamId(run));
        indexes[run] = table.getRowCount() + newStreams.table.findRow(keys, run);
      }
    }
    return indexes;
  }

  private Columns createKey(long siteId, long streamId) {
    Columns key = new Columns(KEYS, 1);
    appendValues(key, siteId ^ hashSalt, streamId);
    return key;
  }
}
