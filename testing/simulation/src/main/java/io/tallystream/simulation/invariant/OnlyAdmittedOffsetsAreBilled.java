package io.tallystream.simulation.invariant;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.model.KafkaTopicHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * No registered Kafka topic is billed outside its entry: a plan rejects the other offsets, and no
 * later version of the entry excludes an offset that is billed.
 */
record OnlyAdmittedOffsetsAreBilled(BatchHistory history) implements Invariant {
  @Override
  public void checkIntent(long batch) {
    KafkaTopicHistory topics = history.getKafkaTopics();
    if (topics.isEmpty()) {
      return;
    }
    BatchPlan plan = history.getPlan(batch);
    List<SentRecord.Id> ids = new ArrayList<>();
    BatchHistory.visitIds(plan.getManifest().getAcceptedRuns(), (id, maxEventTime) -> ids.add(id));
    long expectedCount = ids.stream().filter(id -> topics.isExcluded(id, batch)).count();
    long rejectedCount =
        plan.getRangesList().stream()
            .flatMap(range -> range.getQuarantinedRecordsList().stream())
            .filter(record -> record.getReason().equals(CorrectionIds.NOT_ADMITTED_REASON))
            .mapToLong(record -> 1L + record.getFollowingRecordCount())
            .sum();
    if (rejectedCount != expectedCount) {
      throw createViolation(
          "batch=%d rejects %d offsets, expected %d"
              .formatted(batch, rejectedCount, expectedCount));
    }
  }

  @Override
  public void checkFinalState(long visibleBatch) {
    KafkaTopicHistory topics = history.getKafkaTopics();
    for (SentRecord record : history.getRecords().getOriginals()) {
      if (record.isPlanned()
          && !topics.isExcluded(record.getId(), record.getBatch())
          && topics.isExcluded(record.getId(), Long.MAX_VALUE)) {
        throw createViolation("the final entry excludes a billed record: " + record);
      }
    }
  }
}
