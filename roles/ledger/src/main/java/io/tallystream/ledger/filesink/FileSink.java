package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PartitionHead;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.SinkState;
import io.tallystream.api.sink.StaleTokenException;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.ledger.store.KeyMinimum;
import io.tallystream.ledger.store.KeyRange;
import io.tallystream.ledger.store.Resources;
import io.tallystream.ledger.store.StateCommit;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.HistoryEntry;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.SinkChange;
import io.tallystream.protocol.proto.StatePosition;
import io.tallystream.protocol.proto.StoredCommit;
import io.tallystream.protocol.proto.StoredCommitList;
import io.tallystream.protocol.proto.StoredLayers;
import io.tallystream.protocol.proto.StoredPartition;
import io.tallystream.protocol.proto.StoredSnapshot;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The built-in sink. It keeps no key in memory: a commit is appended to a log, and a read applies a
 * partition's deltas up to its batch to a snapshot. See journal/ledger-storage.md and
 * journal/state-changelog.md.
 *
 * <p>If it finds damage in anything that it cannot do without, it throws, and is empty when opened
 * again.
 */
public final class FileSink implements StateSink {
  /** Starts the file names of the shard whose index is that of its node. */
  public static final String DEFAULT_PREFIX = "sink";

  /**
   * When a partition's deltas are merged into its snapshot, how the file names start, and the heap
   * for one merge of keyed rows.
   */
  public record Options(
      long compactionRatioPercent,
      long compactionMinBytes,
      String filePrefix,
      long maxMergeBytes,
      DecodeBudget decodeBudget) {
    /** For the only sink of a process. */
    public Options(
        long compactionRatioPercent,
        long compactionMinBytes,
        String filePrefix,
        long maxMergeBytes) {
      this(
          compactionRatioPercent,
          compactionMinBytes,
          filePrefix,
          maxMergeBytes,
          new DecodeBudget(maxMergeBytes));
    }

    public Options(long compactionRatioPercent, long compactionMinBytes) {
      this(compactionRatioPercent, compactionMinBytes, DEFAULT_PREFIX, Long.MAX_VALUE);
    }
  }

  private interface HistoryReader<T> {
    T readEntry(HistoryEntry entry) throws IOException;
  }

  private interface PartitionReader<T> {
    T readVersion(PartitionIndex.Version version) throws IOException;
  }

  /** Commits omit their rows from about the size at which they, not their count, cause merges. */
  private static final long MIN_COMPACTION_BYTES_PER_OMITTED_ROW = 4096;

  /** The heap for a node's cached states, relative to that for one merge. */
  private static final int LOOKUP_CACHE_RATIO = 2;

  private final SinkSpec spec;
  private final Resources resources;
  private final SinkFiles files;
  private final SinkIndex index;
  private final DataLog commitLog;
  private final Compactor compactor;
  private final SinkScrubber scrubber;
  private final IntFunction<VersionReader> readers;
  private final LookupCache lookups;
  private final OmittedRowReader omittedRows;
  private final int minOmittedRowCount;
  private final long maxMergeBytes;
  private volatile long replicatedAuditBatch;

  /** The published batch when changed rows were last read, or -1. */
  private volatile long followedBatch = -1;

  private FileSink(SinkSpec spec, StoreContext context, Options options, Resources resources)
      throws IOException {
    this.spec = spec;
    this.resources = resources;
    files = new SinkFiles(spec, context, options.filePrefix(), resources);
    index = files.index;
    commitLog = files.commitLog;
    readers =
        spec.mapStages(schemas -> new VersionReader(schemas, files, context.metrics(), options));
    lookups =
        new LookupCache(
            spec,
            files,
            readers,
            options.decodeBudget(),
            context.metrics(),
            (long) (LOOKUP_CACHE_RATIO * (double) options.maxMergeBytes()));
    omittedRows = new OmittedRowReader(spec, index, readers, options.maxMergeBytes());
    maxMergeBytes = options.maxMergeBytes();
    minOmittedRowCount =
        (int) Math.max(1, options.compactionMinBytes() / MIN_COMPACTION_BYTES_PER_OMITTED_ROW);
    scrubber = new SinkScrubber(spec, files);
    compactor = new Compactor(spec, context, options, files, readers);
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
        if (partition.isBootstrapped()) {
          StoredSnapshot snapshot = partition.keyed.getSnapshot();
          long batch = index.isRebuilding() ? snapshot.getBatch() : index.getPublishedBatch();
          heads.add(new PartitionHead(snapshot.getPartition(), batch, partition.getOutputHash()));
        }
        partition.unpublished.forEach(commit -> unpublished.add(toSummary(commit)));
      }
      return new SinkState(
          index.getToken(),
          index.getPublishedBatch(),
          index.getPlanHash(),
          index.isRebuilding(),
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
    commitStates(
        token,
        commits.stream().map(commit -> new StateCommit(commit, ByteSlice.EMPTY, false)).toList());
  }

