package io.tallystream.coordinator.leader.placement;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.JobAlarms;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.PublishedConflicts;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.PublishedConflict;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Renews the shards' alarms, so that an outage, restart or failover of a primary ends none. */
final class ShardAlarms {
  private static final AlarmType ALARMS_UNKNOWN =
      new AlarmType("ledger_alarms_unknown", "Start or reconnect that ledger node.");

  private final LeaderContext context;
  private final long startMillis;
  private final BitSet answeredShards = new BitSet();
  private final Map<Integer, PublishedConflict> conflictsByShard = new HashMap<>();

  ShardAlarms(LeaderContext context) {
    this.context = context;
    startMillis = context.getMonotonicMillis();
  }

  void recordStatus(ShardStatus status) {
    if (status.hasPublishedConflict()) {
      conflictsByShard.merge(
          status.getShardIndex(), status.getPublishedConflict(), PublishedConflicts::selectLater);
    }
  }

  /** Returns the shard's conflict in a published batch of the current timeline and job version. */
  Optional<PublishedConflict> findConflict(int shardIndex) {
    return Optional.ofNullable(conflictsByShard.get(shardIndex))
        .filter(
            conflict -> conflict.getBatch() >= context.metadata.getJobRegistry().getFirstBatch())
        .filter(conflict -> conflict.getBatch() <= context.metadata.getIntentBatch())
        .filter(
            conflict ->
                new TimelineView(context.metadata)
                    .containsPublishedBatch(conflict.getPublishedMark()));
  }

  void renewAlarms(ShardView primary) {
    String subject = "shard-" + primary.index;
    if (primary.hasAnswered()) {
      answeredShards.set(primary.index);
      context.alarms.clearAlarm(ALARMS_UNKNOWN, subject);
    } else if (!answeredShards.get(primary.index)
        && context.getMonotonicMillis() - startMillis > Timeouts.LOSS_MILLIS) {
      context.alarms.raiseAlarm(
          ALARMS_UNKNOWN,
          subject,
          "The alarms of shard %d are unknown, because %s has not answered this leader. Earlier ones may still hold."
              .formatted(primary.index, primary.name));
    }
    primary.getStatus().getAlarmsList().forEach(context.alarms::raiseAlarm);
    findConflict(primary.index)
        .ifPresent(
            conflict ->
                context.alarms.raiseAlarm(
                    JobAlarms.CHECKSUM_CONFLICT,
                    primary.name,
                    JobAlarms.describeConflict(conflict.getDescription())));
  }
}
