package io.tallystream.coordinator.leader.planning;

import io.tallystream.coordinator.leader.context.Alarms;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.BatchHeader;
import java.util.OptionalLong;

/**
 * Keeps input unplanned while undelivered events fill the disk of a node that stores the audit
 * trail. The input waits on the workers, which defer their senders once their logs are full.
 */
public record EventSpaceGuard(Metadata metadata, Alarms alarms) {
  /** Raised and renewed by that node. */
  public static final AlarmType EVENTS_FILL_DISK =
      new AlarmType(
          "events_fill_disk",
          "Find the oldest cursor with 'tally deliver --list'. Start that delivery again, end it with 'tally deliver --remove NAME', or add disk space.");

  boolean allowsInput() {
    return !alarms.isRaised(EVENTS_FILL_DISK);
  }

  /** Only a batch tells the audit trail that a consumer has advanced or was removed. */
  boolean isBatchDue() {
    if (allowsInput()) {
      return false;
    }
    BatchHeader last = metadata.getLastHeader();
    OptionalLong planned =
        last.hasConsumedEventBatch()
            ? OptionalLong.of(last.getConsumedEventBatch())
            : OptionalLong.empty();
    return !planned.equals(metadata.getSourceRegistry().findConsumedEventBatch());
  }
}
