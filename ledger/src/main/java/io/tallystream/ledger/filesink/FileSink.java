package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.SinkState;
import io.tallystream.api.sink.StaleTokenException;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.ledger.store.Resources;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.HistoryEntry;
import io.tallystream.protocol.proto.SinkChange;
import io.tallystream.protocol.proto.StoredCommit;
import io.tallystream.protocol.proto.StoredCommitList;
import io.tallystream.protocol.proto.StoredPartition;
import io.tallystream.protocol.proto.StoredSnapshot;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The built-in sink. It keeps no key in memory: a commit is appended to a log, and a read merges a
 * partition's snapshot with the deltas up to its batch. See journal/ledger-storage.md.
 *
 * <p>If it finds damage in anything that it cannot do without, it throws, and is empty when opened
 * again.
 */
public final class FileSink implements Sink {
  /** Starts the file names of the shard whose index is that of its node. */
  public static final String DEFAULT_PREFIX = "sink";

  /** When a partition's deltas are merged into its snapshot, and how the file names start. */
  public record Options(long compactionRatioPercent, long compactionMinBytes, String filePrefix) {
    public Options(long compactionRatioPercent, long compactionMinBytes) {
      this(compactionRatioPercent, compactionMinBytes, DEFAULT_PREFIX);
    }
  }

  private interface HistoryReader<T> {
    T readEntry(HistoryEntry entry) throws IOException;
  }

  private final SinkSpec spec;
  private final Resources resources;
  private final SinkFiles files;
  private final SinkIndex index;
  private final DataLog commitLog;
  private final Compactor compactor;
  private volatile long archivedBatch;

  private FileSink(SinkSpec spec, StoreContext context, Options options, Resources resources)
      throws IOException {
    this.spec = spec;
    this.resources = resources;
    files = new SinkFiles(spec, context, options.filePrefix(), resources);
    index = files.index;
    commitLog = files.commitLog;
    compactor = new Compactor(spec, context, options, files);
  }

  public static FileSink openSink(SinkSpec spec, StoreContext context, Options options)
      throws IOException {
    return Resources.openWith(resources -> new FileSink(spec, context, options, resources));
  }

  @Override
  public SinkState loadState() {
    List<PartitionHead> heads = new ArrayList<>();
    List<CommitSummary> unpublished = new ArrayList<>();
    synchronized (index) {
      for (PartitionIndex partition : index.listPartitions()) {
        if (partition.isSeeded()) {
          StoredSnapshot snapshot = partition.getSnapshot();
          long batch = index.isReseeding() ? snapshot.getBatch() : index.getPublishedBatch();
          heads.add(new PartitionHead(snapshot.getPartition(), batch, partition.getOutputHash()));
        }
        partition.unpublished.forEach(commit -> unpublished.add(toSummary(commit)));
      }
      return new SinkState(
          index.getToken(),
          index.getPublishedBatch(),
          index.getPlanHash(),
          index.isReseeding(),
          heads,
          unpublished);
    }
  }

  @Override
  public void raiseEpoch(long epoch) throws IOException {
    synchronized (files) {
      checkToken(
          new WriteToken(Math.min(epoch, index.getToken().epoch()), index.getToken().generation()));
      files.writeChange(SinkChange.newBuilder().setRaisedEpoch(epoch));
    }
  }

  @Override
  public void commitPartitions(WriteToken token, List<Commit> commits) throws IOException {
    synchronized (files) {
      checkToken(token);
      StoredCommitList.Builder stored = StoredCommitList.newBuilder();
      for (Commit commit : commits) {
        PartitionHead head = commit.summary().head();
        StoredCommit.Builder entry =
            StoredCommit.newBuilder()
                .setPartition(head.partition())
                .setBatch(head.batch())
                .setOutputHash(head.outputHash())
                .setDetails(ByteStrings.wrapSlice(commit.summary().details()))
                .setFirstFileId(commitLog.getActiveFileId())
                .setRows(commitLog.appendRows(commit.rows()));
        // An absent reference reads as an empty one, and is cheaper to encode.
        if (commit.finalRows().rowCount() > 0) {
          entry.setFinalRows(commitLog.appendRows(commit.finalRows()));
        }
        if (commit.rejects().rowCount() > 0) {
          entry.setRejects(commitLog.appendRows(commit.rejects()));
        }
        stored.addCommits(entry);
      }
      commitLog.sync();
      files.writeChange(SinkChange.newBuilder().setCommitted(stored));
    }
  }

  @Override
  public void publishBatch(WriteToken token, long batch, long planHash, SinkManifest manifest)
      throws IOException {
    synchronized (files) {
      checkToken(token);
      SinkChange.Published.Builder published =
          SinkChange.Published.newBuilder().setBatch(batch).setPlanHash(planHash);
      if (!index.isReseeding()) {
        published.setEntry(writeHistoryEntry(manifest.encoded()));
      }
      files.writeChange(SinkChange.newBuilder().setPublished(published));
    }
  }

  @Override
  public void discardCommits(WriteToken token, boolean reseed) throws IOException {
    synchronized (files) {
      checkToken(token);
      files.writeChange(SinkChange.newBuilder().setDiscarded(reseed));
    }
  }

