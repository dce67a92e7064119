package io.tallystream.coordinator.leader.admission;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.ids.AcceptedIdState;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.WorkerPoll;

/** Reports the size of the id index, and passes the decisions of {@link IndexPolicy} on. */
public final class IndexGuard {
  private static final AlarmType SITE_TABLE_FULL =
      new AlarmType(
          "site_table_full",
          "Stop the sender that invents site ids, raise -Xmx in jvm_options.ledger, and restart the ledger nodes one at a time.");

  private final LeaderContext context;
  private final ClusterState state;
  private final IndexPolicy policy;
  private long workerNewIntervalsPerHour;

  public IndexGuard(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    policy =
        new IndexPolicy(
            context.getSetting(CoordinatorSettings.MAX_OPENINGS_PER_HOUR),
            context.environment.getMaxHeapBytes(),
            context.metadata.getIds().getIndexSize().intervalCount(),
            context.getMonotonicMillis());
    checkIndex();
  }

  public void checkIndex() {
    AcceptedIdState.IndexSize index = context.metadata.getIds().getIndexSize();
    context
        .getMetric("id_index_intervals", "Streams and sequence gaps in the id index.")
        .set(index.intervalCount());
    context
        .getMetric("id_index_bytes", "Heap that the id index takes on each coordinator.")
        .set(index.byteCount());
    IndexPolicy.Decision decision =
        policy.checkIndex(index.intervalCount(), index.byteCount(), context.getMonotonicMillis());
    decision.alarm().ifPresent(context.alarms::raiseAlarm);
    for (ShardView shard : state.shards.getShards()) {
      long siteCount = shard.getStatus().getExcessiveSiteCount();
      if (siteCount > 0) {
        context.alarms.raiseAlarm(
            SITE_TABLE_FULL,
            shard.name,
            "The counters of %d site ids may take over a quarter of the heap of %s. Sites may open only a few streams and gaps%s."
                .formatted(
                    siteCount,
                    shard.name,
                    shard.getStatus().getRefusedSites().getRefusesNewSites()
                        ? ", and most or all new sites are refused"
                        : ""));
        decision = new IndexPolicy.Decision(1, decision.alarm());
      }
    }
    workerNewIntervalsPerHour =
        decision.newIntervalsPerHour() == 0
            ? 0
            : Math.max(
                1, decision.newIntervalsPerHour() / Math.max(1, state.workers.getWorkers().size()));
  }

  public void addToPoll(WorkerPoll.Builder poll) {
    poll.setNewIntervalsPerHour(workerNewIntervalsPerHour);
  }
}
