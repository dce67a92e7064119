package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.client.SpoolEntry.Cursor;
import io.tallystream.client.SpoolLog.Position;
import io.tallystream.client.SpoolLog.ReadEntry;
import io.tallystream.client.SpoolState.SyncedFile;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.log.RecordLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a {@link Spool}: a log of frames to send, a log of refused frames, and a state that
 * lists the files of both. Calls block, and must not be concurrent.
 *
 * <p>The state never claims more than is synced, and it durably drops a file, and takes over its
 * cursor, before that file is deleted. Whatever recovery does not find was therefore lost.
 */
final class SpoolStore implements Closeable {
  static final String DETACHED_MESSAGE =
      "the spool's directory, lock or files were deleted or replaced while it was open; it sends"
          + " what it can still read and stores nothing more: flush, close and connect again";

  static final String STATE_LOSS_MESSAGE =
      "both state files are missing or damaged; records and the cursor may be lost";

  private static final Logger LOG = LoggerFactory.getLogger(SpoolStore.class);
  private static final int FILES_PER_FULL_SPOOL = 32;
  private static final String REFUSED_LOG_PREFIX = "spool_refused";

  /** Stays free for the state, and for the file system's rounding to blocks. */
  private static final int RESERVED_DISK_BYTES = 256 << 10;

  /** Bounds the rate of file creation. */
  private static final int MAX_ACKNOWLEDGED_BYTES = 256 << 10;

  /** Bounds the number of files on a small disk. */
  private static final int MIN_SEAL_BYTES = 64 << 10;

  /** Bounds the retained files that {@link #mergeSmallFiles} leaves. */
  private static final int MAX_FILE_COUNT = 4 * FILES_PER_FULL_SPOOL;

  /** Bounds the heap and the time that merging a file takes at a start. */
  private static final int MAX_MERGED_FILE_BYTES = 8 << 20;

  /** A refused frame of {@code source}, as an entry of the refused log. */
  record Refusal(ReadEntry source, SpoolEntry entry) {}

  /** An entry and its encoding. */
  record Write(SpoolEntry entry, ByteSlice payload) {}

  /**
   * What has happened since the last cycle.
   *
   * @param completions entries of which every frame was acknowledged or is among the refusals
   * @param readBytes the room for more entries in flight
   * @param flushing whether a flush waits, for which even a small active file is deleted
   * @param queryDue whether to ask for the publication of the retained entries
   * @param answer that to the query of an earlier result, if it has arrived
   */
  record Request(
      List<Write> writes,
      List<ReadEntry> completions,
      List<Refusal> refusals,
      List<Endpoint> receivers,
      String clusterId,
      long readBytes,
      boolean flushing,
      boolean queryDue,
      SpoolRetention.@Nullable Answer answer) {}

  /**
   * The outcome of a cycle, which stored the oldest {@code storedCount} waiting writes.
   *
   * @param queriedIds those of a new publication query, or none
   */
  record Result(
      int storedCount, List<ReadEntry> reads, List<IdRange> queriedIds, Summary summary) {}

  /**
   * The store between two cycles.
   *
   * @param cursorLost whether {@code cursor} may be older than one that was stored and lost
   * @param hasUnconfirmableRecords whether records were deleted that no query can cover
   * @param losses all that this start knows of
   * @param detached whether the directory is no longer this store's, so that it writes nothing
   * @param diskFull whether a write waits for the file system's space
   * @param completePosition of the frames to send, as is {@code endPosition}
   */
  record Summary(
      long recordCount,
      long byteCount,
      long refusedRecordCount,
      long refusedByteCount,
      Cursor cursor,
      boolean cursorLost,
      boolean hasUnconfirmableRecords,
      List<String> losses,
      boolean detached,
      boolean diskFull,
      Position endPosition,
      Position completePosition,
      Position retainedPosition,
      boolean resendingRefusals) {}

