package io.tallystream.cli.send;

import java.util.List;

/** The cluster's set of accepted record ids. */
interface IdStore {
  /** Consecutive ids of one stream. */
  record IdRange(long siteId, long streamId, long firstSequence, long count) {}

  /** Returns how many ids of {@code ranges} are accepted. */
  long countIds(List<IdRange> ranges);

  /** Uses up the ids without records, and returns once that is durable. */
  void addEmptyIds(List<IdRange> ranges) throws InterruptedException;
}
