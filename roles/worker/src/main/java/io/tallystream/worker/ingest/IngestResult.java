package io.tallystream.worker.ingest;

/** The outcome of one call of {@link TextIngest#submitRecords}. */
public sealed interface IngestResult {
  /**
   * All records are durable.
   *
   * @param skippedRejectCount the rows that were left out, as rejects under their own ids
   */
  record Acknowledged(long recordCount, long skippedRejectCount) implements IngestResult {}

  /** The text cannot be parsed. Nothing was kept. */
  record Malformed(String reason) implements IngestResult {}

  /** The parsed records exceed the worker's limit for requests. Nothing was kept. */
  record TooLarge(String reason) implements IngestResult {}

  /** The sender may not send for one of the sites. Nothing was kept. */
  record Forbidden(String reason) implements IngestResult {}

  /** Any of the records may be stored, and the sender submits all of them again. */
  record Deferred(int delayMillis, String reason) implements IngestResult {}
}
