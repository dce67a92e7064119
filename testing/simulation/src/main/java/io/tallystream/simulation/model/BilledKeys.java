package io.tallystream.simulation.model;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.Reversal;
import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The key to which each unreversed record was billed. It uses only the ids of a reversal. */
final class BilledKeys {
  record BilledRecord(List<Object> key, SentRecord.Usage usage) {}

  private final Map<SentRecord.Id, BilledRecord> recordsById = new HashMap<>();

  void addRecord(List<Object> key, SentRecord record) {
    recordsById.put(record.getId(), new BilledRecord(key, record.getUsage()));
  }

  /** Removes and returns the records that the batch of {@code header} reverses. */
  List<BilledRecord> takeReversedRecords(BatchHeader header) {
    List<BilledRecord> records = new ArrayList<>();
    for (Reversal reversal : ReversalCommands.listReversals(header)) {
      Columns rows = ReversalCommands.decodeRecords(reversal);
      for (int row = 0; row < rows.getRowCount(); row++) {
        Optional.ofNullable(recordsById.remove(SentRecord.Id.readRow(rows, row)))
            .ifPresent(records::add);
      }
    }
    return records;
  }
}
