package io.tallystream.worker.context;

import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.schema.SchemaTracker;
import io.tallystream.runtime.Disk;

/** This worker's input schema, and whether the job may have a later one. */
public final class InputSchemaTracker {
  private final SchemaTracker stored;
  private long polledNumber;
  private boolean confirmed;
  private boolean mayLackFields;

  InputSchemaTracker(Disk disk) {
    stored = new SchemaTracker(disk);
  }

  public SchemaVersion getVersion() {
    return stored.getVersion();
  }

  /** Returns the number of the schema in the last poll. */
  public long getPolledNumber() {
    return polledNumber;
  }

  /** Returns whether the leader has sent a later schema, which could not be stored. */
  public boolean isOutdated() {
    return polledNumber > getVersion().getNumber();
  }

  /**
   * Returns whether the job has no later schema than {@link #getVersion}. That stays true without a
   * leader, since no change is logged before this worker has answered its announcement.
   */
  public boolean isCurrent() {
    return confirmed && !isOutdated();
  }

  /** Returns whether a restore may have omitted an upgrade that appended an input field. */
  public boolean mayLackFields() {
    return mayLackFields;
  }

  public void handlePoll(WorkerPoll poll, long incarnation) {
    mayLackFields = poll.getSchemaMayLackFields();
    stored.adoptVersion(poll.getSchemas());
    polledNumber = poll.getSchemas().getNumber();
    confirmed =
        !poll.getSchemaChangePending()
            && (confirmed || poll.getSchemaConfirmedIncarnation() == incarnation);
  }
}
