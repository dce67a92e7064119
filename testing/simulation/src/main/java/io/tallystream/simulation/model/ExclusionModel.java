package io.tallystream.simulation.model;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.AcceptedRecords;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.Outcome;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.simulation.model.BlockContents.StoredCopy;
import io.tallystream.simulation.workload.RecordHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Derives the outcome of every stored copy of a record from the order and the content of the
 * blocks: the first copy of an id is accepted, and a later one is a duplicate only if it is equal.
 * A plan may choose when a later copy gets its outcome, but not which.
 */
public final class ExclusionModel {
  private final RecordHistory records;
  private final BlockContents blocks;
  private final LongSupplier clock;
  private final Consumer<UnverifiedDuplicate> unverifiedCheck;
  private final Map<SentRecord.Id, StoredCopy> acceptedCopies = new HashMap<>();
  private final Map<StoredCopy, Long> exclusionMillisByCopy = new HashMap<>();

  /** One element for each excluded copy that has no outcome yet. */
  private final Map<SentRecord.Id, List<SentRecord>> pendingById = new LinkedHashMap<>();

  /** The copies that were taken as duplicates. A manifest names only their ids. */
  private final List<SentRecord> assumedDuplicates = new ArrayList<>();

  private final ExcludedCopies excludedCopies = new ExcludedCopies(this::isDuplicate);

  ExclusionModel(
      RecordHistory records,
      BlockContents blocks,
      LongSupplier clock,
      Consumer<UnverifiedDuplicate> unverifiedCheck) {
    this.records = records;
    this.blocks = blocks;
    this.clock = clock;
    this.unverifiedCheck = unverifiedCheck;
  }

