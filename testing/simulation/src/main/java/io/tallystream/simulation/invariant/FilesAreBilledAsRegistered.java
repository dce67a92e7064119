package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.FileVersion;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.workload.FileSenders;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * No plan accepts a row of a file outside its published registry entry, all coordinators have the
 * same entries, and the billed rows have the hash of every version that was ever registered.
 */
final class FilesAreBilledAsRegistered implements Invariant {
  private static final SourceQuery ALL_ENTRIES =
      SourceQuery.newBuilder().setPrefix(FileKeys.ENTRY_PREFIX).build();

  private final SimulatedCluster cluster;
  private final BatchHistory history;
  private final LongSupplier publishedBatch;
  private final Map<Long, List<SourceEntry>> entriesByPlannedBatch = new HashMap<>();
  private final Map<String, Long> checkedBatchByCoordinator = new HashMap<>();

  /** The versions of each file, by the batches that registered them. */
  private final Map<Long, NavigableMap<Long, FileVersion>> versionsBySite = new TreeMap<>();

  FilesAreBilledAsRegistered(
      SimulatedCluster cluster, BatchHistory history, LongSupplier publishedBatch) {
    this.cluster = cluster;
    this.history = history;
    this.publishedBatch = publishedBatch;
  }

  @Override
  public void checkSentMessage(Message message) {
    Coordinator coordinator = cluster.getNode(message.sender()).findCoordinator();
    if (coordinator == null) {
      return;
    }
    Long plannedBatch = coordinator.getMetadata().getPlannedBatch();
    if (plannedBatch.equals(checkedBatchByCoordinator.put(message.sender(), plannedBatch))) {
      return;
    }
    List<SourceEntry> entries =
        coordinator.getMetadata().getSourceRegistry().readPage(ALL_ENTRIES).getEntriesList();
    List<SourceEntry> expected = entriesByPlannedBatch.putIfAbsent(plannedBatch, entries);
    if (expected != null && !entries.equals(expected)) {
      throw createViolation(
          "%s has the entries %s at plannedBatch=%d, expected %s"
              .formatted(message.sender(), entries, plannedBatch, expected));
    }
    for (SourceEntry entry : entries) {
      FileEntry file = FileKeys.parseEntry(entry.getValue());
      getVersions(file.getSiteId()).put(entry.getBatch(), file.getVersions(0));
    }
  }

  @Override
  public void checkNewPlan(BatchPlan plan) {
    BatchHistory.visitIds(
        plan.getManifest().getAcceptedRuns(),
        (id, maxEventTime) -> {
          if (FileSenders.SITE_IDS.contains(id.siteId())
              && id.sequence() >= getPublishedRowCount(id.siteId())) {
            throw createViolation(
                "batch=%d accepts %s, but its published entry has rowCount=%d"
                    .formatted(
                        plan.getManifest().getHeader().getBatch(),
                        id,
                        getPublishedRowCount(id.siteId())));
          }
        });
  }

  @Override
  public void checkFinalState(long visibleBatch) {
    for (SentRecord conflict : history.getRecords().getConflicts()) {
      if (FileSenders.SITE_IDS.contains(conflict.getId().siteId())) {
        throw createViolation("two different rows were sent as " + conflict.getId());
      }
    }
    for (long siteId : FileSenders.SITE_IDS) {
      List<SentRecord.Usage> rows = listBilledRows(siteId);
      for (FileVersion version : getVersions(siteId).values()) {
        int rowCount = Math.toIntExact(version.getRowCount());
        if (rowCount <= rows.size()
            && !FileSenders.hashRows(rows.subList(0, rowCount)).equals(version)) {
          throw createViolation(
              "the first %d billed rows of siteId=%d differ from the registered ones"
                  .formatted(rowCount, siteId));
        }
      }
    }
  }

  private List<SentRecord.Usage> listBilledRows(long siteId) {
    return LongStream.iterate(0, sequence -> sequence + 1)
        .mapToObj(
            sequence -> history.getRecords().findOriginal(new SentRecord.Id(siteId, 0, sequence)))
        .takeWhile(record -> record != null && record.isPlanned())
        .map(record -> Objects.requireNonNull(record).getUsage())
        .toList();
  }

  private long getPublishedRowCount(long siteId) {
    Map.Entry<Long, FileVersion> version =
        getVersions(siteId).floorEntry(publishedBatch.getAsLong());
    return version == null ? 0 : version.getValue().getRowCount();
  }

  private NavigableMap<Long, FileVersion> getVersions(long siteId) {
    return versionsBySite.computeIfAbsent(siteId, key -> new TreeMap<>());
  }
}