  @Override
  public void seedPartition(WriteToken token, PartitionHead head, List<PackedRows> chunks)
      throws IOException {
    synchronized (files) {
      checkToken(token);
      StoredSnapshot snapshot = files.writeSnapshot(head.partition(), head.batch(), chunks);
      files.writeChange(
          SinkChange.newBuilder()
              .setSeeded(
                  StoredPartition.newBuilder()
                      .setSnapshot(snapshot)
                      .setOutputHash(head.outputHash())));
    }
  }

  @Override
  public void restoreFinalRows(
      WriteToken token, SortedMap<Integer, List<PackedRows>> rowsByPartition) throws IOException {
    synchronized (files) {
      checkToken(token);
      for (Map.Entry<Integer, List<PackedRows>> entry : rowsByPartition.entrySet()) {
        files.writeChange(
            SinkChange.newBuilder()
                .setRestored(files.writeSnapshot(entry.getKey(), 0, entry.getValue())));
      }
    }
  }

  @Override
  public Optional<PublishedBatch> readBatch(long batch) throws IOException {
    return readHistory(
        batch,
        entry ->
            new PublishedBatch(
                commitLog.readBytes(entry.getManifest()),
                readCommits(entry).stream().map(FileSink::toSummary).toList()));
  }

  @Override
  public Optional<List<PackedRows>> readOutput(long batch, List<Integer> partitions, Output output)
      throws IOException {
    return readHistory(
        batch,
        entry -> {
          List<StoredCommit> commits = readCommits(entry);
          List<PackedRows> rows = new ArrayList<>();
          for (int partition : partitions) {
            StoredCommit commit = commits.get(spec.getLocalIndex(partition));
            rows.add(
                commitLog.readRows(
                    switch (output) {
                      case ROWS -> commit.getRows();
                      case FINAL_ROWS -> commit.getFinalRows();
                      case REJECTS -> commit.getRejects();
                    }));
          }
          return rows;
        });
  }

  @Override
  public Optional<List<PackedRows>> readTotals(long batch, int partition, KeyFilter filter)
      throws IOException {
    PartitionIndex.Version version = findVersion(batch, partition);
    while (version != null) {
      try {
        return Optional.of(files.mergeVersion(version, filter));
      } catch (CorruptDataException failure) {
        // A compaction may have replaced the version and deleted its files during the read.
        PartitionIndex.Version current = findVersion(batch, partition);
        if (version.equals(current)) {
          throw files.eraseIndex(failure);
        }
        version = current;
      }
    }
    return Optional.empty();
  }

  @Override
  public boolean compactStorage(Retention retention) throws IOException {
    archivedBatch = retention.archivedBatch();
    try {
      return compactor.runStep(retention);
    } catch (CorruptDataException failure) {
      throw files.eraseIndex(failure);
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void checkToken(WriteToken token) throws StaleTokenException {
    if (!token.equals(index.getToken())) {
      throw new StaleTokenException(token, index.getToken());
    }
  }

  private HistoryEntry writeHistoryEntry(ByteSlice manifest) throws IOException {
    StoredCommitList.Builder commits = StoredCommitList.newBuilder();
    long firstFileId = Long.MAX_VALUE;
    long rowBytes = 0;
    for (PartitionIndex partition : index.listPartitions()) {
      StoredCommit commit = partition.unpublished.getFirst();
      commits.addCommits(commit);
      firstFileId = Math.min(firstFileId, commit.getFirstFileId());
      rowBytes +=
          PartitionIndex.sumLengths(
              List.of(commit.getRows(), commit.getFinalRows(), commit.getRejects()));
    }
    HistoryEntry.Builder entry =
        HistoryEntry.newBuilder()
            .setFirstFileId(firstFileId)
            .setManifest(commitLog.appendBytes(manifest))
            .setCommits(commitLog.appendBytes(ByteSlice.wrap(commits.build().toByteArray())));
    commitLog.sync();
    return entry
        .setByteCount(rowBytes + manifest.length() + entry.getCommits().getLength())
        .build();
  }

  private <T> Optional<T> readHistory(long batch, HistoryReader<T> reader) throws IOException {
    HistoryEntry entry = findHistoryEntry(batch);
    try {
      return entry == null ? Optional.empty() : Optional.of(reader.readEntry(entry));
    } catch (CorruptDataException failure) {
      // Only the audit trail depends on the history, and only until it has archived the batch.
      if (batch > archivedBatch && Objects.equals(entry, findHistoryEntry(batch))) {
        throw files.eraseIndex(failure);
      }
      return Optional.empty();
    }
  }

  private @Nullable HistoryEntry findHistoryEntry(long batch) {
    synchronized (index) {
      return index.history.get(batch);
    }
  }

  private PartitionIndex.@Nullable Version findVersion(long batch, int partition) {
    synchronized (index) {
      PartitionIndex partitionIndex = index.getPartition(partition);
      boolean readable =
          !index.isReseeding()
              && batch <= index.getPublishedBatch()
              && batch >= partitionIndex.getSnapshot().getBatch();
      return readable ? partitionIndex.getVersion(batch) : null;
    }
  }

  private List<StoredCommit> readCommits(HistoryEntry entry) throws IOException {
    return ByteStrings.parseMessage(
            StoredCommitList.parser(), commitLog.readBytes(entry.getCommits()))
        .getCommitsList();
  }

  private static CommitSummary toSummary(StoredCommit commit) {
    return new CommitSummary(
        new PartitionHead(commit.getPartition(), commit.getBatch(), commit.getOutputHash()),
        ByteStrings.toSlice(commit.getDetails()));
  }
}
