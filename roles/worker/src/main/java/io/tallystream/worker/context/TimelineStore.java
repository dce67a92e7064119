package io.tallystream.worker.context;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.LogEnd;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.TimelineUpdate;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.TwoSlotFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the latest point of the timeline that this worker has seen, so that a leader whose log
 * lost entries is found out. The mark is replaced only by a leader that has compared it.
 */
public final class TimelineStore {
  /** Why a worker refuses input until it {@link #isVerified}. */
  public static final String UNVERIFIED =
      "this worker's data directory is not verified yet; that needs the ledger, the coordinators and the other workers, or another running worker";

  private static final Logger LOGGER = LoggerFactory.getLogger(TimelineStore.class);
  private static final String FILE_NAME = "history";

  /** Each write takes a sync, so the workers of one host make at most this many per second. */
  private static final int MAX_HOST_WRITES_PER_SECOND = 100;

  private static final long MIN_WRITE_INTERVAL_MILLIS = 500;

  private final NodeEnvironment environment;
  private final TwoSlotFile file;
  private final TaskExecutor writeExecutor;
  private final long writeIntervalMillis;

  /** The batches of two writes, at two batches per interval. */
  private final long maxUnstoredBatchCount;

  // Without the compared mark and the verified flag.
  private TimelineUpdate current;
  private TimelineUpdate stored;
  private long previousStoredBatch;
  private long settledBatch;
  private boolean writing;
  private boolean verified;
  private boolean archiveFenced;
  private long directoryVersion;
  private long syncedDirectoryVersion;
  private boolean advancesDirectoryVersion;
  private final LogEnd previousBlockLogEnd;
  private LogEnd storedBlockLogEnd;

  /** That of the running write, or else {@link #storedBlockLogEnd}. */
  private LogEnd latestBlockLogEnd;

  private Supplier<LogEnd> blockLogEnd = LogEnd::getDefaultInstance;

  /** Whether no other node is ahead. That allows input, but is no evidence for other nodes. */
  private boolean hasCurrentDirectory;

  /** Whether another node is ahead, so that input waits for {@link #verified}. */
  private boolean outdated;

  private long lastPollMillis;

  TimelineStore(NodeEnvironment environment, int hostWorkerCount, long batchIntervalMillis) {
    this.environment = environment;
    writeIntervalMillis =
        Math.max(MIN_WRITE_INTERVAL_MILLIS, 1_000L * hostWorkerCount / MAX_HOST_WRITES_PER_SECOND);
    maxUnstoredBatchCount = 2 * (1 + 2 * writeIntervalMillis / batchIntervalMillis);
    lastPollMillis = environment.getEventLoop().getMonotonicMillis();
    writeExecutor = environment.createSerialExecutor("history");
    file = new TwoSlotFile(environment.getDisk(), FILE_NAME);
    TimelineUpdate content = readFile(file);
    previousBlockLogEnd = content.getBlockLogEnd();
    storedBlockLogEnd = previousBlockLogEnd;
    latestBlockLogEnd = previousBlockLogEnd;
    stored = content.toBuilder().clearBlockLogEnd().build();
    current = stored;
    directoryVersion = stored.getDirectoryVersion();
    syncedDirectoryVersion = directoryVersion;
    previousStoredBatch = getMark().getBatch();
    settledBatch = previousStoredBatch;
    archiveFenced = stored.getArchiveFenced();
    environment.getFeatureLevel().addListener(() -> setArchiveFenced(archiveFenced));
  }

  /** Returns what a worker has stored on {@code disk}, without running it. */
  public static TimelineUpdate readStoredUpdate(Disk disk) {
    return readFile(new TwoSlotFile(disk, FILE_NAME));
  }

  public TimelineMark getMark() {
    return current.getMark();
  }

  /** Adds what this worker has seen of the timeline to {@code report}. */
  public void addMarks(WorkerReport.Builder report) {
    report.setTimelineMark(getMark());
    if (current.hasPublishedMark()) {
      report.setPublishedMark(current.getPublishedMark());
    }
  }

