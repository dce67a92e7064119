package peers;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.HashPartitioner;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.Optional;
import org.apache.spark.api.java.function.Function3;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.streaming.Durations;
import org.apache.spark.streaming.State;
import org.apache.spark.streaming.StateSpec;
import org.apache.spark.streaming.api.java.JavaDStream;
import org.apache.spark.streaming.api.java.JavaStreamingContext;
import org.apache.spark.streaming.scheduler.BatchInfo;
import org.apache.spark.streaming.scheduler.StreamingListener;
import org.apache.spark.streaming.scheduler.StreamingListenerBatchCompleted;
import scala.Tuple2;

/**
 * System properties: preloadCount; phases (recordsPerSecond x seconds, comma-separated; a phase
 * ends after its backlog is processed); checkpointSeconds; partitionCount; restart; spark.KEY.
 */
public final class DStreamBenchmark {
  private static final Queue<BatchInfo> COMPLETED_BATCHES = new ConcurrentLinkedQueue<>();
  private static final AtomicLong PROCESSED_COUNT = new AtomicLong();
  private static final String CHECKPOINT_DIRECTORY =
      System.getProperty("dataDirectory") + "/checkpoints";

  public static void main(String[] arguments) throws Exception {
    JavaStreamingContext context =
        JavaStreamingContext.getOrCreate(CHECKPOINT_DIRECTORY, DStreamBenchmark::createContext);
    context.addStreamingListener(new BatchListener());
    context.start();
    if (Boolean.getBoolean("restart")) {
      UsageReceiver.recordsPerSecond = 2_000_000;
      while (PROCESSED_COUNT.get() == 0) {
        Thread.sleep(10);
      }
      System.out.printf(
          "FIRST_BATCH uptimeMs=%d rank0RecordCount=%d%n",
          ManagementFactory.getRuntimeMXBean().getUptime(), Ledger.getRecordCount(0));
      Runtime.getRuntime().halt(0);
    }
    while (UsageReceiver.ACKNOWLEDGED_INDEXES.size() < UsageReceiver.RECEIVER_COUNT) {
      Thread.sleep(10);
    }
    for (String phase : System.getProperty("phases", "2000000x30,2000000x30").split(",")) {
      measurePhase(phase);
    }
    Checksum expected = new Checksum();
    UsageReceiver.ACKNOWLEDGED_INDEXES.forEach(
        (receiverIndex, endIndex) ->
            expected.addGeneratedRange(
                receiverIndex - UsageReceiver.PRELOAD_COUNT,
                endIndex,
                UsageReceiver.RECEIVER_COUNT));
    Ledger.verifyTotals(expected);
    System.out.println("CRASH rank0RecordCount=" + Ledger.getRecordCount(0));
    Runtime.getRuntime().halt(0);
  }

  private static void measurePhase(String phase) throws InterruptedException {
    COMPLETED_BATCHES.clear();
    long startCount = PROCESSED_COUNT.get();
    Measurement measurement = new Measurement();
    UsageReceiver.recordsPerSecond = Long.parseLong(phase.split("x")[0]);
    Thread.sleep(1000 * Long.parseLong(phase.split("x")[1]));
    UsageReceiver.recordsPerSecond = 0;
    do {
      Thread.sleep(500);
    } while (PROCESSED_COUNT.get() < UsageReceiver.getAcknowledgedCount());
    measurement.printResult(phase, PROCESSED_COUNT.get() - startCount);
    List<Long> durations = new ArrayList<>();
    List<Long> delays = new ArrayList<>();
    for (BatchInfo batch : COMPLETED_BATCHES) {
      durations.add((Long) batch.processingDelay().get());
      delays.add((Long) batch.totalDelay().get());
    }
    Measurement.printDistribution("batchDurationMs", durations);
    Measurement.printDistribution("totalDelayMs", delays);
    System.out.println("  batchDurationsMs=" + durations + " keys=" + Ledger.countKeys());
  }