  @Override
  public void commitStates(WriteToken token, List<StateCommit> commits) throws IOException {
    synchronized (files) {
      checkToken(token);
      long firstFileId = commitLog.getActiveFileId();
      List<PackedRows> records = new ArrayList<>();
      commits.forEach(commit -> records.addAll(listRecords(commit)));
      Iterator<RecordReference> references = commitLog.appendAll(records).iterator();
      StoredCommitList.Builder stored = StoredCommitList.newBuilder();
      for (StateCommit commit : commits) {
        // After the append, because a record's own checksum covers only later changes.
        commit.verifyChecksum();
        stored.addCommits(describeCommit(commit, references).setFirstFileId(firstFileId));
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
      if (!index.isRebuilding()) {
        published.setEntry(writeHistoryEntry(manifest.encoded()));
      }
      files.writeChange(SinkChange.newBuilder().setPublished(published));
    }
  }

  @Override
  public void discardCommits(WriteToken token, boolean rebuild) throws IOException {
    synchronized (files) {
      checkToken(token);
      files.writeChange(SinkChange.newBuilder().setDiscarded(rebuild));
    }
  }

  @Override
  public void seedPartition(WriteToken token, PartitionHead head, List<PackedRows> chunks)
      throws IOException {
    bootstrapState(token, head, new PartitionImage(chunks, List.of()));
  }

  @Override
  public List<RecordReference> stageState(WriteToken token, List<ByteSlice> records)
      throws IOException {
    synchronized (files) {
      checkToken(token);
      return files.stageState(records);
    }
  }

  @Override
  public void bootstrapState(WriteToken token, PartitionHead head, PartitionImage image)
      throws IOException {
    synchronized (files) {
      checkToken(token);
      StoredSnapshot snapshot = files.writeSnapshot(head.partition(), head.batch(), image.rows());
      StoredSnapshot lastPart =
          files.writeStateImage(head.partition(), head.batch(), image.state()::forEach);
      files.stateLog.sync();
      StoredSnapshot.Builder state =
          lastPart.toBuilder()
              .clearChunks()
              .addAllChunks(image.stagedState())
              .addAllChunks(lastPart.getChunksList());
      files.writeChange(
          SinkChange.newBuilder()
              .setBootstrapped(
                  StoredPartition.newBuilder()
                      .setSnapshot(snapshot)
                      .setState(StoredLayers.newBuilder().setSnapshot(state))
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
    return readTimeline(
        batch,
        entry ->
            new PublishedBatch(
                commitLog.readBytes(entry.getManifest()),
                readCommits(entry).stream().map(FileSink::toSummary).toList()));
  }

  @Override
  public Optional<List<PackedRows>> readOutput(long batch, List<Integer> partitions, Output output)
      throws IOException {
    if (output == Output.ROWS && !partitions.isEmpty()) {
      synchronized (index) {
        followedBatch = index.getPublishedBatch();
      }
    }
    return readTimeline(
        batch,
        entry -> {
          List<StoredCommit> commits = readCommits(entry);
          List<PackedRows> rows = new ArrayList<>();
          for (int partition : partitions) {
            StoredCommit commit = commits.get(spec.getLocalIndex(partition));
            rows.add(
                switch (output) {
                  case ROWS ->
                      commit.getRowsOmitted()
                          ? omittedRows.readRows(batch, partition)
                          : commitLog.readRows(commit.getRows());
                  case FINAL_ROWS -> commitLog.readRows(commit.getFinalRows());
                  case REJECTS -> commitLog.readRows(commit.getRejects());
                });
          }
          return rows;
        });
  }

  @Override
  public Optional<List<PackedRows>> readTotals(long batch, int partition, KeyFilter filter)
      throws IOException {
    return readPartition(
        batch,
        partition,
        version -> readers.apply(partition).readTotals(version, filter, KeyRange.ALL));
  }

  @Override
  public Optional<TotalsPage> readTotalsPage(
      long batch, int partition, KeyFilter filter, KeyMinimum minimum, long keyPosition)
      throws IOException {
    Optional<List<PackedRows>> cached = lookups.findTotals(batch, partition, filter);
    if (cached.isPresent()) {
      return Optional.of(new TotalsPage(cached.get(), 0));
    }
    return readPartition(
        batch,
        partition,
        version -> readers.apply(partition).readTotalsPage(version, filter, minimum, keyPosition));
  }

  @Override
  public Optional<List<StateCommit>> readCommits(long batch, int firstIndex, long maxBytes)
      throws IOException {
    return readTimeline(
        batch,
        entry -> {
          List<StoredCommit> stored = readCommits(entry);
          List<StateCommit> commits = new ArrayList<>();
          long byteCount = 0;
          for (int index = firstIndex; index < stored.size() && byteCount < maxBytes; index++) {
            StoredCommit commit = stored.get(index);
            commits.add(
                new StateCommit(
                    new Commit(
                        toSummary(commit),
                        commitLog.readRows(commit.getRows()),
                        commitLog.readRows(commit.getFinalRows()),
                        commitLog.readRows(commit.getRejects())),
                    commitLog.readBytes(commit.getStateChanges()),
                    commit.getRowsOmitted()));
            byteCount += countRowBytes(commit) + commit.getStateChanges().getLength();
          }
          return commits;
        });
  }

  @Override
  public Optional<ImagePage> readImage(long batch, int partition, long position)
      throws IOException {
    return readPartition(
        batch,
        partition,
        version -> {
          TotalsPage keyed =
              new BootstrapPager(readers.apply(partition), version).readPage(position);
          boolean isFirst = position == 0 && keyed.nextKeyPosition() != RETRY_POSITION;
          return new ImagePage(
              keyed.rows(),
              isFirst ? readers.apply(partition).mergeState(version.state()) : List.of(),
              keyed.nextKeyPosition());
        });
  }

  @Override
  public Optional<StatePage> readStatePage(long batch, int partition, StatePosition position)
      throws IOException {
    return readPartition(
        batch,
        partition,
        version -> new BootstrapPager(readers.apply(partition), version).readStatePage(position));
  }

  @Override
  public Optional<PublishedState> readState(
      long batch, long planHash, int partition, StatePosition position) throws IOException {
    SinkIndex.Hashes hashes = findRecentHashes(batch);
    if (hashes == null || hashes.planHash() != planHash) {
      return Optional.empty();
    }
    long outputHash = hashes.outputHashes().get(spec.getLocalIndex(partition));
    return readPartition(
            batch,
            partition,
            version -> readers.apply(partition).readState(version.state(), outputHash, position))
        // A rebuild during the read may have replaced the batch.
        .filter(state -> !state.chunks().isEmpty() && hashes.equals(findRecentHashes(batch)));
  }

  @Override
  public Optional<PublishedState> readChanges(
      long baseBatch, long basePlanHash, long batch, long planHash, int partition)
      throws IOException {
    SinkIndex.Hashes hashes;
    Optional<List<Layer>> deltas;
    synchronized (index) {
      SinkIndex.Hashes base = index.recentHashes.get(baseBatch);
      hashes = index.recentHashes.get(batch);
      if (base == null
          || hashes == null
          || base.planHash() != basePlanHash
          || hashes.planHash() != planHash
          || baseBatch > batch) {
        return Optional.empty();
      }
      deltas = index.getPartition(partition).findStateDeltas(baseBatch, batch);
    }
    if (deltas.isEmpty()) {
      return Optional.empty();
    }
    List<ByteSlice> changes = new ArrayList<>();
    try {
      for (Layer delta : deltas.get()) {
        changes.add(commitLog.readBytes(delta.rows));
      }
    } catch (CorruptDataException compactedOrDamaged) {
      return Optional.empty(); // A read of the whole state tells which.
    }
    return Optional.of(
        new PublishedState(
            hashes.outputHashes().get(spec.getLocalIndex(partition)), changes, Optional.empty()));
  }

  @Override
  public long getMaxMergeBytes() {
    return maxMergeBytes;
  }

  /** Deriving rows is slow, so none are omitted while the history has a batch that was followed. */
  @Override
  public int getMinOmittedRowCount() {
    synchronized (index) {
      return followedBatch >= index.getFirstHistoryBatch() ? Integer.MAX_VALUE : minOmittedRowCount;
    }
  }

  /**
   * Offers a chunk of a reducer's image, and returns whether it was stored. Call it on the thread
   * of {@link #compactStorage}.
   */
  public boolean storeImageChunk(ByteSlice chunk) throws IOException {
    return compactor.storeImageChunk(chunk);
  }

  /**
   * Has {@link #compactStorage} reread the totals from the device, unless {@code scrubId} is 0 or
   * repeated. It does not block.
   */
  public void requestScrub(long scrubId) {
    scrubber.requestScrub(scrubId);
  }

  /** It does not block. */
  public boolean isScrubFinished() {
    return scrubber.isFinished();
  }

  /** Returns whether the disk has no space for history that only a scan or a copy needs. */
  public boolean isDiskShort() throws IOException {
    return compactor.isDiskShort();
  }

  @Override
  public boolean compactStorage(Retention retention) throws IOException {
    replicatedAuditBatch = retention.archivedBatch();
    lookups.dropIdleStates(retention.floorBatch());
    try {
      boolean isScrubbing = scrubber.verifyNextPartition();
      return compactor.runStep(retention) || isScrubbing;
    } catch (CorruptDataException failure) {
      throw files.eraseIndex(failure);
    }
  }

  @Override
  public void close() throws IOException {
    lookups.dropIdleStates(Long.MAX_VALUE);
    resources.close();
  }

  private void checkToken(WriteToken token) throws StaleTokenException {
    if (!token.equals(index.getToken())) {
      throw new StaleTokenException(token, index.getToken());
    }
  }

  private static List<PackedRows> listRecords(StateCommit stateCommit) {
    Commit commit = stateCommit.commit();
    List<PackedRows> records = new ArrayList<>(4);
    records.add(commit.rows());
    records.add(new PackedRows(0, stateCommit.changes()));
    if (commit.finalRows().rowCount() > 0) {
      records.add(commit.finalRows());
    }
    if (commit.rejects().rowCount() > 0) {
      records.add(commit.rejects());
    }
    return records;
  }

  /** Takes one of {@code references} for each result of {@link #listRecords}. */
  private static StoredCommit.Builder describeCommit(
      StateCommit stateCommit, Iterator<RecordReference> references) {
    Commit commit = stateCommit.commit();
    PartitionHead head = commit.summary().head();
    StoredCommit.Builder entry =
        StoredCommit.newBuilder()
            .setPartition(head.partition())
            .setBatch(head.batch())
            .setOutputHash(head.outputHash())
            .setDetails(ByteStrings.wrapSlice(commit.summary().details()))
            .setRows(references.next());
    RecordReference changes = references.next();
    // An absent reference reads as an empty one, and is cheaper to encode.
    if (changes.getLength() > 0) {
      entry.setStateChanges(changes).setRowsOmitted(stateCommit.rowsOmitted());
    }
    if (commit.finalRows().rowCount() > 0) {
      entry.setFinalRows(references.next());
    }
    if (commit.rejects().rowCount() > 0) {
      entry.setRejects(references.next());
    }
    return entry;
  }

  private HistoryEntry writeHistoryEntry(ByteSlice manifest) throws IOException {
    StoredCommitList.Builder commits = StoredCommitList.newBuilder();
    long firstFileId = Long.MAX_VALUE;
    long rowBytes = 0;
    for (PartitionIndex partition : index.listPartitions()) {
      StoredCommit commit = partition.unpublished.getFirst();
      commits.addCommits(commit);
      firstFileId = Math.min(firstFileId, commit.getFirstFileId());
      rowBytes += countRowBytes(commit);
      // Omitted rows keep the deltas since the state's image, which may be as many again.
      rowBytes += (commit.getRowsOmitted() ? 2L : 1L) * commit.getStateChanges().getLength();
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

  private <T> Optional<T> readTimeline(long batch, HistoryReader<T> reader) throws IOException {
    HistoryEntry entry = findHistoryEntry(batch);
    try {
      return entry == null ? Optional.empty() : Optional.of(reader.readEntry(entry));
    } catch (CorruptDataException failure) {
      // Only the audit trail depends on the history, and only until it has replicated the batch.
      if (batch > replicatedAuditBatch && Objects.equals(entry, findHistoryEntry(batch))) {
        throw files.eraseIndex(failure);
      }
      return Optional.empty();
    }
  }

  private <T> Optional<T> readPartition(
      long batch, int partition, PartitionReader<T> partitionReader) throws IOException {
    PartitionIndex.Version version = findVersion(batch, partition);
    while (version != null) {
      try {
        return Optional.of(partitionReader.readVersion(version));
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

  private SinkIndex.@Nullable Hashes findRecentHashes(long batch) {
    synchronized (index) {
      return index.recentHashes.get(batch);
    }
  }

  private @Nullable HistoryEntry findHistoryEntry(long batch) {
    synchronized (index) {
      return index.history.get(batch);
    }
  }

  private PartitionIndex.@Nullable Version findVersion(long batch, int partition) {
    synchronized (index) {
      return index.isReadable(batch, partition)
          ? index.getPartition(partition).getVersion(batch)
          : null;
    }
  }

  private List<StoredCommit> readCommits(HistoryEntry entry) throws IOException {
    return ByteStrings.parseMessage(
            StoredCommitList.parser(), commitLog.readBytes(entry.getCommits()))
        .getCommitsList();
  }

  private static long countRowBytes(StoredCommit commit) {
    return LayerStack.sumLengths(
        List.of(commit.getRows(), commit.getFinalRows(), commit.getRejects()));
  }

  private static CommitSummary toSummary(StoredCommit commit) {
    return new CommitSummary(
        new PartitionHead(commit.getPartition(), commit.getBatch(), commit.getOutputHash()),
        ByteStrings.toSlice(commit.getDetails()));
  }
}
