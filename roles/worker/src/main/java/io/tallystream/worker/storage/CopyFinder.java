package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.CopyQuery;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ResendReport;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers the leader's queries for the frames that have given ids. Only a query indexes blocks, and
 * only an exhaustive one indexes replicas, so a cluster without resends does no work here.
 */
final class CopyFinder {
  private static final long PAGE_BYTES = 32 << 20;
  private static final int MAX_REPORTED_COPIES = 1 << 17;

  private record Source(StoredBlob block, @Nullable ByteSlice cachedRuns) {}

  private record Request(String leader, CopyQuery query) {}

  private record SearchResult(ResendReport.Builder report, List<StoredBlob> failedBlocks) {}

  private final WorkerContext context;
  private final BlockStore blocks;
  private final Metric indexBytesGauge;
  private final Metric evictionCount;

  /** Used by one compute task at a time. */
  private final FrameIndex index;

  /** When the read failed that keeps each of these blocks out of the index. */
  private final Map<StoredBlob, Long> failureMillisByBlock = new LinkedHashMap<>();

  private boolean searching;
  private @Nullable Request nextRequest;

  CopyFinder(WorkerContext context, BlockStore blocks) {
    this.context = context;
    this.blocks = blocks;
    index = new FrameIndex(StorageSettings.getFrameIndexBytes(context));
    indexBytesGauge = context.getMetric("frame_index_bytes", "Heap of the index of stored frames.");
    evictionCount =
        context.getMetric(
            "frame_index_evictions_total",
            "Times that the index of stored frames dropped its oldest blocks.");
  }

  /** A query that arrives during a search replaces any other that waits. */
  void handleQuery(String leader, CopyQuery query) {
    nextRequest = new Request(leader, query);
    startSearch();
  }

  private void startSearch() {
    Request request = nextRequest;
    if (searching || request == null) {
      return;
    }
    nextRequest = null;
    searching = true;
    CopyQuery query = request.query();
    UnindexedBlocks unindexed = blocks.getUnindexedBlocks();
    failureMillisByBlock.keySet().removeIf(block -> block.deleted || !block.readFailed);
    List<Source> page =
        unindexed.takePage(query.getExhaustive(), PAGE_BYTES).stream()
            .map(block -> new Source(block, blocks.findCachedRuns(block)))
            .toList();
    boolean indexing = unindexed.hasBlocks(query.getExhaustive());
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> {
              List<StoredBlob> failedBlocks = new ArrayList<>();
              page.forEach(source -> indexBlock(source, failedBlocks));
              return new SearchResult(findCopies(query).setIndexing(indexing), failedBlocks);
            },
            result -> {
              searching = false;
              long nowMillis = context.getMonotonicMillis();
              result.failedBlocks().forEach(block -> failureMillisByBlock.put(block, nowMillis));
              ResendReport.Builder report =
                  result.report().setHasUnreadableBlocks(hasRecentFailure(nowMillis));
              indexBytesGauge.set(index.estimateHeapBytes());
              evictionCount.set(index.getEvictionCount());
              context
                  .messenger()
                  .sendMessage(request.leader(), Envelope.newBuilder().setResendReport(report));
              startSearch();
            });
  }

  private boolean hasRecentFailure(long nowMillis) {
    return failureMillisByBlock.entrySet().stream()
        .anyMatch(
            failure ->
                !failure.getKey().deleted
                    && nowMillis - failure.getValue() < Timeouts.ORIGINAL_MILLIS);
  }

  private void indexBlock(Source source, List<StoredBlob> failedBlocks) {
    if (!index.acceptsBlock(source.block()) || index.containsBlock(source.block())) {
      return;
    }
    try {
      ByteSlice runs = source.cachedRuns();
      if (runs == null) {
        runs = Block.decodeBlock(blocks.getStore().readPayload(source.block())).encodedRuns();
      }
      index.addBlock(source.block(), runs);
    } catch (IOException failure) {
      // The block was deleted or is damaged, or it is queued again once a read of it succeeds.
      failedBlocks.add(source.block());
    }
  }

  private ResendReport.Builder findCopies(CopyQuery query) {
    List<FrameRange> copies =
        index.findFrames(RunList.decodeRuns(query.getRuns()), MAX_REPORTED_COPIES);
    return ResendReport.newBuilder()
        .setRequestId(query.getRequestId())
        .setCopies(FrameRange.encodeRanges(copies))
        .setTruncated(copies.size() == MAX_REPORTED_COPIES);
  }
}