  private final Disk disk;
  private final Schema schema;
  private final long maxBytes;
  private final SpoolCodec codec;
  private final SpoolStateFiles stateFiles;
  private final SpoolLog mainLog;
  private final SpoolLog refusedLog;
  private final SpoolRetention retention;
  private final EvictedIds evictedIds;
  private final List<Closeable> openFiles = new ArrayList<>();
  private final Deque<Write> waitingWrites = new ArrayDeque<>();
  private final Deque<Write> waitingRefusals = new ArrayDeque<>();

  /** The source of each of {@link #waitingRefusals}, which stays incomplete meanwhile. */
  private final Deque<ReadEntry> refusalSources = new ArrayDeque<>();

  private final List<ReadEntry> waitingCompletions = new ArrayList<>();
  private final Set<String> losses = new LinkedHashSet<>();
  private List<Endpoint> receivers;
  private List<Endpoint> configuredReceivers;
  private String clusterId;
  private Cursor cursor;
  private long minCursorVersion;
  private long generation;
  private int reportedLossCount;
  private int savedLossCount;
  private boolean version2EntryFound;
  private boolean detached;
  private boolean diskFull;
  private boolean awaitsAnswer;

  /** The refused files below this id are sent again. */
  private long resendEndFileId;

  /** The refused files below this id were passed to the last complete visit. */
  private long visitedEndFileId;

  SpoolStore(Disk disk, Schema schema, long maxBytes, long randomSeed) throws IOException {
    this(disk, schema, maxBytes, randomSeed, /* hadCursor= */ false);
  }

