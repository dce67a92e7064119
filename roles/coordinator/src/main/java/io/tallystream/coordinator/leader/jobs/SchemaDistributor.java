package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.logcopy.CommittedLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Withholds a schema from the workers and the ledger until the log copies have its upgrade. The
 * resolution of a fork can drop the upgrade until then, but no node can return to an earlier
 * schema, because its stored records may need the later one.
 */
public final class SchemaDistributor {
  private final Metadata metadata;
  private final CommittedLog committedLog;
  private final LongPredicate hasCopiedEntries;
  private SchemaVersion copied = SchemaVersion.getDefaultInstance();
  private SchemaVersion logged = SchemaVersion.getDefaultInstance();

  /** A length of the log that includes the upgrade to {@link #logged}. */
  private long loggedEntryCount;

  /** {@code hasCopiedEntries} tells whether the log copies have a number of entries. */
  public SchemaDistributor(
      Metadata metadata, CommittedLog committedLog, LongPredicate hasCopiedEntries) {
    this.metadata = metadata;
    this.committedLog = committedLog;
    this.hasCopiedEntries = hasCopiedEntries;
  }

  /** Returns the schema that nodes may store, unless it is that of the configured job. */
  public Optional<SchemaVersion> findCopiedSchemas() {
    updateSchemas();
    return copied.getNumber() == 0 ? Optional.empty() : Optional.of(copied);
  }

  /** A worker's schema stays unconfirmed while a later one is withheld. */
  public void addToPoll(WorkerPoll.Builder poll) {
    findCopiedSchemas().ifPresent(poll::setSchemas);
    if (copied.getNumber() < logged.getNumber()) {
      poll.setSchemaChangePending(true);
    }
  }

  private void updateSchemas() {
    SchemaVersion latest = metadata.getJobRegistry().getSchemas(Long.MAX_VALUE);
    if (latest.getNumber() == copied.getNumber()) {
      return;
    }
    if (latest.getNumber() != logged.getNumber()) {
      logged = latest;
      loggedEntryCount = committedLog.getEnd().getTotalEntryCount();
    }
    // The shards have committed a batch with a publish intent, so they have received its schema.
    SchemaVersion next =
        hasCopiedEntries.test(loggedEntryCount)
            ? logged
            : metadata.getJobRegistry().getSchemas(metadata.getIntentBatch());
    if (next.getNumber() > copied.getNumber()) {
      copied = next;
    }
  }
}