  /** Returns a number that falls only if the data directory is emptied, rolled back or damaged. */
  long getDirectoryVersion() {
    return syncedDirectoryVersion;
  }

  /** Returns a position up to which an earlier start has synced the block log. */
  public LogEnd getPreviousBlockLogEnd() {
    return previousBlockLogEnd;
  }

  /** Stores the synced end of the block log with each later mark, and by itself if none comes. */
  public void trackBlockLogEnd(Supplier<LogEnd> syncedEnd) {
    blockLogEnd = syncedEnd;
    environment
        .getEventLoop()
        .scheduleRepeating(
            writeIntervalMillis,
            () -> {
              if (!writing && !blockLogEnd.get().equals(storedBlockLogEnd)) {
                writeState();
              }
            });
  }

  /** Returns whether the next start may take the absence of a block log file for lost data. */
  public boolean requiresBlockFile(long fileId) {
    return storedBlockLogEnd.getRequiredFileIdsList().contains(fileId)
        || latestBlockLogEnd.getRequiredFileIdsList().contains(fileId);
  }

  /** Lets the version rise, from above {@code expectedVersion}. */
  void advanceDirectoryVersion(long expectedVersion) {
    advancesDirectoryVersion = true;
    if (directoryVersion <= expectedVersion) {
      directoryVersion = expectedVersion + 1;
      setState(current.toBuilder());
    }
  }

  void resetDirectoryVersion() {
    advancesDirectoryVersion = false;
    directoryVersion = 0;
    syncedDirectoryVersion = 0;
    setState(current.toBuilder());
  }

  /** Returns whether the cluster has stopped at a fork, as far as this worker knows. */
  public boolean isForked() {
    return current.getForked();
  }

  /** Returns whether another timeline has taken the archive over, as the latest poll said. */
  public boolean isArchiveFenced() {
    return archiveFenced;
  }

  /** Like {@link #isArchiveFenced}, but false below feature level 5, whose formats lack it. */
  public boolean hasPersistentArchiveFence() {
    return current.getArchiveFenced();
  }

