package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.cli.records.BilledIds;
import io.tallystream.cli.records.RecordReverser;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Reverses a file, with the corrections of its rejects, for {@code tally records reverse}. */
public record FileReversal(
    ClusterConfig config, Duration timeout, SourceStore registry, Consumer<String> notes) {
  public RecordReverser.Result reverseFile(SentFile file, RecordReverser reverser, long batch)
      throws IOException {
    IdStore acceptedIds = new ClusterIdStore(config, new AcceptedIds(config, null), timeout);
    FileIds ids =
        new FileIds(registry, acceptedIds, file.getIds(), file.getAssignedIds()) {
          @Override
          public void checkOriginals(Columns originals) {
            file.checkValues(selectRows(originals, file.getIds()));
          }
        };
    BilledIds before = reverser.findRecords(ids, batch);
    ArchivedJob.describeMissingBatches(before.getMissingBatches()).ifPresent(notes);
    RecordIdSet skippedIds = file.getSkippedIds();
    long unknownCount =
        ids.countUnknownIds(before) + skippedIds.countIds() - acceptedIds.countIds(skippedIds);
    return RecordReverser.Result.compareLookups(
        before, reverser.reverseRecords(ids, before), file.getIds().countIds(), unknownCount);
  }

  private static Columns selectRows(Columns records, RecordIdSet ids) {
    Columns selected = new Columns(records.getSchema(), 0);
    for (int row = 0; row < records.getRowCount(); row++) {
      if (ids.containsId(
          StreamKey.fromRow(records, row), records.getLong(RecordIdSet.SEQUENCE_FIELD, row))) {
        selected.appendRow(records, row);
      }
    }
    return selected;
  }
}
