package io.tallystream.worker.storage;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ComparisonCommand;
import io.tallystream.protocol.proto.ComparisonResult;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ResendReport;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a worker's two steps of a {@link ComparisonCommand}: it reads and forwards the resends, and
 * it compares forwarded resends with their originals. A step skips the blocks that it cannot read
 * and whatever exceeds its limits, and the leader requests those records again.
 */
final class ComparisonRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ComparisonRunner.class);
  private static final long MAX_MESSAGE_BYTES = 2 << 20;
  private static final long MAX_READ_BYTES = 64 << 20;
  private static final int MAX_PENDING_COUNT = 4096;

  /** One element of each of a command's lists. */
  private record Comparison(FrameRange resend, FrameRange original, ByteString resendBody) {
    boolean hasOriginal() {
      return original.count() > 0;
    }
  }

  /** The comparisons whose resends, or whose originals, are in one block. */
  private static final class BlockGroup {
    final BlockKey key;
    final WorkerStorage.Reader reader;
    final List<Comparison> comparisons = new ArrayList<>();

    /** From the cache, or set by the task that reads the block. */
    @Nullable BlockFrames frames;

    BlockGroup(BlockKey key, WorkerStorage.Reader reader, @Nullable BlockFrames frames) {
      this.key = key;
      this.reader = reader;
      this.frames = frames;
    }
  }

  private interface Step {
    /** Handles one comparison, and returns the bytes that it added to the outgoing message. */
    long runStep(Comparison comparison, ByteSlice storedBody);
  }

  private final WorkerContext context;
  private final BlockStore blocks;
  private final Schema schema;

  /** Resends trickle in for seconds after their originals, and each round needs the same blocks. */
  private final BoundedCache<BlockKey, BlockFrames> frameCache;

  private int pendingCount;

  ComparisonRunner(WorkerContext context, BlockStore blocks, Schema schema) {
    this.context = context;
    this.blocks = blocks;
    this.schema = schema;
    frameCache =
        new BoundedCache<>(
            context.getBufferSetting(StorageSettings.BLOCK_CACHE_BYTES) / 2,
            Timeouts.RESTART_MILLIS,
            BlockFrames::getRetainedBytes);
    context
        .getEventLoop()
        .scheduleRepeating(
            Timeouts.RESTART_MILLIS, () -> frameCache.evictEntries(context.getMonotonicMillis()));
  }

  void forwardResends(String leader, ComparisonCommand command) {
    List<BlockGroup> groups = groupByBlock(listComparisons(command), Comparison::resend);
    submitTask(
        command.getOriginalReplica(),
        Priority.QUERY,
        groups,
        () -> {
          ComparisonCommand.Builder forwarded = command.toBuilder().setLeader(leader);
          List<FrameRange> resends = new ArrayList<>();
          List<FrameRange> originals = new ArrayList<>();
          runSteps(
              groups,
              Comparison::resend,
              (comparison, body) -> {
                // A copy, so that the message does not retain every block that was read.
                forwarded.addResendBodies(ByteString.copyFrom(body.asByteBuffer()));
                resends.add(comparison.resend());
                originals.add(comparison.original());
                return body.length();
              });
          forwarded
              .setResends(FrameRange.encodeRanges(resends))
              .setOriginals(FrameRange.encodeRanges(originals));
          return Envelope.newBuilder().setForwardedComparisons(forwarded).build();
        });
  }

  void compareResends(ComparisonCommand command) {
    Map<Boolean, List<Comparison>> byHasOriginal =
        listComparisons(command).stream()
            .collect(Collectors.partitioningBy(Comparison::hasOriginal));
    List<BlockGroup> groups =
        groupByBlock(byHasOriginal.getOrDefault(true, List.of()), Comparison::original);
    submitTask(
        command.getLeader(),
        Priority.CONTROL,
        groups,
        () -> {
          RecordComparator comparator = new RecordComparator(schema);
          ResendReport.Builder report =
              ResendReport.newBuilder().setRequestId(command.getRequestId());
          for (Comparison comparison : byHasOriginal.getOrDefault(false, List.of())) {
            addComparisonResults(comparator, comparison, null, report);
          }
          runSteps(
              groups,
              Comparison::original,
              (comparison, body) -> addComparisonResults(comparator, comparison, body, report));
          return Envelope.newBuilder().setResendReport(report).build();
        });
  }

  private static List<Comparison> listComparisons(ComparisonCommand command) {
    List<FrameRange> resends = FrameRange.decodeRanges(command.getResends());
    List<FrameRange> originals = FrameRange.decodeRanges(command.getOriginals());
    List<Comparison> comparisons = new ArrayList<>(resends.size());
    for (int index = 0; index < resends.size(); index++) {
      ByteString body =
          command.getResendBodiesCount() == 0 ? ByteString.EMPTY : command.getResendBodies(index);
      comparisons.add(new Comparison(resends.get(index), originals.get(index), body));
    }
    return comparisons;
  }

  private static long addComparisonResults(
      RecordComparator comparator,
      Comparison comparison,
      @Nullable ByteSlice acceptedBody,
      ResendReport.Builder report) {
    List<ComparisonResult> comparisonResults =
        comparator.compareRecords(
            comparison.resend(), ByteStrings.toSlice(comparison.resendBody()), acceptedBody);
    report.addAllComparisonResults(comparisonResults);
    return comparisonResults.stream().mapToLong(ComparisonResult::getSerializedSize).sum();
  }

  private List<BlockGroup> groupByBlock(
      List<Comparison> comparisons, Function<Comparison, FrameRange> side) {
    Map<BlockKey, BlockGroup> groups = new LinkedHashMap<>();
    for (Comparison comparison : comparisons) {
      FrameRange records = side.apply(comparison);
      groups
          .computeIfAbsent(
              new BlockKey(records.segment(), records.blockIndex()),
              key -> new BlockGroup(key, blocks.createReader(key), frameCache.findValue(key)))
          .comparisons
          .add(comparison);
    }
    return List.copyOf(groups.values());
  }

  private void runSteps(List<BlockGroup> groups, Function<Comparison, FrameRange> side, Step step) {
    long messageBytes = 0;
    long readBytes = 0;
    for (BlockGroup group : groups) {
      BlockFrames frames = group.frames;
      if (frames == null) {
        try {
          frames = new BlockFrames(schema, group.reader.readAll().get(0));
        } catch (IOException unreadable) {
          continue;
        }
        group.frames = frames;
      }
      for (Comparison comparison : group.comparisons) {
        messageBytes += step.runStep(comparison, frames.readBody(side.apply(comparison)));
        if (messageBytes >= MAX_MESSAGE_BYTES) {
          return;
        }
      }
      readBytes += frames.getBodyBytes();
      if (readBytes >= MAX_READ_BYTES) {
        return;
      }
    }
  }

  private void submitTask(
      String recipient, Priority priority, List<BlockGroup> groups, Callable<Envelope> task) {
    if (pendingCount >= MAX_PENDING_COUNT) {
      return;
    }
    pendingCount++;
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            task,
            envelope -> {
              pendingCount--;
              groups.forEach(this::cacheFrames);
              context.messenger().sendMessage(recipient, priority, envelope);
            },
            failure -> {
              pendingCount--;
              LOGGER.warn("Comparison of resends failed: {}", failure.toString());
            });
  }

  private void cacheFrames(BlockGroup group) {
    if (group.frames != null && frameCache.findValue(group.key) == null) {
      frameCache.putValue(group.key, group.frames, context.getMonotonicMillis());
    }
  }
}
