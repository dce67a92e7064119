package peers;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** Replayable source. Subtask i emits every stride-th record index, from firstIndex + i. */
final class UsageSource implements Source<long[], UsageSource.Offset, UsageSource.Offset> {
  /** Total rate in records/s from startNanos; recordsPerSecond = 0 disables the limit. */
  record RateLimit(long recordsPerSecond, long startNanos) {}

  record Offset(long nextIndex) implements SourceSplit {
    @Override
    public String splitId() {
      return "offset";
    }
  }

  static final Map<Integer, Long> NEXT_INDEXES = new ConcurrentHashMap<>();
  static final RateLimit PRELOAD_ONLY = new RateLimit(0, 0);
  static volatile RateLimit rateLimit = PRELOAD_ONLY;
  private static final int RECORDS_PER_POLL = 64;

  private final long firstIndex;
  private final int stride;

  UsageSource(long firstIndex, int stride) {
    this.firstIndex = firstIndex;
    this.stride = stride;
  }

  private final class Reader implements SourceReader<long[], Offset> {
    private final int subtaskIndex;
    private final long[] usage = new long[4];
    private long nextIndex;
    private RateLimit activeLimit;
    private long emittedCount;

    Reader(int subtaskIndex) {
      this.subtaskIndex = subtaskIndex;
      nextIndex = firstIndex + subtaskIndex;
    }

    @Override
    public InputStatus pollNext(ReaderOutput<long[]> output) {
      if (activeLimit != rateLimit) {
        activeLimit = rateLimit;
        emittedCount = 0;
      }
      double elapsedSeconds = (System.nanoTime() - activeLimit.startNanos()) / 1e9;
      boolean isThrottled =
          activeLimit.recordsPerSecond() == 0
              ? activeLimit == PRELOAD_ONLY && nextIndex >= 0
              : emittedCount > elapsedSeconds * activeLimit.recordsPerSecond() / stride;
      if (isThrottled) {
        return InputStatus.NOTHING_AVAILABLE;
      }
      for (int i = 0; i < RECORDS_PER_POLL; i++, nextIndex += stride) {
        usage[0] = UsageGenerator.getSubscriberId(nextIndex);
        usage[1] = UsageGenerator.getEventTimeMs(nextIndex);
        usage[2] = UsageGenerator.getUplinkBytes(nextIndex);
        usage[3] = UsageGenerator.getDownlinkBytes(nextIndex);
        output.collect(usage);
      }
      emittedCount += RECORDS_PER_POLL;
      NEXT_INDEXES.put(subtaskIndex, nextIndex);
      return InputStatus.MORE_AVAILABLE;
    }

    @Override
    public CompletableFuture<Void> isAvailable() {
      return new CompletableFuture<Void>().completeOnTimeout(null, 10, TimeUnit.MILLISECONDS);
    }

    @Override
    public List<Offset> snapshotState(long checkpointId) {
      return List.of(new Offset(nextIndex));
    }

    @Override
    public void addSplits(List<Offset> splits) {
      nextIndex = splits.get(0).nextIndex();
    }

    @Override
    public void start() {}

    @Override
    public void notifyNoMoreSplits() {}

    @Override
    public void close() {}
  }

  /** Each reader owns its offset, so the enumerator has no state. */
  private static final class StatelessEnumerator implements SplitEnumerator<Offset, Offset> {
    @Override
    public void start() {}

    @Override
    public void handleSplitRequest(int subtaskIndex, String hostname) {}

    @Override
    public void addSplitsBack(List<Offset> splits, int subtaskIndex) {}

    @Override
    public void addReader(int subtaskIndex) {}

    @Override
    public Offset snapshotState(long checkpointId) {
      return new Offset(0);
    }

    @Override
    public void close() {}
  }

  private static final class OffsetSerializer implements SimpleVersionedSerializer<Offset> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(Offset offset) {
      return ByteBuffer.allocate(Long.BYTES).putLong(offset.nextIndex()).array();
    }

    @Override
    public Offset deserialize(int version, byte[] bytes) {
      return new Offset(ByteBuffer.wrap(bytes).getLong());
    }
  }

  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public SourceReader<long[], Offset> createReader(SourceReaderContext context) {
    return new Reader(context.getIndexOfSubtask());
  }

  @Override
  public SplitEnumerator<Offset, Offset> createEnumerator(SplitEnumeratorContext<Offset> context) {
    return new StatelessEnumerator();
  }

  @Override
  public SplitEnumerator<Offset, Offset> restoreEnumerator(
      SplitEnumeratorContext<Offset> context, Offset checkpoint) {
    return new StatelessEnumerator();
  }

  @Override
  public SimpleVersionedSerializer<Offset> getSplitSerializer() {
    return new OffsetSerializer();
  }

  @Override
  public SimpleVersionedSerializer<Offset> getEnumeratorCheckpointSerializer() {
    return new OffsetSerializer();
  }
}
