package io.tallystream.worker.ingest;

/** The outcome of one call of {@link TextIngest#submitRecords}. */
public sealed interface IngestResult {
  /** All records are durable. */
  record Acknowledged(long recordCount) implements IngestResult {}

  /** The text cannot be parsed. Nothing was kept. */
  record Malformed(String reason) implements IngestResult {}

  /** The sender may not send for one of the sites. Nothing was kept. */
  record Forbidden(String reason) implements IngestResult {}

  /** Any of the records may be stored, and the sender submits all of them again. */
  record Deferred(int delayMillis, String reason) implements IngestResult {}
}
