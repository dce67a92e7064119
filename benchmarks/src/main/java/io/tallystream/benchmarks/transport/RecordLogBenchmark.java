package io.tallystream.benchmarks.transport;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;

/**
 * Measures the CPU of one append and sync, and the speed of recovery. The arguments are {@code
 * EMPTY_DIRECTORY RECORD_BYTES RECYCLED_FILE_COUNT}.
 */
public final class RecordLogBenchmark implements RecordLog.Visitor {
  private static final long FILE_BYTES = 16 << 20;
  private static final int RETAINED_FILE_COUNT = 4;
  private static final long MEASURED_NANOS = 3_000_000_000L;

  private long scannedBytes;

  private RecordLogBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    byte[] payload = new byte[Integer.parseInt(arguments[1])];
    new Random(1).nextBytes(payload);
    RecordLog.Options options =
        new RecordLog.Options("benchmark", FILE_BYTES, Integer.parseInt(arguments[2]));
    RecordLogBenchmark visitor = new RecordLogBenchmark();
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(Path.of(arguments[0]))) {
      try (RecordLog log = RecordLog.openLog(disk, options, 1, visitor)) {
        while (log.getActiveFileId() < RETAINED_FILE_COUNT + 3) {
          appendAndTruncate(log, payload);
        }
        measureSyncs(log, payload);
      }
      long startNanos = System.nanoTime();
      RecordLog.openLog(disk, options, 2, visitor).close();
      System.out.printf(
          " scan_gb_per_s=%.2f%n",
          (double) visitor.scannedBytes / (System.nanoTime() - startNanos));
    }
  }

  private static void measureSyncs(RecordLog log, byte[] payload) throws IOException {
    long startCpuNanos = ProcessCpu.getCpuNanos();
    long startNanos = System.nanoTime();
    long syncCount = 0;
    for (; System.nanoTime() - startNanos < MEASURED_NANOS; syncCount++) {
      appendAndTruncate(log, payload);
      log.sync();
    }
    double cpuNanosPerSync = (double) (ProcessCpu.getCpuNanos() - startCpuNanos) / syncCount;
    System.out.printf(
        "cpu_us_per_sync=%.0f cpu_ns_per_byte=%.2f elapsed_us_per_sync=%d",
        cpuNanosPerSync / 1e3, cpuNanosPerSync / payload.length, MEASURED_NANOS / syncCount / 1000);
  }

  private static void appendAndTruncate(RecordLog log, byte[] payload) throws IOException {
    RecordLocation location = log.appendRecord(ByteSlice.wrap(payload));
    if (location.offset() == 0) {
      log.deleteFile(location.fileId() - RETAINED_FILE_COUNT);
    }
  }

  @Override
  public void visitRecord(RecordLocation location, ByteSlice payload) {
    scannedBytes += payload.length();
  }

  @Override
  public void handleDamage(RecordLog.Damage damage) throws IOException {
    throw new IOException("unexpected " + damage);
  }
}
