package io.tallystream.simulation.workload;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.leader.sources.SourceController;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.FileVersion;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.runtime.Checksums;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Sends competing versions of a few growing files through the source registry, with the steps of
 * {@code tally send --assign-ids}. A send may stop after its registration.
 */
public final class FileSenders {
  /** Each identifies one file, whose stream id is 0. */
  public static final List<Long> SITE_IDS =
      LongStream.range(0, 3).map(index -> (7L << 40) + index).boxed().toList();

  private static final int MAX_ROW_COUNT = 200;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final RecordHistory history;
  private final HttpSender httpSender;
  private final BooleanSupplier isProducing;
  private final Map<Long, List<SentRecord.Usage>> latestRowsBySite = new HashMap<>();
  private final Map<FileVersion, List<SentRecord.Usage>> rowsByVersion = new HashMap<>();
  private long requestCount;

  FileSenders(
      SimulatedCluster cluster,
      SimulatedHost host,
      RecordHistory history,
      BooleanSupplier isProducing) {
    this.cluster = cluster;
    this.history = history;
    this.isProducing = isProducing;
    simulator = cluster.getSimulator();
    random = simulator.getRandom();
    httpSender = new HttpSender(cluster, host, history);
  }

  public static FileVersion hashRows(List<SentRecord.Usage> rows) {
    byte[] text = rows.toString().getBytes(StandardCharsets.UTF_8);
    return FileVersion.newBuilder()
        .setRowCount(rows.size())
        .setSha256(ByteString.copyFrom(Checksums.computeSha256(ByteSlice.wrap(text))))
        .build();
  }

  void scheduleNextSend() {
    simulator.schedule(
        simulator.drawLogUniform(10, 1_000),
        () -> {
          long siteId = SITE_IDS.get(random.nextInt(SITE_IDS.size()));
          List<SentRecord.Usage> rows = drawVersion(siteId);
          SourceQuery query =
              SourceQuery.newBuilder().addKeys(FileKeys.formatEntryKey(siteId)).build();
          callLeaders(
              sources ->
                  sources.readPage(
                      query, page -> page.ifPresent(answer -> registerRows(siteId, rows, answer))));
          scheduleNextSend();
        });
  }

  /**
   * Returns the file's latest version, usually with appended rows, and sometimes an inserted one.
   */
  private List<SentRecord.Usage> drawVersion(long siteId) {
    List<SentRecord.Usage> rows =
        new ArrayList<>(latestRowsBySite.getOrDefault(siteId, List.of(drawRow())));
    for (int count = random.nextInt(3); count > 0 && rows.size() < MAX_ROW_COUNT; count--) {
      rows.add(simulator.drawChance(0.1) ? random.nextInt(rows.size()) : rows.size(), drawRow());
    }
    return rows;
  }

  private SentRecord.Usage drawRow() {
    long eventTime = SimulatedHost.START_WALL_CLOCK_MILLIS + simulator.getNowMillis();
    return new SentRecord.Usage(
        Workload.getSubscriberId(0), eventTime, 0, random.nextInt(1 << 30), 1);
  }

  private void registerRows(long siteId, List<SentRecord.Usage> rows, SourcePage page) {
    ByteString value =
        page.getEntriesCount() == 0 ? ByteString.EMPTY : page.getEntries(0).getValue();
    FileEntry entry = FileKeys.parseEntry(value);
    int registeredCount = Math.toIntExact(FileKeys.getRowCount(entry));
    rowsByVersion.put(hashRows(rows), rows);
    // Later versions continue the registered one, also if its sender got no response.
    entry
        .getVersionsList()
        .forEach(
            version ->
                latestRowsBySite.put(siteId, Objects.requireNonNull(rowsByVersion.get(version))));
    if (registeredCount > rows.size()
        || (registeredCount > 0
            && !entry.getVersions(0).equals(hashRows(rows.subList(0, registeredCount))))) {
      simulator.countOccurrence("file_refused");
      return;
    }
    if (registeredCount == rows.size()) {
      simulator.countOccurrence("file_resent");
      sendRows(siteId, rows);
      return;
    }
    FileEntry next = FileEntry.newBuilder().setSiteId(siteId).addVersions(hashRows(rows)).build();
    SourceUpdate update =
        SourceUpdate.newBuilder()
            .addChanges(
                SourceCommands.createChange(
                    FileKeys.formatEntryKey(siteId), value, next.toByteString()))
            .build();
    String requestId = "file-" + ++requestCount;
    callLeaders(
        sources ->
            sources.submitUpdate(
                SourceCommands.createCommand(requestId, update),
                outcome -> outcome.ifPresent(applied -> handleOutcome(siteId, rows, applied))));
  }

  private void handleOutcome(long siteId, List<SentRecord.Usage> rows, boolean applied) {
    simulator.countOccurrence(applied ? "file_registered" : "file_update_conflict");
    if (applied) {
      sendRows(siteId, rows);
    }
  }

  private void sendRows(long siteId, List<SentRecord.Usage> rows) {
    simulator.schedule(
        0,
        () -> {
          if (isProducing.getAsBoolean() && simulator.drawChance(0.8)) {
            List<SentRecord> records = new ArrayList<>();
            for (SentRecord.Usage row : rows) {
              records.add(
                  history.addRecord(new SentRecord.Id(siteId, 0, records.size()), row, null));
            }
            // The last row stands for the resends, which would otherwise dominate the run.
            records.subList(0, records.size() - 1).removeIf(SentRecord::isSent);
            records.forEach(SentRecord::markSent);
            httpSender.postRecords(records);
          }
        });
  }

  /**
   * Runs {@code request} after a delay on each coordinator that acts as a leader, deposed or not.
   */
  private void callLeaders(Consumer<SourceController> request) {
    simulator.schedule(
        simulator.drawLogUniform(1, 300),
        () -> {
          for (SimulatedNode node : cluster.listNodes(Role.COORDINATOR)) {
            if (isProducing.getAsBoolean() && node.findCoordinator() != null) {
              node.runOnCoordinator(coordinator -> coordinator.findSources().ifPresent(request));
            }
          }
        });
  }
}
