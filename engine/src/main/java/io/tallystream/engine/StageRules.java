package io.tallystream.engine;

import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Transform;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The conditions under which workers can run a job with several keyed stages. */
final class StageRules {
  private StageRules() {}

  /**
   * Returns {@code job}, or throws {@link IllegalArgumentException} with the condition that it
   * violates.
   */
  static Pipeline checkStages(Pipeline job, int partitionCount) {
    List<Pipeline> stages = job.listStages();
    if (partitionCount < stages.size()) {
      throw new IllegalArgumentException(
          "partitionCount=%d must be at least %d".formatted(partitionCount, stages.size()));
    }
    Set<String> tableNames = new HashSet<>();
    for (int index = 0; stages.size() > 1 && index < stages.size(); index++) {
      Pipeline stage = stages.get(index);
      checkCondition(
          stage.window().isEmpty() && !hasStep(stage, Transform.FlatMap.class),
          index,
          "cannot use a window or flatMap");
      checkCondition(
          stage.nextStage().isEmpty()
              || stage.aggregates().stream().anyMatch(Aggregate.UserDefined.class::isInstance),
          index,
          "needs a keyed function that calls forwardRow");
      for (LookupTable table : stage.getJoinedTables()) {
        checkCondition(
            tableNames.add(table.name()),
            index,
            "cannot join table=" + table.name() + " again; forward its fields instead");
      }
      if (index > 0) {
        checkLaterStage(stage, index);
      }
    }
    return job;
  }

  private static void checkLaterStage(Pipeline stage, int index) {
    checkCondition(
        !hasStep(stage, Transform.MapRow.class) && !hasStep(stage, Transform.WithRecordId.class),
        index,
        "cannot use map or withRecordId; forward those fields instead");
    // Expiry waits for refused sites, and a forwarded row has no site.
    checkCondition(
        stage.timeToLive().isEmpty() && stage.fieldExpiry().isEmpty(),
        index,
        "cannot use expiry; evict its keys with closeBy");
    checkCondition(
        stage
            .source()
            .getInputSchema()
            .fields()
            .containsAll(stage.keyFields().subList(0, stage.partitionFieldCount())),
        index,
        "must be partitioned by forwarded fields, not by computed ones");
  }

  private static boolean hasStep(Pipeline stage, Class<? extends Transform> type) {
    return stage.source().getTransforms().stream().anyMatch(type::isInstance);
  }

  private static void checkCondition(boolean holds, int stageIndex, String requirement) {
    if (!holds) {
      throw new IllegalArgumentException(
          "stage %d of a job with several stages %s".formatted(stageIndex + 1, requirement));
    }
  }
}
