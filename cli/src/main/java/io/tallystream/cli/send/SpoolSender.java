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
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Sends a spool with at most two chunks in flight, and resends what the cluster loses before its
 * publication.
 */
final class SpoolSender implements AutoCloseable {
  private static final int MAX_PENDING_RUNS = 20_000;
  private static final int MAX_BUCKET_ROW_COUNT = 1 << 17;

  private static final int MAX_FULL_RESEND_COUNT = 3;

  private record PendingRun(Future<?> acknowledgement, int rowCount) {}

  private final TallyClient client;
  private final ChunkSpool spool;
  private final Duration timeout;
  private final ProgressBar progress;
  private final Deque<PendingRun> pendingRuns = new ArrayDeque<>();
  private long acknowledgedCount;
  private Optional<WindowOrder> windowOrder = Optional.empty();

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

  /** Sets the order that protects the rows of a file that has no hold. */
  void setWindowOrder(WindowOrder order) {
    windowOrder = Optional.of(order);
  }

  /**
   * Sends the spool, and returns whether the cluster has confirmed its publication.
   *
   * @param hasWindows whether the job has windows, so that each stream's first record goes first
   * @param mayReuseIds whether the cluster may have other records under the ids of the spool
   */
  boolean sendRecords(
      boolean hasWindows,
      Optional<HoldPlan> holdPlan,
      Duration publicationTimeout,
      boolean mayReuseIds)
      throws IOException, InterruptedException {
    long changeCount = client.getConnectionChangeCount();
    if (holdPlan.isEmpty()) {
      // Only the order protects these rows, so it must not depend on this machine's clock.
      sendChunks(hasWindows, Long.MIN_VALUE, /* nowMillis= */ Long.MAX_VALUE, minMillis -> {});
      return awaitPublication(publicationTimeout, mayReuseIds, changeCount);
    }
    WatermarkHolder holder = holdPlan.get().createHolder();
    try (holder) {
      holder.startChunk(holdPlan.get().minMillis());
      sendChunks(
          true, holdPlan.get().minValidMillis(), System.currentTimeMillis(), holder::startChunk);
      boolean isPublished = awaitPublication(publicationTimeout, mayReuseIds, changeCount);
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
        windowOrder.map(WindowOrder::order).ifPresent(sorter::setOrder);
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

  /**
   * Returns false if the cluster leaves a query unanswered for {@code answerTimeout}. A query does
   * not report a lost record whose id another record has. Such a loss also ends the connection that
   * acknowledged the record, so with {@code mayReuseIds} all records are then sent again.
   *
   * @param initialChangeCount the client's count of connection changes before the first record
   */
  private boolean awaitPublication(
      Duration answerTimeout, boolean mayReuseIds, long initialChangeCount)
      throws IOException, InterruptedException {
    long changeCount = initialChangeCount;
    int fullResendCount = 0;
    try {
      while (true) {
        IdRangeSet missingIds = findMissingIds(answerTimeout, mayReuseIds);
        if (mayReuseIds && client.getConnectionChangeCount() != changeCount) {
          if (fullResendCount++ == MAX_FULL_RESEND_COUNT) {
            return false;
          }
          changeCount = client.getConnectionChangeCount();
          resendRecords(List::of);
        } else if (missingIds.isEmpty()) {
          return true;
        } else {
          resendRecords(missingIds::listOverlaps);
        }
      }
    } catch (TimeoutException | ExecutionException unanswered) {
      return false;
    }
  }

  /** With {@code awaitsEarlierInput}, it returns only once all acknowledged input is published. */
  private IdRangeSet findMissingIds(Duration answerTimeout, boolean awaitsEarlierInput)
      throws IOException, InterruptedException, TimeoutException, ExecutionException {
    IdRangeSet missingIds = new IdRangeSet();
    StreamKey stream = spool.getAssignedIds().stream();
    long skippedCount = spool.getAssignedIds().skippedCount();
    if (skippedCount > 0) {
      // Skipped rows are planned already, and any answer follows the publication of every plan.
      client
          .findMissingIds(
              List.of(new IdRange(stream.siteId(), stream.streamId(), skippedCount - 1, 1)))
          .get(answerTimeout.toMillis(), TimeUnit.MILLISECONDS);
    }
    try (DistinctIds ids = new DistinctIds(spool, MAX_BUCKET_ROW_COUNT)) {
      while (ids.hasNextPage() && !missingIds.isFull()) {
        IdRangeSet queriedIds = new IdRangeSet();
        while (ids.hasNextPage() && !queriedIds.isFull()) {
          queriedIds.addRanges(ids.readPage());
        }
        List<IdRange> ranges = new ArrayList<>(queriedIds.listRanges());
        if (awaitsEarlierInput && !ranges.isEmpty()) {
          // The client's own stream is unused, and an absent id waits for all earlier input.
          ranges.add(
              new IdRange(
                  ranges.get(0).siteId(), client.getStreamId(), IdRange.BARRIER_SEQUENCE, 1));
        }
        client.findMissingIds(ranges).get(answerTimeout.toMillis(), TimeUnit.MILLISECONDS).stream()
            .filter(range -> range.streamId() != client.getStreamId())
            .forEach(missingIds::addRange);
      }
    }
    return missingIds;
  }

  /** {@code selectIds} returns the parts of a run that are sent again. */
  private void resendRecords(Function<IdRange, List<IdRange>> selectIds)
      throws IOException, InterruptedException {
    spool.restartReading();
    while (spool.hasNextChunk()) {
      Chunk chunk = spool.readChunk().selectFields(spool.getNamedSchema());
      int sentRunCount = 0;
      for (Run run : listRuns(chunk)) {
        for (IdRange lost :
            selectIds.apply(
                new IdRange(run.siteId(), run.streamId(), run.firstSequence(), run.rowCount()))) {
          int firstRow = run.firstRow() + (int) (lost.firstSequence() - run.firstSequence());
          acknowledgedCount -= lost.count();
          sentRunCount++;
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
      awaitAcknowledgements(sentRunCount);
    }
    awaitAcknowledgements(0);
  }

  @Override
  public void close() {
    client.close();
  }

  private void sendChunk(Chunk spooled, boolean hasWindows) throws InterruptedException {
    Chunk chunk = spooled.selectFields(spool.getNamedSchema());
    if (windowOrder.isPresent()) {
      sendRuns(chunk, listRuns(chunk));
      awaitAcknowledgements(0);
    } else if (hasWindows) {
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

  private List<Run> listRuns(Chunk chunk) {
    return windowOrder.map(order -> order.interleaveRuns(chunk)).orElse(chunk.runs());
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