  private static JavaStreamingContext createContext() {
    SparkConf configuration =
        new SparkConf()
            .setMaster("local[" + (16 + UsageReceiver.RECEIVER_COUNT) + "]")
            .setAppName("usage")
            .set("spark.driver.bindAddress", "127.0.0.1")
            .set("spark.driver.host", "127.0.0.1")
            .set("spark.ui.enabled", "false")
            .setIfMissing("spark.log.level", "ERROR")
            .set("spark.streaming.receiver.writeAheadLog.enable", "true")
            // Hadoop's checksummed local file system does not implement hflush.
            .set("spark.hadoop.fs.file.impl", "org.apache.hadoop.fs.RawLocalFileSystem")
            .setIfMissing("spark.shuffle.compress", "false")
            .setIfMissing("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
            .setIfMissing("spark.kryo.referenceTracking", "false")
            .registerKryoClasses(new Class<?>[] {long[].class});
    JavaStreamingContext context = new JavaStreamingContext(configuration, Durations.seconds(1));
    context.checkpoint(CHECKPOINT_DIRECTORY);
    JavaDStream<long[]> chunks = context.receiverStream(new UsageReceiver(0));
    for (int i = 1; i < UsageReceiver.RECEIVER_COUNT; i++) {
      chunks = chunks.union(context.receiverStream(new UsageReceiver(i)));
    }
    HashPartitioner partitioner = new HashPartitioner(Integer.getInteger("partitionCount", 16));
    Function3<Long, Optional<long[]>, State<long[]>, long[]> updateFunction =
        DStreamBenchmark::updateTotals;
    JavaDStream<long[]> changedTotals =
        chunks
            .flatMapToPair(DStreamBenchmark::unpackChunk)
            .combineByKey(
                delta -> delta,
                DStreamBenchmark::addUsage,
                DStreamBenchmark::addUsage,
                partitioner,
                false)
            .mapWithState(StateSpec.function(updateFunction).partitioner(partitioner));
    // DStream.checkpoint sets MEMORY_ONLY_SER, which would serialize all state in every batch.
    changedTotals
        .dstream()
        .dependencies()
        .head()
        .checkpoint(Durations.seconds(Integer.getInteger("checkpointSeconds", 10)))
        .persist(StorageLevel.MEMORY_ONLY());
    changedTotals.foreachRDD(
        batch -> batch.foreach(row -> Ledger.writeTotals(row[0], row[1], row[2], row[3])));
    return context;
  }

  private static Iterator<Tuple2<Long, long[]>> unpackChunk(long[] chunk) {
    List<Tuple2<Long, long[]>> deltas = new ArrayList<>(chunk.length / 4);
    for (int offset = 0; offset < chunk.length; offset += 4) {
      deltas.add(new Tuple2<>(chunk[offset], new long[] {chunk[offset + 2], chunk[offset + 3], 1}));
    }
    return deltas.iterator();
  }

  /** Allocates the result: state values are shared with earlier RDDs and must be immutable. */
  private static long[] addUsage(long[] left, long[] right) {
    return new long[] {left[0] + right[0], left[1] + right[1], left[2] + right[2]};
  }

  private static long[] updateTotals(
      Long subscriberId, Optional<long[]> delta, State<long[]> state) {
    long[] totals = state.exists() ? addUsage(state.get(), delta.get()) : delta.get();
    state.update(totals);
    return new long[] {subscriberId, totals[0], totals[1], totals[2]};
  }

  private static final class BatchListener implements StreamingListener {
    @Override
    public void onBatchCompleted(StreamingListenerBatchCompleted event) {
      COMPLETED_BATCHES.add(event.batchInfo());
      PROCESSED_COUNT.addAndGet(event.batchInfo().numRecords() * UsageReceiver.CHUNK_RECORD_COUNT);
    }
  }
}
