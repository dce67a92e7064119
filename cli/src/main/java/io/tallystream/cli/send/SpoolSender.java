package io.tallystream.cli.send;

import io.tallystream.client.ClientOptions;
import io.tallystream.client.IdRangeSet;
import io.tallystream.client.TallyClient;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.site.IdRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;

/**
 * Sends a spool with at most two chunks in flight, and resends what the cluster loses before its
 * publication.
 */
final class SpoolSender implements AutoCloseable {
  private static final int MAX_PENDING_RUNS = 20_000;
  private static final int MAX_BUCKET_ROW_COUNT = 1 << 17;

  private record PendingRun(Future<?> acknowledgement, int rowCount) {}

  private final TallyClient client;
  private final ChunkSpool spool;
  private final Duration timeout;
  private final ProgressBar progress;
  private final Deque<PendingRun> pendingRuns = new ArrayDeque<>();
  private long acknowledgedCount;

  /** Fails once no record has been acknowledged for {@code timeout}. */
  SpoolSender(ClientOptions options, ChunkSpool spool, Duration timeout, ProgressBar progress) {
    // The client's own bound would block without a timeout.
    client =
        TallyClient.connect(
            options.withSchema(spool.getNamedSchema()).withMaxPendingBytes(Integer.MAX_VALUE));
    this.spool = spool;
    this.timeout = timeout;
    this.progress = progress;
  }

  /**
   * Sends the spool, and returns whether the cluster has confirmed its publication.
   *
   * @param hasWindows whether the job has windows, so that each stream's first record goes first
   */
  boolean sendRecords(boolean hasWindows, Optional<HoldPlan> holdPlan, Duration publicationTimeout)
      throws IOException, InterruptedException {
    if (holdPlan.isEmpty()) {
      // Only the order protects these rows, so it must not depend on this machine's clock.
      sendChunks(hasWindows, Long.MIN_VALUE, /* nowMillis= */ Long.MAX_VALUE, minMillis -> {});
      return awaitPublication(publicationTimeout);
    }
    WatermarkHolder holder = holdPlan.get().createHolder();
    try (holder) {
      holder.startChunk(holdPlan.get().minMillis());
      sendChunks(
          true, holdPlan.get().minValidMillis(), System.currentTimeMillis(), holder::startChunk);
      boolean isPublished = awaitPublication(publicationTimeout);
      holder.removeHold();
      return isPublished;
    } catch (ClusterException failure) {
      throw holder.addNextStep(failure);
    }
  }

  /** Wide records have smaller chunks, and a bucket may reach twice its intended size. */
  static int computeBucketRowCount(ChunkSpool spool) {
    return spool.getChunkCount() > 1
        ? (int)
            Math.min(MAX_BUCKET_ROW_COUNT, 1 + spool.getRecordCount() / spool.getChunkCount() / 2)
        : MAX_BUCKET_ROW_COUNT;
  }

  /** {@code onProgress} receives the earliest valid event time of the unacknowledged rows. */
  private void sendChunks(
      boolean hasWindows, long minValidMillis, long nowMillis, LongConsumer onProgress)
      throws IOException, InterruptedException {
    int bucketRowCount = computeBucketRowCount(spool);
    if (hasWindows && spool.getRecordCount() > bucketRowCount) {
      try (EventTimeSorter sorter =
          new EventTimeSorter(spool, bucketRowCount, minValidMillis, nowMillis)) {
        sorter.distributeRecords();
        while (sorter.hasNextChunk()) {
          onProgress.accept(sorter.findMinRemainingMillis());
          sendChunk(sorter.readChunk(), true);
        }
      }
    } else if (spool.getChunkCount() > 1 && spool.getGapCount() >= IdSorter.MIN_GAP_COUNT) {
      try (IdSorter sorter = new IdSorter(spool, bucketRowCount)) {
        sorter.distributeRecords();
        while (sorter.hasNextChunk()) {
          sendChunk(sorter.readChunk(), hasWindows);
        }
      }
    } else {
      while (spool.hasNextChunk()) {
        sendChunk(spool.readChunk(), hasWindows);
      }
    }
    awaitAcknowledgements(0);
  }

  /** Returns false if the cluster leaves a query unanswered for {@code answerTimeout}. */
  private boolean awaitPublication(Duration answerTimeout)
      throws IOException, InterruptedException {
    try {
      while (resendRecords(findMissingIds(answerTimeout))) {
        awaitAcknowledgements(0);
      }
      return true;
    } catch (TimeoutException | ExecutionException unanswered) {
      return false;
    }
  }

