package io.tallystream.benchmarks.postgresql;

import io.tallystream.api.data.Columns;
import java.io.IOException;
import java.util.List;

/** One way to store the totals of {@code usage-totals}. */
interface Layout extends AutoCloseable {
  /** Stores the changed rows of one batch, by partition. */
  void writeBatch(long batch, List<Columns> rowsByPartition) throws Exception;

  /** Merges all batches up to {@code batch}, and reclaims the space of what they replace. */
  void mergeBatches(long batch) throws Exception;

  /** Returns a query for the record count of one subscriber. */
  String formatLookup(long encodedSubscriberId);

  @Override
  void close() throws IOException;
}