  public List<SentRecord> listPending() {
    return pendingById.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Checks the plan's outcomes, adds its rejects to {@code output}, and returns what it accepts.
   */
  List<SentRecord> applyPlan(BatchPlan plan, ExpectedOutput output) {
    long batch = plan.getManifest().getHeader().getBatch();
    applyOutcomes(plan, output);
    List<SentRecord> accepted = new ArrayList<>();
    for (PlanRange range : plan.getRangesList()) {
      if (range.getRejectsOnly()) {
        continue;
      }
      for (StoredCopy copy : blocks.listCopies(range.getBlocks())) {
        SentRecord record = copy.record();
        if (getOriginal(record).isPlanned()) {
          excludedCopies.addExclusion(copy, batch);
          exclusionMillisByCopy.put(copy, clock.getAsLong());
          pendingById.computeIfAbsent(record.getId(), id -> new ArrayList<>()).add(record);
        } else {
          records.setOriginal(record);
          acceptedCopies.put(record.getId(), copy);
          record.setBatch(batch);
          accepted.add(record);
        }
      }
    }
    List<SentRecord.Id> manifestIds = listIds(plan.getManifest().getAcceptedRuns());
    check(
        manifestIds.equals(accepted.stream().map(SentRecord::getId).toList()),
        () -> "batch=%d accepts %s, expected %s".formatted(batch, manifestIds, accepted));
    return accepted;
  }

  private void applyOutcomes(BatchPlan plan, ExpectedOutput output) {
    Manifest manifest = plan.getManifest();
    long batch = manifest.getHeader().getBatch();
    List<SentRecord.Id> duplicateIds = listIds(manifest.getExcludedRuns());
    check(
        duplicateIds.size() == manifest.getDuplicateCount(),
        () -> "wrong duplicate_count in batch=" + batch);
    List<SentRecord> conflicts = new ArrayList<>();
    int unverifiedCount = 0;
    for (PlanRange range : plan.getRangesList()) {
      if (!range.getRejectsOnly()) {
        continue;
      }
      List<StoredCopy> stored = blocks.listCopies(range.getBlocks());
      for (Exclusion exclusion : range.getExclusionsList()) {
        int start = exclusion.getFirstRecordIndex();
        boolean conflict = exclusion.getOutcome() == Outcome.SEQUENCE_CONFLICT;
        for (StoredCopy rejected : stored.subList(start, start + exclusion.getRecordCount())) {
          SentRecord record = rejected.record();
          check(
              duplicateIds.remove(record.getId())
                  && (conflict ? !isDuplicate(record) : !isEmpty(record)),
              () ->
                  "batch=%d wrongly rejects %s as %s"
                      .formatted(batch, record, exclusion.getOutcome().name()));
          excludedCopies.addReject(rejected, batch);
          correctAssumedDuplicate(record, batch);
          removePending(record.getId(), copy -> copy == record, batch);
          output.addReject(record, conflict ? "sequence_conflict" : "unverified_duplicate");
          if (conflict) {
            conflicts.add(record);
          } else {
            unverifiedCount++;
            checkUnverified(rejected, batch);
          }
        }
      }
    }
    duplicateIds.forEach(id -> excludedCopies.addDuplicate(id, batch));
    duplicateIds.forEach(id -> assumedDuplicates.add(removePending(id, this::isDuplicate, batch)));
    check(
        manifest.getConflictCount() == conflicts.size()
            && manifest.getUnverifiedCount() == unverifiedCount,
        () -> "wrong conflict_count or unverified_count in batch=" + batch);
    checkConflictOriginals(manifest, conflicts);
  }

  private void checkUnverified(StoredCopy rejected, long batch) {
    SentRecord.Id id = rejected.record().getId();
    StoredCopy original = Objects.requireNonNull(acceptedCopies.get(id));
    long exclusionMillis = Objects.requireNonNull(exclusionMillisByCopy.get(rejected));
    unverifiedCheck.accept(
        new UnverifiedDuplicate(
            id, batch, exclusionMillis, original.segment(), original.blockIndex()));
  }

  private void checkConflictOriginals(Manifest manifest, List<SentRecord> conflicts) {
    List<List<Object>> expected =
        conflicts.stream()
            .map(this::getOriginal)
            .filter(original -> original.getPlaceholder() == null)
            .map(original -> List.<Object>of(original.getId(), original.getUsage()))
            .toList();
    List<List<Object>> actual = new ArrayList<>();
    for (AcceptedRecords originals : manifest.getConflictOriginalsList()) {
      Columns rows = new Columns(UsageRecord.SCHEMA, 0);
      RowCodec.appendRows(originals.getRows(), rows);
      for (int row = 0; row < rows.getRowCount(); row++) {
        SentRecord.Id id =
            new SentRecord.Id(
                originals.getSiteId(), originals.getStreamId(), originals.getFirstSequence() + row);
        actual.add(List.of(id, SentRecord.Usage.readRow(rows, row)));
      }
    }
    Optional<String> difference = Rows.findDifference(actual, expected);
    check(difference.isEmpty(), () -> "conflict_originals has " + difference.orElseThrow());
  }

  /** If {@code rejected} was taken as a duplicate, that outcome was another pending copy's. */
  private void correctAssumedDuplicate(SentRecord rejected, long batch) {
    List<SentRecord> copies = pendingById.get(rejected.getId());
    if (copies != null && !copies.contains(rejected) && assumedDuplicates.remove(rejected)) {
      assumedDuplicates.add(removePending(rejected.getId(), this::isDuplicate, batch));
      pendingById.computeIfAbsent(rejected.getId(), id -> new ArrayList<>()).add(rejected);
    }
  }

  private SentRecord removePending(SentRecord.Id id, Predicate<SentRecord> isDecided, long batch) {
    List<SentRecord> copies = pendingById.getOrDefault(id, List.of());
    // An empty placeholder is a duplicate whatever the original, so it is the safer guess.
    Optional<SentRecord> decided =
        copies.stream().filter(isDecided).max(Comparator.comparing(ExclusionModel::isEmpty));
    check(
        decided.isPresent(),
        () ->
            "batch=%d gives %s an outcome that none of its pending copies %s has; the original is %s"
                .formatted(batch, id, copies, records.findOriginal(id)));
    SentRecord record = decided.orElseThrow();
    copies.remove(record);
    if (copies.isEmpty()) {
      pendingById.remove(id);
    }
    if (!record.isPlanned()) {
      record.setBatch(batch);
    }
    return record;
  }

  private boolean isDuplicate(SentRecord copy) {
    SentRecord original = getOriginal(copy);
    return copy == original || isEmpty(copy) || (isSourceError(copy) && isSourceError(original));
  }

  private static boolean isEmpty(SentRecord record) {
    Placeholder placeholder = record.getPlaceholder();
    return placeholder != null && placeholder.reason().isEmpty();
  }

  private static boolean isSourceError(SentRecord record) {
    return record.getPlaceholder() != null && !isEmpty(record);
  }

  private SentRecord getOriginal(SentRecord record) {
    return Objects.requireNonNull(records.findOriginal(record.getId()));
  }

  private static List<SentRecord.Id> listIds(ByteString encodedRuns) {
    List<SentRecord.Id> ids = new ArrayList<>();
    BatchHistory.visitIds(encodedRuns, (id, maxEventTime) -> ids.add(id));
    return ids;
  }

  private static void check(boolean condition, Supplier<String> detail) {
    if (!condition) {
      throw new AssertionError("ExclusionModel: " + detail.get());
    }
  }
}