  /**
   * With {@code hadCursor}, a directory without a state is a spool that was lost, not a new one.
   */
  SpoolStore(Disk disk, Schema schema, long maxBytes, long randomSeed, boolean hadCursor)
      throws IOException {
    this.disk = disk;
    this.schema = schema;
    this.maxBytes = maxBytes;
    codec = new SpoolCodec(schema);
    try {
      stateFiles = new SpoolStateFiles(disk);
      openFiles.add(stateFiles);
      SpoolState recovered = stateFiles.recoverState();
      SpoolState state = recovered == null ? SpoolState.createEmpty(schema) : recovered;
      generation = state.generation();
      cursor = state.cursor();
      receivers = state.receivers();
      configuredReceivers = state.configuredReceivers();
      clusterId = state.clusterId();
      state.losses().forEach(this::addLoss);
      mainLog = openLog("spool", randomSeed, state);
      minCursorVersion = state.minCursorVersion();
      evictedIds = new EvictedIds(state.evictedIds());
      retention =
          new SpoolRetention(
              mainLog,
              maxBytes,
              state.acknowledgingClusterId(),
              state.lossMarker(),
              evictedIds,
              this::addLoss);
      if (recovered == null) {
        // The state precedes the refused log, which release 0.1 did not have.
        if (hadCursor
            || version2EntryFound
            || disk.listFiles().stream().anyMatch(name -> name.startsWith(REFUSED_LOG_PREFIX))) {
          addLoss(STATE_LOSS_MESSAGE);
          // A deleted file may have had a later cursor than the files that remain.
          minCursorVersion = cursor.version() + 1;
        }
        writeState(mainLog.listSyncedFiles(), true);
      }
      refusedLog = openLog(REFUSED_LOG_PREFIX, randomSeed + 1, state);
      resendEndFileId = refusedLog.sealFiles();
      saveState(true);
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  static long estimateMemoryBytes(ReadEntry read) {
    return SpoolLog.OVERHEAD_BYTES
        + read.entry().cursor().value().length()
        + TallyClient.estimateMemoryBytes(read.entry().frames());
  }

  static long getChargedBytes(Write write) {
    return write.payload().length() + 2L * SpoolLog.OVERHEAD_BYTES;
  }

  /** Thread-safe. */
  Write encodeWrite(SpoolEntry entry) {
    return new Write(entry, codec.encodeEntry(entry));
  }

  /**
   * Returns the workers that were announced last, unless {@code configured} may be another cluster.
   */
  List<Endpoint> restoreReceivers(List<Endpoint> configured, boolean usesTls) {
    if (!Set.copyOf(configured).equals(Set.copyOf(configuredReceivers))) {
      boolean listsConfigured = receivers.containsAll(configured);
      // Format version 2 stored neither configuredReceivers nor clusterId.
      boolean keepsReceivers =
          configuredReceivers.isEmpty()
              ? listsConfigured || usesTls
              : listsConfigured && !clusterId.isEmpty();
      if (!keepsReceivers) {
        receivers = List.of();
        // Only a wholly different list is a move to another cluster.
        clusterId = Collections.disjoint(configured, configuredReceivers) ? "" : clusterId;
      }
      configuredReceivers = configured;
    }
    return receivers;
  }

  /** Returns the cluster id that belongs to the result of {@link #restoreReceivers}. */
  String getClusterId() {
    return clusterId;
  }

  /**
   * Moves the entries of the smallest retained files to the active one, since each start adds a
   * file. Call it before the first cycle.
   */
  void mergeSmallFiles() throws IOException {
    List<SpoolLog.LogFile> files =
        mainLog.listFiles().stream()
            .filter(SpoolLog.LogFile::isComplete)
            .sorted(Comparator.comparingLong(SpoolLog.LogFile::getEndOffset))
            .limit(Math.max(0, mainLog.listFiles().size() - FILES_PER_FULL_SPOOL))
            .toList();
    for (SpoolLog.LogFile file : files) {
      if (file.getEndOffset() + SpoolLog.OVERHEAD_BYTES
          <= Math.min(MAX_MERGED_FILE_BYTES, measureFreeBytes())) {
        retention.moveEntries(file);
        deleteFiles(mainLog.takeCompleteFiles(0, file::equals), List.of());
      }
    }
  }

  Summary createSummary() {
    return new Summary(
        mainLog.getRecordCount(),
        mainLog.countBytes(file -> !file.isComplete()),
        refusedLog.getRecordCount(),
        refusedLog.getByteCount(),
        cursor,
        cursor.version() < minCursorVersion,
        evictedIds.isIncomplete(),
        List.copyOf(losses),
        detached,
        diskFull,
        mainLog.getEndPosition().selectLater(evictedIds.getEndPosition()),
        mainLog.getCompletePosition(),
        mainLog.getRetainedPosition().selectEarlier(evictedIds.getFirstPosition()),
        refusedLog.getCompletePosition().fileId() < resendEndFileId);
  }

  /** Deletes, appends and reads whatever is due. */
  Result runCycle(Request request) throws IOException {
    waitingWrites.addAll(request.writes());
    for (Refusal refusal : request.refusals()) {
      waitingRefusals.add(encodeWrite(refusal.entry()));
      refusalSources.add(refusal.source());
      retention.excludeFrame(refusal.source().file(), refusal.entry().frames().get(0));
    }
    trackAcceptedRefusals(request);
    if (request.answer() != null) {
      awaitsAnswer = false;
      retention.applyAnswer(request.answer());
    }
    retention.setClusterId(request.clusterId());
    if (request.queryDue()) {
      retention.requestQuery();
    }
    waitingCompletions.addAll(request.completions());
    int storedCount = 0;
    try {
      storedCount = checkAttached() ? writeFiles(request) : 0;
    } catch (NoSuchFileException deleted) {
      markDetached();
    }
    if (detached) {
      waitingWrites.clear();
      waitingRefusals.clear();
      refusalSources.clear();
      completeEntries();
    }
    List<ReadEntry> reads = readEntries(waitingRefusals.isEmpty() ? request.readBytes() : 0);
    List<IdRange> queriedIds = awaitsAnswer ? List.of() : retention.startQuery();
    awaitsAnswer |= !queriedIds.isEmpty();
    if (losses.size() > savedLossCount && !detached) {
      saveState(true);
    }
    return new Result(storedCount, reads, queriedIds, createSummary());
  }

  /** The state gets the marker with the next acknowledgement. */
  void setInitialLossMarker(long lossMarker) {
    retention.setInitialLossMarker(lossMarker);
  }

  /** Lets the next start forget the first {@code count} losses, which the application has seen. */
  void markLossesReported(int count) throws IOException {
    if (count > reportedLossCount && checkAttached()) {
      reportedLossCount = count;
      saveState(true);
    }
  }

  /** Lets the next start forget the unconfirmable records, of which the application knows. */
  void markUnconfirmableReported() throws IOException {
    if (evictedIds.markReported() && checkAttached()) {
      saveState(true);
    }
  }

  void visitRefusedFrames(Consumer<RefusedFrame> visitor) throws IOException {
    visitedEndFileId = 0;
    long endFileId = checkAttached() ? refusedLog.sealFiles() : 0;
    for (SpoolLog.LogFile file : List.copyOf(refusedLog.listFiles())) {
      refusedLog.visitEntries(
          file,
          0,
          entry -> visitor.accept(new RefusedFrame(entry.frames().get(0), entry.refusalReason())));
    }
    visitedEndFileId = endFileId;
  }

  void visitUnconfirmedFrames(Consumer<Frame> unsentVisitor, Consumer<Frame> sameClusterVisitor)
      throws IOException {
    for (SpoolLog.LogFile file : mainLog.listFiles()) {
      retention.visitRetainedEntries(file, entry -> entry.frames().forEach(sameClusterVisitor));
      mainLog.visitEntries(
          file,
          file.getCompleteOffset(),
          new IncompleteEntryClassifier(unsentVisitor, sameClusterVisitor));
    }
  }

  /** Lets the next client accept whichever cluster answers at its configured receivers. */
  void forgetCluster() throws IOException {
    receivers = List.of();
    clusterId = "";
    saveState(true);
  }

  void removeVisitedFrames() throws IOException {
    if (checkAttached()) {
      deleteFiles(List.of(), refusedLog.takeFilesBelow(visitedEndFileId));
    }
  }

  void resendRefusedFrames() throws IOException {
    if (checkAttached()) {
      resendEndFileId = refusedLog.sealFiles();
    }
  }

  @Override
  public void close() throws IOException {
    for (Closeable file : openFiles) {
      file.close();
    }
  }

  /** The refused log retains nothing, so the queries get the ids of its acknowledged frames. */
  private void trackAcceptedRefusals(Request request) {
    Set<ReadEntry> refusedAgain = Collections.newSetFromMap(new IdentityHashMap<>());
    request.refusals().forEach(refusal -> refusedAgain.add(refusal.source()));
    for (ReadEntry read : request.completions()) {
      if (!read.entry().refusalReason().isEmpty() && !refusedAgain.contains(read)) {
        read.entry()
            .frames()
            .forEach(
                frame -> evictedIds.addEarlierRange(frame.getIds(), read.entry().mayReuseIds()));
      }
    }
  }

  private SpoolLog openLog(String prefix, long randomSeed, SpoolState state) throws IOException {
    SpoolLog log =
        new SpoolLog(
            disk,
            new RecordLog.Options(prefix, maxBytes / FILES_PER_FULL_SPOOL, 0),
            randomSeed,
            codec,
            state.files(),
            entry -> {
              cursor = cursor.selectNewer(entry.cursor());
              version2EntryFound |= entry.storedMillis() != 0;
            },
            this::addLoss);
    openFiles.add(log);
    log.verifyFiles(state.files());
    return log;
  }

  /**
   * Returns whether the open files are still the directory's, and no other process has added any.
   */
  private boolean checkAttached() throws IOException {
    if (!detached) {
      List<String> listing;
      try {
        listing = disk.isLocked() ? disk.listFiles() : List.of();
      } catch (NoSuchFileException deleted) {
        listing = List.of();
      }
      if (!mainLog.matchesListing(listing)
          || !refusedLog.matchesListing(listing)
          || !listing.containsAll(SpoolStateFiles.NAMES)) {
        markDetached();
      }
    }
    return !detached;
  }

  private void markDetached() {
    detached = true;
    addLoss(DETACHED_MESSAGE);
  }

  /** Returns the number of waiting writes that it stored. */
  private int writeFiles(Request request) throws IOException {
    boolean hasRefusals = !waitingRefusals.isEmpty();
    boolean hasCompletions = !waitingCompletions.isEmpty();
    if (!storeWaitingRefusals()) {
      diskFull = true;
      return 0;
    }
    completeEntries();
    boolean retainsActiveFile = !request.flushing() && !hasRefusals && !lacksSpace();
    deleteUnneededFiles(retainsActiveFile ? MAX_ACKNOWLEDGED_BYTES : 0);
    while (lacksSpace() || mainLog.listFiles().size() > MAX_FILE_COUNT) {
      if (retention.isResending() || !evictRetainedFile()) {
        break;
      }
    }
    int storedCount = storeWaitingWrites();
    if (storedCount > 0
        || hasCompletions
        || request.answer() != null
        || !receivers.equals(request.receivers())
        || !clusterId.equals(request.clusterId())) {
      clusterId = request.clusterId();
      receivers = request.receivers();
      saveState(storedCount > 0);
    }
    return storedCount;
  }

  /** Alternates with deleting the files that they complete. Returns false if some do not fit. */
  private boolean storeWaitingRefusals() throws IOException {
    while (!waitingRefusals.isEmpty()) {
      // They may use half of the reserve, because storing them lets the other frames' files go.
      List<Write> writes =
          takeWrites(waitingRefusals, disk.getUsableBytes() - RESERVED_DISK_BYTES / 2);
      if (writes.isEmpty()) {
        completeEntries();
        if (!deleteUnneededFiles(0) && (retention.isResending() || !evictRetainedFile())) {
          return false;
        }
      } else {
        appendWrites(refusedLog, writes);
        writes.forEach(write -> refusalSources.remove());
      }
    }
    return true;
  }

  private void completeEntries() {
    Set<ReadEntry> incompleteEntries = Collections.newSetFromMap(new IdentityHashMap<>());
    incompleteEntries.addAll(refusalSources);
    waitingCompletions.stream()
        .filter(read -> !incompleteEntries.contains(read))
        .forEach(retention::completeEntry);
    waitingCompletions.retainAll(incompleteEntries);
  }

  private boolean lacksSpace() throws IOException {
    return !waitingWrites.isEmpty()
        && getChargedBytes(waitingWrites.element()) > measureFreeBytes();
  }

  /** Returns false if there is none. The active file stays below {@code minActiveBytes}. */
  private boolean deleteUnneededFiles(long minActiveBytes) throws IOException {
    return deleteFiles(
        mainLog.takeCompleteFiles(minActiveBytes, file -> !file.hasRetainedEntries()),
        refusedLog.takeCompleteFiles(0, file -> true));
  }

  /** Deletes the oldest file whose entries are all acknowledged, or returns false. */
  private boolean evictRetainedFile() throws IOException {
    Optional<SpoolLog.LogFile> oldest =
        mainLog.listFiles().stream().filter(SpoolLog.LogFile::isComplete).findFirst();
    if (oldest.isEmpty()) {
      return false;
    }
    retention.evictFile(oldest.get());
    return deleteFiles(mainLog.takeCompleteFiles(0, oldest.get()::equals), List.of());
  }

  private long measureFreeBytes() throws IOException {
    // A file is deleted only after its refused frames are copied, which needs up to its size.
    long maxFileBytes = Math.min(maxBytes / FILES_PER_FULL_SPOOL, 2 * measureSealBytes());
    return Math.min(
        maxBytes - mainLog.getByteCount(),
        disk.getUsableBytes() - RESERVED_DISK_BYTES - maxFileBytes);
  }

  /** Returns the size that ends a file or an append, for a disk below {@link #maxBytes}. */
  private long measureSealBytes() throws IOException {
    return Math.max(
        MIN_SEAL_BYTES,
        disk.getUsableBytes() / FILES_PER_FULL_SPOOL
            + (mainLog.getByteCount() + refusedLog.getByteCount()) / FILES_PER_FULL_SPOOL);
  }

  /** Removes the oldest writes of {@code queue} that fit in {@code freeBytes} and one append. */
  private List<Write> takeWrites(Deque<Write> queue, long freeBytes) throws IOException {
    List<Write> writes = new ArrayList<>();
    long sealBytes = queue.isEmpty() ? 0 : measureSealBytes();
    long byteCount = 0;
    while (!queue.isEmpty()
        && byteCount < sealBytes
        && byteCount + getChargedBytes(queue.element()) <= freeBytes) {
      byteCount += getChargedBytes(queue.element());
      writes.add(queue.remove());
    }
    return writes;
  }

  private int storeWaitingWrites() throws IOException {
    long freeBytes = waitingWrites.isEmpty() ? 0 : measureFreeBytes();
    boolean limitedByDisk = freeBytes < maxBytes - mainLog.getByteCount();
    List<Write> writes = takeWrites(waitingWrites, freeBytes);
    diskFull = limitedByDisk && writes.isEmpty() && !waitingWrites.isEmpty();
    if (writes.isEmpty()) {
      return 0;
    }
    appendWrites(mainLog, writes);
    // These entries are sent even if the directory has just been deleted, so they count as stored.
    checkAttached();
    writes.forEach(write -> cursor = cursor.selectNewer(write.entry().cursor()));
    return writes.size();
  }

  private void appendWrites(SpoolLog log, List<Write> writes) throws IOException {
    if (log.getEndPosition().offset() >= measureSealBytes()) {
      log.sealFiles();
    }
    log.appendEntries(
        writes.stream().map(Write::entry).toList(), writes.stream().map(Write::payload).toList());
  }

  /** Returns false if both lists are empty. */
  private boolean deleteFiles(List<Long> mainFileIds, List<Long> refusedFileIds)
      throws IOException {
    if (!mainFileIds.isEmpty() || !refusedFileIds.isEmpty()) {
      saveState(true);
      mainLog.deleteFiles(mainFileIds);
      refusedLog.deleteFiles(refusedFileIds);
      return true;
    }
    return false;
  }

  private List<ReadEntry> readEntries(long maxReadBytes) throws IOException {
    List<ReadEntry> reads = new ArrayList<>();
    for (long readBytes = 0; readBytes < maxReadBytes; ) {
      ReadEntry read = readNextEntry();
      if (read == null) {
        break;
      }
      reads.add(read);
      readBytes += estimateMemoryBytes(read);
    }
    return reads;
  }

  private @Nullable ReadEntry readNextEntry() throws IOException {
    ReadEntry resend = retention.readNextResend();
    ReadEntry read = resend != null ? resend : mainLog.readNextEntry(Long.MAX_VALUE);
    return read != null ? read : refusedLog.readNextEntry(resendEndFileId);
  }

  private void saveState(boolean durable) throws IOException {
    List<SyncedFile> files = new ArrayList<>(mainLog.listSyncedFiles());
    files.addAll(refusedLog.listSyncedFiles());
    writeState(files, durable);
  }

  private void writeState(List<SyncedFile> files, boolean durable) throws IOException {
    List<String> unreportedLosses = losses.stream().skip(reportedLossCount).toList();
    stateFiles.writeState(
        new SpoolState(
            ++generation,
            schema,
            files,
            cursor,
            unreportedLosses,
            receivers,
            configuredReceivers,
            clusterId,
            retention.getClusterId(),
            evictedIds.toStored(),
            minCursorVersion,
            retention.getLossMarker()),
        durable);
    savedLossCount = durable ? losses.size() : savedLossCount;
  }

  private void addLoss(String description) {
    if (losses.add(description)) {
      LOG.error("{}", description);
    }
  }
}
