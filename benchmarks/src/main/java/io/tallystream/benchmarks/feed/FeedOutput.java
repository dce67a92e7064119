package io.tallystream.benchmarks.feed;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** What the checker learns from a feed, on this machine or on others. */
public interface FeedOutput {
  /** Returns whether every log is present. Throws if one never will be. */
  boolean isFinished() throws IOException;

  /** Returns the logs that are present. */
  List<FeedLog> listLogs();

  /** Returns the records that have been due so far, if that is known. */
  OptionalLong findScheduledRecords();

  /** Returns the records that have been acknowledged so far, if that is known. */
  OptionalLong findAcknowledgedRecords();
}
