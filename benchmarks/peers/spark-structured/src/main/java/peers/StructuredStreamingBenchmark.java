package peers;

import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.sum;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.streaming.StreamingQueryListener;
import org.apache.spark.sql.streaming.StreamingQueryProgress;
import org.apache.spark.sql.streaming.Trigger;

/**
 * System properties: preloadCount (a multiple of 10,000,000); phases (recordsPerBatch x batchCount,
 * comma-separated); restart (resume from the checkpoint); spark.KEY overrides the Spark option.
 */
public final class StructuredStreamingBenchmark {
  private static final long PRELOAD_BATCH_SIZE = 10_000_000;
  private static final BlockingQueue<StreamingQueryProgress> COMPLETED_BATCHES =
      new LinkedBlockingQueue<>();

  public static void main(String[] arguments) throws Exception {
    startQuery();
    if (Boolean.getBoolean("restart")) {
      measurePhase("2000000x1");
      System.out.printf(
          "FIRST_COMMIT uptimeMs=%d rank0RecordCount=%d%n",
          ManagementFactory.getRuntimeMXBean().getUptime(), Ledger.getRecordCount(0));
      if (System.getProperty("phases") != null) {
        for (String phase : System.getProperty("phases").split(",")) {
          measurePhase(phase);
        }
      }
      Runtime.getRuntime().halt(0);
    }
    long recordCount =
        measurePhase(PRELOAD_BATCH_SIZE + "x" + UsageTable.PRELOAD_COUNT / PRELOAD_BATCH_SIZE);
    for (String phase : System.getProperty("phases", "2000000x5,2000000x30").split(",")) {
      recordCount += measurePhase(phase);
    }
    Checksum expected = new Checksum();
    expected.addGeneratedRange(
        -UsageTable.PRELOAD_COUNT, recordCount - UsageTable.PRELOAD_COUNT, 1);
    Ledger.verifyTotals(expected);
    System.out.println("CRASH rank0RecordCount=" + Ledger.getRecordCount(0));
    Runtime.getRuntime().halt(0);
  }

  /** Returns the number of records processed in phase. */
  private static long measurePhase(String phase) throws InterruptedException {
    long batchSize = Long.parseLong(phase.split("x")[0]);
    int batchCount = Integer.parseInt(phase.split("x")[1]);
    Measurement measurement = new Measurement();
    UsageTable.BATCH_SIZES.addAll(Collections.nCopies(batchCount, batchSize));
    List<Long> durations = new ArrayList<>();
    List<Long> commitTimes = new ArrayList<>();
    List<Long> updateTimes = new ArrayList<>();
    while (durations.size() < batchCount) {
      StreamingQueryProgress progress = COMPLETED_BATCHES.take();
      durations.add(progress.batchDuration());
      commitTimes.add(progress.stateOperators()[0].commitTimeMs());
      updateTimes.add(progress.stateOperators()[0].allUpdatesTimeMs());
    }
    measurement.printResult(phase, batchSize * batchCount);
    Measurement.printDistribution("batchDurationMs", durations);
    Measurement.printDistribution("stateCommitTaskMs", commitTimes);
    Measurement.printDistribution("stateUpdateTaskMs", updateTimes);
    return batchSize * batchCount;
  }

  private static void startQuery() throws Exception {
    String dataDirectory = System.getProperty("dataDirectory");
    String statePrefix = "spark.sql.streaming.stateStore.";
    SparkConf configuration =
        new SparkConf()
            .setMaster("local[16]")
            .setAppName("usage")
            .set("spark.driver.bindAddress", "127.0.0.1")
            .set("spark.driver.host", "127.0.0.1")
            .set("spark.ui.enabled", "false")
            .setIfMissing("spark.log.level", "ERROR")
            .set("spark.sql.warehouse.dir", dataDirectory + "/warehouse")
            .setIfMissing("spark.sql.shuffle.partitions", "16")
            .setIfMissing("spark.shuffle.compress", "false")
            .setIfMissing(
                statePrefix + "providerClass",
                "org.apache.spark.sql.execution.streaming.state.RocksDBStateStoreProvider")
            .setIfMissing(statePrefix + "rocksdb.changelogCheckpointing.enabled", "true")
            .setIfMissing(statePrefix + "rocksdb.trackTotalNumberOfRows", "false")
            .setIfMissing(statePrefix + "rocksdb.blockCacheSizeMB", "512")
            .setIfMissing("spark.sql.streaming.minBatchesToRetain", "2");
    SparkSession session = SparkSession.builder().config(configuration).getOrCreate();
    session.streams().addListener(new ProgressListener());
    session
        .readStream()
        .format(UsageTable.class.getName())
        .load()
        .groupBy("subscriber_id")
        .agg(sum("uplink_bytes"), sum("downlink_bytes"), count(lit(1)))
        .writeStream()
        .outputMode("update")
        .trigger(Trigger.ProcessingTime(1000))
        .option("checkpointLocation", dataDirectory + "/checkpoints")
        .foreachBatch((VoidFunction2<Dataset<Row>, Long>) (batch, batchId) -> writeBatch(batch))
        .start();
  }

  private static void writeBatch(Dataset<Row> batch) {
    batch
        .queryExecution()
        .toRdd()
        .toJavaRDD()
        .foreachPartition(
            rows -> {
              while (rows.hasNext()) {
                InternalRow row = rows.next();
                Ledger.writeTotals(row.getLong(0), row.getLong(1), row.getLong(2), row.getLong(3));
              }
            });
  }

  private static final class ProgressListener extends StreamingQueryListener {
    @Override
    public void onQueryProgress(QueryProgressEvent event) {
      if (event.progress().numInputRows() > 0) {
        COMPLETED_BATCHES.add(event.progress());
      }
    }

    @Override
    public void onQueryTerminated(QueryTerminatedEvent event) {
      System.err.println("query terminated: " + event.exception());
      Runtime.getRuntime().halt(1);
    }

    @Override
    public void onQueryStarted(QueryStartedEvent event) {}
  }
}
