package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.leader.context.Alarms;
import io.tallystream.coordinator.leader.state.ShardTable;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.HoldView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.sources.EvictedKeyDecision;
import io.tallystream.protocol.sources.SourceCommands;

/**
 * Keeps an upgraded cluster from planning records until an {@link EvictedKeyDecision} is logged. An
 * earlier release evicted keys without a tombstone, and a record would restart the total of one.
 */
public final class EvictedKeyGuard {
  private static final AlarmType KEYS_UNSEALED =
      new AlarmType(
          "keys_unsealed",
          "Run `tally job seal-keys`. Add `--allow-restarts` if the job reuses keys after restartState, restartAfter or restartWhen.");

  private final Metadata metadata;
  private final ShardTable shards;
  private final Alarms alarms;
  private final ControlCommandQueue commands;

  /** No later batch has the eviction rules of an earlier release. */
  private final long inheritedBatch;

  private boolean submitting;

  public EvictedKeyGuard(
      Metadata metadata, ShardTable shards, Alarms alarms, ControlCommandQueue commands) {
    this.metadata = metadata;
    this.shards = shards;
    this.alarms = alarms;
    this.commands = commands;
    inheritedBatch = metadata.getPlannedBatch();
  }

  /**
   * Logs the decision if the job needs no tombstones, and asks the operator for it if keys are
   * evicted.
   *
   * @param evictsSafely whether each key that the job evicts is closed or is meant to restart
   */
  public void checkEvictions(boolean evictsSafely) {
    if (!metadata.getSourceRegistry().awaitsEvictedKeyDecision()) {
      alarms.clearAlarm(KEYS_UNSEALED, "");
    } else if (evictsSafely) {
      logDecision();
    } else if (shards.getShards().stream().anyMatch(shard -> shard.getStatus().getHasFinalRows())) {
      alarms.raiseAlarm(
          KEYS_UNSEALED,
          "",
          "No record is planned, because an earlier release evicted keys whose totals a record would restart.");
    }
  }

  /** Logs the decision once every shard shows that no key was evicted, unless billing is held. */
  public void decideIfNothingEvicted() {
    if (metadata.getSourceRegistry().awaitsEvictedKeyDecision()
        && !new HoldView(metadata).isBillingHeld()
        && shards.getShards().stream().allMatch(this::hasEvictedNoKey)) {
      logDecision();
    }
  }

  /** Every evicted key with output has a final row in the audit trail, which never deletes one. */
  private boolean hasEvictedNoKey(ShardView shard) {
    return shard.isFenced()
        && !shard.getStatus().getHasFinalRows()
        && shard.getStatus().getAuditCopiesList().stream()
            .anyMatch(
                copy ->
                    copy.getNode().equals(shard.name)
                        && copy.getLastMark().getBatch() >= inheritedBatch);
  }

  private void logDecision() {
    if (!submitting) {
      submitting = true;
      commands.submitCommand(
          SourceCommands.createCommand(
              EvictedKeyDecision.REGISTRY_KEY, EvictedKeyDecision.NOTHING_TO_SEAL.createUpdate()),
          batch -> submitting = false);
    }
  }
}