  private IdRangeSet findMissingIds(Duration answerTimeout)
      throws IOException, InterruptedException, TimeoutException, ExecutionException {
    IdRangeSet missingIds = new IdRangeSet();
    StreamKey stream = spool.getAssignedIds().stream();
    if (spool.getAssignedIds().skippedCount() > 0) {
      // Skipped rows are planned already, and any answer follows the publication of every plan.
      client
          .findMissingIds(List.of(new IdRange(stream.siteId(), stream.streamId(), 0, 1)))
          .get(answerTimeout.toMillis(), TimeUnit.MILLISECONDS);
    }
    try (DistinctIds ids = new DistinctIds(spool, MAX_BUCKET_ROW_COUNT)) {
      while (ids.hasNextPage() && !missingIds.isFull()) {
        IdRangeSet queriedIds = new IdRangeSet();
        while (ids.hasNextPage() && !queriedIds.isFull()) {
          queriedIds.addRanges(ids.readPage());
        }
        missingIds.addRanges(
            client
                .findMissingIds(queriedIds.listRanges())
                .get(answerTimeout.toMillis(), TimeUnit.MILLISECONDS));
      }
    }
    return missingIds;
  }

  /** Returns false if {@code ids} is empty. */
  private boolean resendRecords(IdRangeSet ids) throws IOException, InterruptedException {
    spool.restartReading();
    while (!ids.isEmpty() && spool.hasNextChunk()) {
      Chunk chunk = spool.readChunk().selectFields(spool.getNamedSchema());
      for (Run run : chunk.runs()) {
        for (IdRange lost :
            ids.listOverlaps(
                new IdRange(run.siteId(), run.streamId(), run.firstSequence(), run.rowCount()))) {
          int firstRow = run.firstRow() + (int) (lost.firstSequence() - run.firstSequence());
          acknowledgedCount -= lost.count();
          sendRun(
              chunk,
              new Run(
                  run.siteId(),
                  run.streamId(),
                  lost.firstSequence(),
                  firstRow,
                  (int) lost.count()));
        }
      }
    }
    return !ids.isEmpty();
  }

  @Override
  public void close() {
    client.close();
  }

  private void sendChunk(Chunk spooled, boolean hasWindows) throws InterruptedException {
    Chunk chunk = spooled.selectFields(spool.getNamedSchema());
    if (hasWindows) {
      WatermarkOrder order = WatermarkOrder.splitChunk(chunk);
      // A single run stays one frame, whose rows are planned together.
      for (List<Run> runs :
          chunk.runs().size() == 1
              ? List.of(chunk.runs())
              : List.of(order.firstRecords(), order.remainingRuns())) {
        sendRuns(chunk, runs);
        awaitAcknowledgements(0);
      }
    } else {
      sendRuns(chunk, chunk.runs());
    }
    awaitAcknowledgements(chunk.runs().size());
  }

  private void sendRuns(Chunk chunk, List<Run> runs) throws InterruptedException {
    for (Run run : runs) {
      sendRun(chunk, run);
    }
  }

  private void sendRun(Chunk chunk, Run run) throws InterruptedException {
    Future<?> acknowledgement =
        client.sendRecords(
            run.siteId(),
            run.streamId(),
            run.firstSequence(),
            chunk.records(),
            run.firstRow(),
            run.rowCount());
    pendingRuns.addLast(new PendingRun(acknowledgement, run.rowCount()));
    awaitAcknowledgements(MAX_PENDING_RUNS);
  }

  private void awaitAcknowledgements(int maxPendingCount) throws InterruptedException {
    while (pendingRuns.size() > maxPendingCount) {
      PendingRun oldest = pendingRuns.removeFirst();
      try {
        oldest.acknowledgement().get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException expired) {
        throw createFailure(
            "no acknowledgement within %d ms (last problem: %s)"
                .formatted(timeout.toMillis(), client.getLastProblem()),
            expired);
      } catch (ExecutionException refused) {
        throw createFailure(
            String.valueOf(Objects.requireNonNull(refused.getCause()).getMessage()), refused);
      }
      acknowledgedCount += oldest.rowCount();
      progress.updateProgress(acknowledgedCount, spool.getRecordCount(), acknowledgedCount);
    }
  }

  private ClusterException createFailure(String reason, Exception cause) {
    return new ClusterException(
        "%s; %d of %d records are acknowledged, and sending the file again bills none twice"
            .formatted(reason, acknowledgedCount, spool.getRecordCount()),
        cause);
  }
}
