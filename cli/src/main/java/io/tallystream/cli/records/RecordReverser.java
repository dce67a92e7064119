package io.tallystream.cli.records;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.JobParameters;
import io.tallystream.archive.records.ArchivedJars;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.archive.ArchiveClient;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.LoadedJob;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.coordinator.status.ArchiveStatus;
import io.tallystream.engine.BilledLayout;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.ReversalRules;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.runtime.FeatureLevel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;

/** Looks records up in the archive, has the cluster reverse them, and verifies the result there. */
public final class RecordReverser {
  /** An upper bound on the encoded size of a cell, without its text. */
  private static final int MAX_CELL_BYTES = 10;

  /**
   * What became of the requested records.
   *
   * @param notBilled those that never arrived, or are rejected or filtered
   * @param refused the billed records whose totals the cluster did not change
   * @param unknown those that may be billed, but that the archive cannot yield
   * @param batch the batch as of which the counts hold
   */
  public record Result(
      long reversed, long reversedBefore, long notBilled, long refused, long unknown, long batch) {
    /** Compares the lookups before and after the reversal of {@code recordCount} records. */
    public static Result compareLookups(
        BilledIds before, BilledIds after, long recordCount, long unknownCount) {
      long reversedBefore = before.getReversedIds().countIds();
      long reversed = after.getReversedIds().countIds() - reversedBefore;
      long refused = after.listUnreversedIds().countIds();
      return new Result(
          reversed,
          reversedBefore,
          Math.max(0, recordCount - reversed - reversedBefore - refused - unknownCount),
          refused,
          unknownCount,
          after.getBatch());
    }

    public String formatText() {
      return String.format(
          Locale.ROOT,
          "%,d reversed, %,d reversed before, %,d not billed, as of batch %d.",
          reversed,
          reversedBefore,
          notBilled,
          batch);
    }
  }

  /** The records to reverse. */
  public interface Selection {
    /** Returns their ids. A later call may return more. */
    RecordIdSet listIds();

    /**
     * Receives the ids and input values of originals before they are reversed, and may refuse them.
     */
    default void checkOriginals(Columns originals) {}

    /**
     * Closes the ids under which the records could still be billed. Returns whether any of those
     * may have been open at the batch of {@code found}.
     */
    default boolean closeIds(BilledIds found) {
      return false;
    }
  }

  private final ArchivedJob archive;
  private final ClusterConfig config;
  private final Duration timeout;
  private final SourceStore registry;
  private final JobClient client;
  private final LoadedJob currentJob;
  private final long loadedVersionNumber;
  private long versionNumber;

  /** Has the input fields of the version {@link #versionNumber}. */
  private BilledLayout commandLayout;

  /** Throws {@link MalformedDataException} unless the job's current version allows reversals. */
  public RecordReverser(
      ArchivedJob archive, ClusterConfig config, Duration timeout, SourceStore registry)
      throws IOException {
    this.registry = registry;
    this.archive = archive;
    this.config = config;
    this.timeout = timeout;
    client = new JobClient(config, timeout);
    JobStatus status = client.getStatus();
    loadedVersionNumber = status.version();
    versionNumber = loadedVersionNumber;
    currentJob = loadJob(status);
    commandLayout = createLayout(currentJob);
    ReversalRules.checkReversible(currentJob.pipeline());
  }

  public LoadedJob getCurrentJob() {
    return currentJob;
  }

  /** Returns the number of the version that {@link #getCurrentJob} returns. */
  public long getLoadedVersionNumber() {
    return loadedVersionNumber;
  }

  /** Returns whether an upgrade has been planned since {@link #getCurrentJob} was loaded. */
  public boolean isJobOutdated() {
    return client.getStatus().version() != loadedVersionNumber;
  }

  /** Returns an archived batch by which every record that is acknowledged by now is processed. */
  public long waitForEarlierInput() {
    checkNotPaused();
    if (!client.waitUntilInputIsPlanned()) {
      throw new ClusterException(
          "acknowledged records may still be without a batch after %d s; see 'tally cluster status'"
              .formatted(timeout.toSeconds()));
    }
    return waitForPlannedBatch();
  }

  /** Looks {@code selection} up as of {@code batch}, and changes nothing. */
  public BilledIds findRecords(Selection selection, long batch) throws IOException {
    BilledIds found =
        new BilledIds(
            archive, currentJob.pipeline(), selection.listIds(), batch, selection::checkOriginals);
    if (found.hasDifferingOutputs() && !registry.hasLevel5()) {
      throw new MalformedDataException(
          "an output field of the job has the name of an id field, so a reversal needs feature_level=%d; run 'tally cluster finalize-upgrade' (nothing was reversed)"
              .formatted(FeatureLevel.LEVEL_5));
    }
    // The planner would apply only the first row of an id.
    List<RecordIdSet.Range> multiRowIds = found.listMultiRowIds().listRanges();
    if (!multiRowIds.isEmpty()) {
      RecordIdSet.Range range = multiRowIds.get(0);
      throw new MalformedDataException(
          "an earlier job version billed the record with site_id=%d, stream_id=%d, sequence=%d as several rows (nothing was reversed)"
              .formatted(
                  range.stream().siteId(), range.stream().streamId(), range.firstSequence()));
    }
    return found;
  }