  public void setArchiveFenced(boolean fenced) {
    archiveFenced = fenced;
    boolean persistent = fenced && environment.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5);
    if (persistent != hasPersistentArchiveFence()) {
      setState(current.toBuilder().setArchiveFenced(persistent));
    }
  }

  /** Returns whether a partial restore has been ruled out since this worker started. */
  public boolean isVerified() {
    return verified;
  }

  /**
   * Returns the batch of two writes ago, which every worker that ran beside this one has stored.
   */
  public long getSettledBatch() {
    return settledBatch;
  }

  /** Returns whether this worker's data directory is known not to be restored. */
  public boolean allowsInput() {
    return verified || (hasCurrentDirectory && !outdated);
  }

  public boolean isOutdated() {
    return outdated;
  }

  public void markOutdated() {
    outdated = true;
  }

  public void markCurrent() {
    hasCurrentDirectory = true;
  }

  /** Returns when a leader last polled this worker, or when it started. */
  public long getLastPollMillis() {
    return lastPollMillis;
  }

  /**
   * Returns whether {@code other} is further ahead than the lag of the writes explains. What
   * follows the backup of a stopped cluster is always on another branch.
   */
  public boolean isBehind(TimelineMark other) {
    long allowedCount = other.getBranchId() == getMark().getBranchId() ? maxUnstoredBatchCount : 0;
    return other.getHistoryNumber() > getMark().getHistoryNumber()
        || other.getBatch() > getMark().getBatch() + allowedCount;
  }

  public void markVerified() {
    verified = true;
  }

  /** Receives the update of a poll, and returns whether it shows that a fork was resolved. */
  public boolean applyUpdate(TimelineUpdate update) {
    lastPollMillis = environment.getEventLoop().getMonotonicMillis();
    outdated |= update.getLineageMissing();
    TimelineMark previous = getMark();
    TimelineMark next = update.getMark();
    boolean extendsBranch =
        next.getBranchId() == previous.getBranchId()
            && next.getEntryCount() >= previous.getEntryCount()
            && next.getBatch() >= previous.getBatch();
    if (update.getForked()) {
      setState(current.toBuilder().setForked(true));
    } else if (extendsBranch || update.getComparedMark().equals(previous)) {
      if (advancesDirectoryVersion && !next.equals(previous)) {
        directoryVersion++;
      }
      setState(
          TimelineUpdate.newBuilder()
              .setMark(next)
              .setArchiveFenced(hasPersistentArchiveFence())
              .setReleasedBatch(update.getReleasedBatch())
              .setLastReversalBatch(update.getLastReversalBatch())
              .setPublishedMark(
                  update.getPublishedMark().getBatch() > current.getPublishedMark().getBatch()
                      ? update.getPublishedMark()
                      : current.getPublishedMark()));
      verified |= update.getVerified();
    }
    return getMark().getHistoryNumber() != previous.getHistoryNumber();
  }

  /** Receives the update of a poll of a lower epoch, which is what a restored log sends. */
  public void applyIgnoredUpdate(TimelineUpdate update) {
    lastPollMillis = environment.getEventLoop().getMonotonicMillis();
    if (update.getForked() && update.getComparedMark().equals(getMark())) {
      setState(current.toBuilder().setForked(true));
    }
  }

  /**
   * Returns {@code commands}, without the deletions until the stored mark proves that the released
   * batches existed, and without block copies until it has the current history number, since a
   * start would apply the abandoned timeline's releases to them. The leader repeats both.
   */
  public StorageCommands filterCommands(StorageCommands commands, TimelineUpdate update) {
    StorageCommands.Builder allowed = commands.toBuilder();
    if (isForked() || stored.getMark().getBatch() < update.getReleasedBatch()) {
      allowed
          .clearReleasedBlocks()
          .clearObsoleteCheckpoints()
          .clearRetainedBlockCopies()
          .clearRepairedStart();
    }
    if (stored.getMark().getHistoryNumber() != getMark().getHistoryNumber()) {
      allowed.clearBlockCopies().clearRetainedBlockCopies();
    }
    return allowed.build();
  }

  private void setState(TimelineUpdate.Builder state) {
    current = state.setDirectoryVersion(directoryVersion).build();
    writeIfChanged();
  }

  private void writeIfChanged() {
    if (!writing && !current.equals(stored)) {
      writeState();
    }
  }

  private void writeState() {
    writing = true;
    TimelineUpdate state = current;
    latestBlockLogEnd = blockLogEnd.get();
    TimelineUpdate content = state.toBuilder().setBlockLogEnd(latestBlockLogEnd).build();
    writeExecutor.submitTask(
        () -> {
          file.writeValue(ByteSlice.wrap(content.toByteArray()));
          return state;
        },
        written -> {
          if (!written.equals(stored)) {
            settledBatch = previousStoredBatch;
            previousStoredBatch = stored.getMark().getBatch();
          }
          storedBlockLogEnd = content.getBlockLogEnd();
          stored = written;
          syncedDirectoryVersion = Math.min(directoryVersion, written.getDirectoryVersion());
          environment
              .getEventLoop()
              .schedule(
                  writeIntervalMillis,
                  () -> {
                    writing = false;
                    writeIfChanged();
                  });
        });
  }

  private static TimelineUpdate readFile(TwoSlotFile file) {
    try {
      return file.recoverValue()
          .map(content -> ByteStrings.parseMessage(TimelineUpdate.parser(), content))
          .orElse(TimelineUpdate.getDefaultInstance());
    } catch (CorruptDataException damage) {
      LOGGER.warn("Only the checkpoints identify this worker's timeline: {}", damage.getMessage());
      return TimelineUpdate.getDefaultInstance();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read the file " + FILE_NAME, failure);
    }
  }
}
