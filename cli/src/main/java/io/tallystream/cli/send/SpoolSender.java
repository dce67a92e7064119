package io.tallystream.cli.send;

import io.tallystream.cli.send.IdStore.IdRange;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.Frame;
import io.tallystream.client.TallyClient;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.job.SourceBacklogClient;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends a spool with at most two chunks in flight, and waits for every acknowledgement. */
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
  private long duplicateCount;

  /** Fails once no record has been acknowledged for {@code timeout}. */
  SpoolSender(ClientOptions options, ChunkSpool spool, Duration timeout, ProgressBar progress) {
    // The client's own bound would block without a timeout.
    client = TallyClient.connect(options.withMaxPendingBytes(Integer.MAX_VALUE));
    this.spool = spool;
    this.timeout = timeout;
    this.progress = progress;
  }

  /**
   * Sends the spool, and returns the runs of its last chunk.
   *
   * @param backlogClient for a job with windows, whose records are also sent in order of event time
   * @param duplicateCount the number of records that an earlier send may have sent
   * @param holdMemoryShare the result of {@link HoldMemoryCheck}
   */
  List<Run> sendRecords(
      @Nullable SourceBacklogClient backlogClient, long duplicateCount, double holdMemoryShare)
      throws IOException, InterruptedException {
    this.duplicateCount = duplicateCount;
    // The rows of a small file arrive together.
    if (backlogClient == null
        || (spool.getRecordCount() <= SpoolWriter.MAX_RUN_LENGTH && spool.getChunkCount() <= 1)) {
      return sendChunks(backlogClient != null, null);
    }
    // A repeated send replaces the report of one that was interrupted.
    UUID sourceId = new UUID(spool.getRecordCount(), spool.getContentHash());
    try (WatermarkHold hold =
        new WatermarkHold(
            ageMillis -> backlogClient.sendReport(sourceId, ageMillis),
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            holdMemoryShare)) {
      List<Run> lastRuns = sendChunks(true, hold);
      hold.reportFinished();
      if (hold.mayHaveLateRows()) {
        progress.printLine(
            "warning: the watermark stopped waiting for this file to protect the workers' memory, so rows that are out of time order may be rejected as late; check the rejects, and sort later files by event time (%s)"
                .formatted(HoldMemoryCheck.SORTED_IDS_ADVICE));
      }
      return lastRuns;
    }
  }

  /** Wide records have smaller chunks, and a bucket may reach twice its intended size. */
  static int computeBucketRowCount(ChunkSpool spool) {
    return spool.getChunkCount() > 1
        ? (int)
            Math.min(MAX_BUCKET_ROW_COUNT, 1 + spool.getRecordCount() / spool.getChunkCount() / 2)
        : MAX_BUCKET_ROW_COUNT;
  }

  private List<Run> sendChunks(boolean holdsWatermark, @Nullable WatermarkHold hold)
      throws IOException, InterruptedException {
    List<Run> lastRuns = List.of();
    int bucketRowCount = computeBucketRowCount(spool);
    if (hold != null
        && spool.getRecordCount() > bucketRowCount
        && spool.getSchema().findEventTimeIndex() >= 0) {
      try (EventTimeSorter sorter =
          new EventTimeSorter(spool, bucketRowCount, System.currentTimeMillis())) {
        sorter.distributeRecords();
        while (sorter.hasNextChunk()) {
          long minUnsentMillis = sorter.findMinRemainingMillis();
          Chunk chunk = sorter.readChunk();
          hold.startChunk(minUnsentMillis, sorter.summarizeTimes(chunk).getMax(), isResending());
          lastRuns = sendChunk(chunk, true);
        }
      }
    } else if (spool.getChunkCount() > 1 && spool.getGapCount() >= IdSorter.MIN_GAP_COUNT) {
      holdWholeFile(hold);
      try (IdSorter sorter = new IdSorter(spool, bucketRowCount)) {
        sorter.distributeRecords();
        while (sorter.hasNextChunk()) {
          lastRuns = sendChunk(sorter.readChunk(), holdsWatermark);
        }
      }
    } else {
      holdWholeFile(hold);
      while (spool.hasNextChunk()) {
        lastRuns = sendChunk(spool.readChunk(), holdsWatermark);
      }
    }
    awaitAcknowledgements(0);
    return lastRuns;
  }

  /** Sends each id as a source error with {@code reason}, and waits for the acknowledgements. */
  void sendRejectedIds(List<IdRange> ranges, String reason) throws InterruptedException {
    for (IdRange range : ranges) {
      for (long offset = 0; offset < range.count(); offset++) {
        Frame frame =
            Frame.createReject(
                range.siteId(), range.streamId(), range.firstSequence() + offset, reason);
        pendingRuns.addLast(new PendingRun(client.sendFrames(List.of(frame)), 0));
        awaitAcknowledgements(MAX_PENDING_RUNS);
      }
    }
    awaitAcknowledgements(0);
  }

  @Override
  public void close() {
    client.close();
  }

  private boolean isResending() {
    return acknowledgedCount < duplicateCount && duplicateCount < spool.getRecordCount();
  }

  private void holdWholeFile(@Nullable WatermarkHold hold) {
    if (hold != null) {
      hold.startChunk(Long.MIN_VALUE, Long.MAX_VALUE, isResending());
    }
  }

  private List<Run> sendChunk(Chunk chunk, boolean holdsWatermark) throws InterruptedException {
    if (holdsWatermark) {
      WatermarkOrder order = WatermarkOrder.splitChunk(chunk);
      for (List<Run> runs : List.of(order.firstRecords(), order.remainingRuns())) {
        sendRuns(chunk, runs);
        awaitAcknowledgements(0);
      }
    } else {
      sendRuns(chunk, chunk.runs());
    }
    awaitAcknowledgements(chunk.runs().size());
    return chunk.runs();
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
