package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.cli.records.BilledIds;
import io.tallystream.cli.records.RecordReverser;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.ClosedIds;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The ids under which the rows of some files are billed, or could be later: their own, and those of
 * the corrections of their rejects, which may be rejected and corrected in turn.
 */
class FileIds implements RecordReverser.Selection {
  private final SourceStore registry;
  private final IdStore acceptedIds;
  private final RecordIdSet ownIds;
  private final RecordIdSet assignedIds;
  private final FileRejects rejects;
  private final RecordIdSet closedIds = new RecordIdSet();

  /**
   * {@code assignedIds} are those of {@code ownIds} that the registry has assigned. Any other one
   * may be that of a site's future record, so it is never closed. {@code rejects} covers those.
   */
  FileIds(
      SourceStore registry,
      IdStore acceptedIds,
      RecordIdSet ownIds,
      RecordIdSet assignedIds,
      FileRejects rejects) {
    this.registry = registry;
    this.acceptedIds = acceptedIds;
    this.ownIds = ownIds;
    this.assignedIds = assignedIds;
    this.rejects = rejects;
  }

  @Override
  public RecordIdSet listIds() {
    RecordIdSet ids = new RecordIdSet();
    ids.addAll(ownIds);
    Queue<RecordIdSet> pendingSets =
        new ArrayDeque<>(List.of(ownIds.subtractIds(rejects.listUnmatchedIds())));
    while (!pendingSets.isEmpty()) {
      RecordIdSet next = pendingSets.remove();
      ids.addAll(next);
      CorrectionIds.listPossibleIds(next).stream()
          .filter(corrections -> acceptedIds.countIds(corrections) > 0)
          .forEach(pendingSets::add);
      RecordIdSet conflictCorrections = rejects.listConflictCorrections(next).subtractIds(ids);
      if (!conflictCorrections.isEmpty()) {
        pendingSets.add(conflictCorrections);
      }
    }
    return ids;
  }

  @Override
  public boolean closeIds(BilledIds found) {
    RecordIdSet openIds = listOpenIds(found);
    if (openIds.isEmpty() || !registry.hasLevel5()) {
      return false;
    }
    storeClosedIds(registry, openIds);
    closedIds.addAll(openIds);
    return true;
  }

  /**
   * Adds the ids of {@code entry}, including those of the rows that a concurrent sender may append.
   */
  static void addAssignedIds(FileEntry entry, RecordIdSet ids) {
    ids.addIds(
        new StreamKey(entry.getSiteId(), entry.getStreamId()),
        0,
        CorrectionIds.CONSECUTIVE_SEQUENCE_COUNT);
  }

  static void storeClosedIds(SourceStore registry, RecordIdSet ids) {
    // An update fails only if its entry is already present.
    ClosedIds.encodeEntries(ids)
        .forEach(
            (key, value) -> {
              if (registry.readValue(key).isEmpty()) {
                registry.compareAndSet(key, ByteString.EMPTY, value);
              }
            });
  }

  /** Adds to {@code update} the entries that the first {@link #closeIds} would store. */
  void addClosure(BilledIds found, SourceUpdate.Builder update) {
    Map<String, ByteString> valuesByKey = ClosedIds.encodeEntries(listOpenIds(found));
    for (Map.Entry<String, ByteString> entry : valuesByKey.entrySet()) {
      // The remaining entries follow in updates of their own.
      if (update.build().getSerializedSize() < SourceCommands.MAX_UPDATE_BYTES / 2) {
        update.addChanges(
            SourceCommands.createChange(
                entry.getKey(), registry.readValue(entry.getKey()), entry.getValue()));
      }
    }
  }

  /** Returns how many accepted ids may be billed in the batches that {@code found} lacks. */
  long countUnknownIds(BilledIds found) {
    return found.getMissingBatches().isEmpty()
        ? 0
        : acceptedIds.countIds(found.selectUnknownIds(listIds()));
  }

  /** Returns the runs of {@code ids} that contain one of {@code memberIds}. */
  static RecordIdSet selectRuns(RecordIdSet ids, RecordIdSet memberIds) {
    RecordIdSet runs = new RecordIdSet();
    ids.listRanges().stream()
        .filter(
            range ->
                !memberIds
                    .listOffsets(
                        range.stream().siteId(),
                        range.stream().streamId(),
                        range.firstSequence(),
                        range.count())
                    .isEmpty())
        .forEach(runs::addIds);
    return runs;
  }

  /**
   * A billed id has no correction, so closing the corrections of a whole run changes nothing for
   * it, and keeps the set small.
   */
  private RecordIdSet listOpenIds(BilledIds found) {
    RecordIdSet archivedIds = found.getAcceptedIds();
    RecordIdSet correctableIds =
        selectRuns(archivedIds.subtractIds(rejects.getStatedIds()), found.listUnbilledIds());
    correctableIds.addAll(rejects.listCorrectableRuns(archivedIds, found.listUnbilledIds()));
    RecordIdSet openIds = new RecordIdSet();
    if (!assignedIds.subtractIds(archivedIds).isEmpty()) {
      openIds.addAll(assignedIds);
    }
    CorrectionIds.listPossibleIds(correctableIds).forEach(openIds::addAll);
    return openIds.subtractIds(closedIds);
  }
}