  /**
   * Reverses the records of {@code first}, and any that are billed until their ids are closed.
   * Returns the lookup that verifies the result.
   */
  public BilledIds reverseRecords(Selection selection, BilledIds first) throws IOException {
    RecordIdSet submittedIds = new RecordIdSet();
    long previousSkippedCount = Long.MAX_VALUE;
    BilledIds found = first;
    while (true) {
      boolean hasClosedIds = selection.closeIds(found);
      RecordIdSet billedIds = found.listUnreversedIds().subtractIds(found.listClosedKeyIds());
      RecordIdSet newIds = billedIds.subtractIds(submittedIds);
      if (!newIds.isEmpty()) {
        submitReversals(found, newIds, /* isRetry= */ false);
        submittedIds.addAll(newIds);
      } else if (!billedIds.isEmpty()
          && billedIds.countIds() < previousSkippedCount
          && registry.hasLevel5()) {
        previousSkippedCount = billedIds.countIds();
        submitReversals(found, billedIds, /* isRetry= */ true);
      } else if (!hasClosedIds) {
        return found;
      }
      found = findRecords(selection, waitForPlannedBatch());
      if (!found.getMissingBatches().equals(first.getMissingBatches())) {
        throw new ClusterException(
            "the reversal is published by batch=%d, but the archive lacks the batches that confirm it; see 'tally archive status'"
                .formatted(found.getBatch()));
      }
    }
  }

  private LoadedJob loadJob(JobStatus status) throws IOException {
    return new JobLoader(config.job())
        .loadVersion(
            JobVersions.createVersion(
                status.version(),
                status.job(),
                status.jarHash(),
                new JobParameters(status.parameters())),
            readJar(status));
  }

  private BilledLayout createLayout(LoadedJob job) {
    return archive.createLayout(job.pipeline().source().getInputSchema());
  }

  /** Below feature level 5, the leader may be of release 0.4, which serves no JAR. */
  private ByteSlice readJar(JobStatus status) throws IOException {
    if (status.jarHash().isEmpty()) {
      return ByteSlice.EMPTY;
    }
    if (registry.hasLevel5()) {
      return client.fetchJar(status.jarHash());
    }
    // A visible batch is archived, with the upgrades that precede it.
    waitForPlannedBatch();
    return new ArchivedJars(archive.store())
        .findJar(status.jarHash())
        .orElseThrow(
            () ->
                new ClusterException(
                    "the archive lacks the job's JAR with jar_hash=%s; run 'tally backup', and repeat the command (nothing was reversed)"
                        .formatted(status.jarHash())));
  }

  private long waitForPlannedBatch() {
    long batch = client.getPlannedBatch();
    client.waitUntilVisible(batch);
    checkNotPaused();
    return batch;
  }

  private void checkNotPaused() {
    if (new ArchiveClient(config, timeout).fetchStatus().state() == ArchiveStatus.State.PAUSED) {
      throw new ClusterException("the archive is paused; first run 'tally archive resume'");
    }
  }

  /**
   * A retry states that the workers skipped the ids. That is unknown for an original that precedes
   * a missing batch, which may have its reversal.
   */
  private void submitReversals(BilledIds found, RecordIdSet ids, boolean isRetry)
      throws IOException {
    long lastMissingBatch =
        found.getMissingBatches().stream().mapToLong(batches -> batches.end() - 1).max().orElse(0);
    long unreversedBatch = isRetry ? found.getBatch() : 0;
    Columns chunk = new Columns(archive.createLayout().getSchema(), 0);
    Consumer<Columns> addOriginals =
        originals -> {
          for (int row = 0; row < originals.getRowCount(); row++) {
            chunk.appendRow(originals, row);
            long maxBytes =
                (long) chunk.getRowCount() * chunk.getSchema().getFieldCount() * MAX_CELL_BYTES
                    + chunk.getStringByteCount();
            if (chunk.getRowCount() == ReversalCommands.MAX_ROW_COUNT
                || maxBytes >= JobCommands.MAX_PAYLOAD_BYTES / 2) {
              submitChunk(chunk, unreversedBatch);
            }
          }
        };
    found.visitOriginals(ids, isRetry ? lastMissingBatch : 0, addOriginals);
    submitChunk(chunk, unreversedBatch);
  }

  /** Returns once {@code chunk} is planned, and clears it. */
  private void submitChunk(Columns chunk, long unreversedBatch) {
    while (chunk.getRowCount() > 0) {
      try {
        client.submitCommand(
            ReversalCommands.createCommand(
                UUID.randomUUID().toString(),
                commandLayout.dropEqualOutputs(commandLayout.convertRecords(chunk)),
                versionNumber,
                unreversedBatch));
        chunk.clear();
      } catch (ClusterException failure) {
        // The leader refuses a command for an earlier version, as after a concurrent period close.
        JobStatus status = client.getStatus();
        if (status.version() == versionNumber) {
          throw failure;
        }
        try {
          commandLayout = createLayout(loadJob(status));
        } catch (IOException loadFailure) {
          throw new UncheckedIOException(loadFailure);
        }
        versionNumber = status.version();
      }
    }
  }
}
