package peers;

import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableProvider;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.connector.read.streaming.SupportsAdmissionControl;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Replayable source. Each micro-batch takes its record count from BATCH_SIZES. */
public final class UsageTable implements TableProvider, Table, SupportsRead {
  static final Queue<Long> BATCH_SIZES = new ConcurrentLinkedQueue<>();
  static final long PRELOAD_COUNT = Long.getLong("preloadCount", 90_000_000);
  private static final int PARTITION_COUNT = 16;
  private static final StructType SCHEMA =
      StructType.fromDDL(
          "subscriber_id long not null, event_time_ms long not null,"
              + " uplink_bytes long not null, downlink_bytes long not null");

  private static final class IndexOffset extends Offset {
    private final long nextIndex;

    IndexOffset(long nextIndex) {
      this.nextIndex = nextIndex;
    }

    @Override
    public String json() {
      return Long.toString(nextIndex);
    }
  }

  private record IndexRange(long firstIndex, long endIndex) implements InputPartition {}

  private static final class RangeReader implements PartitionReader<InternalRow> {
    private final UnsafeRow row = UnsafeRow.createFromByteArray(40, 4);
    private final long endIndex;
    private long index;

    RangeReader(IndexRange range) {
      index = range.firstIndex() - 1;
      endIndex = range.endIndex();
    }

    @Override
    public boolean next() {
      return ++index < endIndex;
    }

    @Override
    public InternalRow get() {
      row.setLong(0, UsageGenerator.getSubscriberId(index));
      row.setLong(1, UsageGenerator.getEventTimeMs(index));
      row.setLong(2, UsageGenerator.getUplinkBytes(index));
      row.setLong(3, UsageGenerator.getDownlinkBytes(index));
      return row;
    }

    @Override
    public void close() {}
  }

  private static final class UsageStream implements MicroBatchStream, SupportsAdmissionControl {
    @Override
    public Offset latestOffset(Offset start, ReadLimit limit) {
      Long batchSize = BATCH_SIZES.poll();
      return batchSize == null ? start : new IndexOffset(Long.parseLong(start.json()) + batchSize);
    }

    @Override
    public Offset latestOffset() {
      throw new UnsupportedOperationException("use latestOffset(start, limit)");
    }

    @Override
    public InputPartition[] planInputPartitions(Offset start, Offset end) {
      long firstIndex = Long.parseLong(start.json());
      long rowCount = Long.parseLong(end.json()) - firstIndex;
      InputPartition[] partitions = new InputPartition[PARTITION_COUNT];
      for (int i = 0; i < PARTITION_COUNT; i++) {
        partitions[i] =
            new IndexRange(
                firstIndex + rowCount * i / PARTITION_COUNT,
                firstIndex + rowCount * (i + 1) / PARTITION_COUNT);
      }
      return partitions;
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
      return partition -> new RangeReader((IndexRange) partition);
    }

    @Override
    public Offset initialOffset() {
      return new IndexOffset(-PRELOAD_COUNT);
    }

    @Override
    public Offset deserializeOffset(String json) {
      return new IndexOffset(Long.parseLong(json));
    }

    @Override
    public void commit(Offset end) {}

    @Override
    public void stop() {}
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    return () ->
        new Scan() {
          @Override
          public StructType readSchema() {
            return SCHEMA;
          }

          @Override
          public MicroBatchStream toMicroBatchStream(String location) {
            return new UsageStream();
          }
        };
  }

  @Override
  public StructType inferSchema(CaseInsensitiveStringMap options) {
    return SCHEMA;
  }

  @Override
  public Table getTable(StructType schema, Transform[] partitioning, Map<String, String> options) {
    return this;
  }

  @Override
  public String name() {
    return "usage";
  }

  @Override
  public StructType schema() {
    return SCHEMA;
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.MICRO_BATCH_READ);
  }
}
