package io.tallystream.cluster.monitor;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import io.tallystream.coordinator.status.ClusterStatus;
import io.tallystream.coordinator.status.ClusterStatus.AlarmStatus;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.coordinator.status.ClusterStatus.RecordFlow;
import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Metrics.LabelledGauge;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Copies a coordinator's status into gauges. The leader's gauges are 0 on a follower. */
final class LeaderGauges {
  private static final LeaderStatus NOT_LEADING =
      new LeaderStatus(
          0,
          0,
          false,
          0,
          0,
          0,
          "",
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          RecordFlow.UNKNOWN,
          Optional.empty());

  private final Metrics metrics;

  LeaderGauges(Metrics metrics) {
    this.metrics = metrics;
  }

  void updateGauges(ClusterStatus status, boolean hasAllLedgerNodes, long timeMillis) {
    LeaderStatus leader = status.leaderStatus().orElse(NOT_LEADING);
    setGauge("leader", "1 if this coordinator leads.", status.leaderStatus().isPresent() ? 1 : 0);
    setGauge("epoch", "The metadata log's term.", status.log().term());
    setGauge("planned_batch", "The latest planned batch.", status.plannedBatch());
    setGauge(
        "released_batch", "The latest batch whose input may be deleted.", status.releasedBatch());
    setGauge(
        "published_batch", "The latest batch published on every shard.", leader.publishedBatch());
    setGauge(
        "fully_replicated",
        "1 if no node or data awaits repair.",
        leader.fullyReplicated() && hasAllLedgerNodes ? 1 : 0);
    setGauge(
        "backlog_records", "Stored records that are not published.", leader.pendingRecordCount());
    setGauge(
        "lineage_batches",
        "The most batches that a recovery would replay.",
        leader.lineageBatchCount());
    setGauge(
        "checkpoint_age_millis",
        "Age of the oldest batch that a recovery would replay.",
        leader.checkpointAgeMillis());
    setGauge("alarms", "Conditions that need an operator.", leader.alarms().size());
    long liveCount = leader.workers().stream().filter(WorkerStatus::live).count();
    setGauge("live_workers", "Workers that answer the leader.", liveCount);
    setGauge(
        "unreachable_workers",
        "Workers that do not answer the leader.",
        leader.workers().size() - liveCount);
    setGauge(
        "batch_latency_millis",
        "Time from cut to publication of the latest published batch.",
        leader.batches().stream()
            .mapToLong(BatchTiming::publishedMillis)
            .filter(millis -> millis >= 0)
            .reduce(0, (earlier, later) -> later));
    setGauge(
        "unpublished_batch_age_millis",
        "Time since the cut of the oldest unpublished batch.",
        leader.flow().findUnpublishedAgeMillis(timeMillis).orElse(0L));
    updateLabelledGauges(leader);
  }

  private void updateLabelledGauges(LeaderStatus leader) {
    metrics.setLabelledGauge(
        new LabelledGauge(
            "active_alarms",
            "Conditions that need an operator, by their code in the runbook.",
            "code",
            leader.alarmDetails().stream().collect(groupingBy(AlarmStatus::code, counting()))));
    setDomainGauge(
        leader,
        "domain_live_workers",
        "Workers that answer the leader.",
        worker -> worker.live() ? 1 : 0);
    setDomainGauge(
        leader,
        "domain_partitions",
        "Partitions that the domain's workers own.",
        WorkerStatus::partitionCount);
  }

  private void setDomainGauge(
      LeaderStatus leader, String name, String help, ToLongFunction<WorkerStatus> getValue) {
    metrics.setLabelledGauge(
        new LabelledGauge(
            name,
            help,
            "domain",
            leader.workers().stream()
                .collect(groupingBy(WorkerStatus::domain, summingLong(getValue)))));
  }

  private void setGauge(String name, String help, long value) {
    metrics.getMetric(name, help).set(value);
  }
}
