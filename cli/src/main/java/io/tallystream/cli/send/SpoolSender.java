package io.tallystream.cli.send;

import io.tallystream.client.ClientOptions;
import io.tallystream.client.TallyClient;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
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
   * @param hasWindows whether the job has windows, so that each stream's first record goes first
   */
  List<Run> sendRecords(boolean hasWindows, Optional<HoldPlan> holdPlan)
      throws IOException, InterruptedException {
    if (holdPlan.isEmpty()) {
      return sendChunks(hasWindows, Long.MIN_VALUE, minMillis -> {});
    }
    WatermarkHolder holder = holdPlan.get().createHolder();
    try (holder) {
      holder.startChunk(holdPlan.get().minMillis());
      List<Run> lastRuns = sendChunks(true, holdPlan.get().minValidMillis(), holder::startChunk);
      holder.removeHold();
      return lastRuns;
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
  private List<Run> sendChunks(boolean hasWindows, long minValidMillis, LongConsumer onProgress)
      throws IOException, InterruptedException {
    List<Run> lastRuns = List.of();
    int bucketRowCount = computeBucketRowCount(spool);
    if (hasWindows && spool.getRecordCount() > bucketRowCount) {
      try (EventTimeSorter sorter =
          new EventTimeSorter(spool, bucketRowCount, minValidMillis, System.currentTimeMillis())) {
        sorter.distributeRecords();
        while (sorter.hasNextChunk()) {
          onProgress.accept(sorter.findMinRemainingMillis());
          lastRuns = sendChunk(sorter.readChunk(), true);
        }
      }
    } else if (spool.getChunkCount() > 1 && spool.getGapCount() >= IdSorter.MIN_GAP_COUNT) {
      try (IdSorter sorter = new IdSorter(spool, bucketRowCount)) {
        sorter.distributeRecords();
        while (sorter.hasNextChunk()) {
          lastRuns = sendChunk(sorter.readChunk(), hasWindows);
        }
      }
    } else {
      while (spool.hasNextChunk()) {
        lastRuns = sendChunk(spool.readChunk(), hasWindows);
      }
    }
    awaitAcknowledgements(0);
    return lastRuns;
  }

  @Override
  public void close() {
    client.close();
  }

  private List<Run> sendChunk(Chunk chunk, boolean hasWindows) throws InterruptedException {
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
