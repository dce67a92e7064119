package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.RunPage;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Answers the leader's requests for runs without blocking. Runs that are not cached are loaded in
 * the background, and a repeat of the request gets them.
 */
final class RunPageSource {
  private static final int MAX_CONCURRENT_LOADS = 4;

  /** How many times the page size in block bytes one load reads, one block at a time. */
  private static final int LOAD_FACTOR = 32;

  private final WorkerContext context;
  private final BlockStore blocks;
  private final long pageBytes;
  private final Metric loadCount;
  private final Set<SegmentId> loadingSegments = new TreeSet<>();

  /** By segment, the result of its last load. Kept apart so that new blocks cannot evict it. */
  private final Map<SegmentId, Map<StoredBlob, ByteSlice>> loadedRuns = new HashMap<>();

  RunPageSource(WorkerContext context, BlockStore blocks) {
    this.context = context;
    this.blocks = blocks;
    pageBytes = context.getSetting(StorageSettings.RUN_PAGE_BYTES);
    loadCount = context.getMetric("run_page_loads_total", "Run pages that were read from disk.");
  }

  List<RunPage> createPages(List<BlockInterval> requests) {
    List<RunPage> pages = new ArrayList<>();
    long remainingBytes = pageBytes;
    for (BlockInterval request : requests) {
      SegmentId segment = SegmentId.fromProto(request.getSegment());
      RunPage.Builder page = RunPage.newBuilder();
      for (StoredBlob record : blocks.getLeadingRecords(request)) {
        if (remainingBytes <= 0) {
          break;
        }
        ByteSlice runs = findRuns(segment, record);
        if (runs == null) {
          long start = request.getStart() + page.getBlockRunsCount();
          loadRuns(segment, request.toBuilder().setStart(start).build());
          break;
        }
        page.addBlockRuns(ByteStrings.wrapSlice(runs)).addBlockBytes(record.payloadLength);
        remainingBytes -= runs.length();
      }
      if (page.getBlockRunsCount() > 0) {
        long end = request.getStart() + page.getBlockRunsCount();
        pages.add(page.setBlocks(request.toBuilder().setEnd(end)).build());
      }
    }
    return pages;
  }

  private @Nullable ByteSlice findRuns(SegmentId segment, StoredBlob record) {
    ByteSlice cached = blocks.findCachedRuns(record);
    Map<StoredBlob, ByteSlice> loaded = loadedRuns.get(segment);
    return cached != null || loaded == null ? cached : loaded.get(record);
  }

  private void loadRuns(SegmentId segment, BlockInterval interval) {
    if (loadingSegments.size() >= MAX_CONCURRENT_LOADS || !loadingSegments.add(segment)) {
      return;
    }
    loadCount.increment();
    List<StoredBlob> records =
        StoredBlobReader.selectPage(blocks.getLeadingRecords(interval), LOAD_FACTOR * pageBytes);
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> readRuns(records),
            runs -> {
              loadingSegments.remove(segment);
              loadedRuns.put(segment, runs);
              // Emptying the map, rather than removing it, spares a newer load of the segment.
              context.getEventLoop().schedule(Timeouts.LOSS_MILLIS, runs::clear);
            });
  }

  private Map<StoredBlob, ByteSlice> readRuns(List<StoredBlob> records) {
    Map<StoredBlob, ByteSlice> runsByRecord = new HashMap<>();
    long byteCount = 0;
    try {
      for (int index = 0; index < records.size() && byteCount < pageBytes; index++) {
        ByteSlice runs = BlockStore.copyRuns(blocks.getStore().readPayload(records.get(index)));
        runsByRecord.put(records.get(index), runs);
        byteCount += runs.length();
      }
    } catch (IOException ignored) {
      // The block was released, or it is damaged and leaves the inventory. The page ends before it.
    }
    return runsByRecord;
  }
}
