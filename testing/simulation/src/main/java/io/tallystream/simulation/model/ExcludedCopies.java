package io.tallystream.simulation.model;

import io.tallystream.simulation.model.BlockContents.StoredCopy;
import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Checks that no stored copy gets two outcomes. A duplicate outcome names only an id, so each needs
 * a copy of its own that was excluded in an earlier batch and is never rejected.
 */
final class ExcludedCopies {
  private final Predicate<SentRecord> isDuplicate;

  /** The batch that excluded each copy that is not rejected, in ascending order. */
  private final Map<SentRecord.Id, Map<StoredCopy, Long>> exclusionBatchesById = new HashMap<>();

  private final Map<SentRecord.Id, List<Long>> duplicateBatchesById = new HashMap<>();

  ExcludedCopies(Predicate<SentRecord> isDuplicate) {
    this.isDuplicate = isDuplicate;
  }

  void addExclusion(StoredCopy copy, long batch) {
    getExclusionBatches(copy.record().getId()).put(copy, batch);
  }

  void addDuplicate(SentRecord.Id id, long batch) {
    duplicateBatchesById.computeIfAbsent(id, absent -> new ArrayList<>()).add(batch);
  }

  void addReject(StoredCopy copy, long batch) {
    SentRecord.Id id = copy.record().getId();
    if (getExclusionBatches(id).remove(copy) == null || !hasCopyPerDuplicate(id)) {
      throw new AssertionError(
          "ExclusionModel: batch=%d rejects %s, which already has an outcome"
              .formatted(batch, copy));
    }
  }

  private boolean hasCopyPerDuplicate(SentRecord.Id id) {
    List<Long> exclusionBatches =
        getExclusionBatches(id).entrySet().stream()
            .filter(entry -> isDuplicate.test(entry.getKey().record()))
            .map(Map.Entry::getValue)
            .toList();
    List<Long> duplicateBatches = duplicateBatchesById.getOrDefault(id, List.of());
    return duplicateBatches.size() <= exclusionBatches.size()
        && IntStream.range(0, duplicateBatches.size())
            .allMatch(index -> exclusionBatches.get(index) < duplicateBatches.get(index));
  }

  private Map<StoredCopy, Long> getExclusionBatches(SentRecord.Id id) {
    return exclusionBatchesById.computeIfAbsent(id, absent -> new LinkedHashMap<>());
  }
}
