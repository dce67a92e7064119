package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.HealthIntervals;
import io.tallystream.protocol.RecentPeak;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.HealthCommands;
import io.tallystream.protocol.proto.HealthReport;
import io.tallystream.protocol.proto.LoadTest;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports this worker's disk and link waits, and holds the leader's list of degraded workers. */
public final class WorkerHealth {
  private static final String LOAD_TEST_FILE = "load-test.tmp";
  private static final int MAX_LOAD_TEST_BYTES = 32 << 20;
  private static final int LOAD_TEST_CHUNK_BYTES = 1 << 20;

  /** Without a leader, nobody would notice that the healthy workers have become too few. */
  private static final long COMMANDS_TIMEOUT_MILLIS = Timeouts.LOSS_MILLIS;

  private final WorkerContext context;
  private final List<BlobStore> stores;
  private final Consumer<List<String>> degradedWorkersListener;
  private final HealthIntervals intervals;
  private final LinkMonitor links;
  private final RecentPeak diskWait;
  private @Nullable TaskExecutor loadTestExecutor;
  private HealthCommands commands = HealthCommands.getDefaultInstance();
  private long commandsMillis;
  private long loadTestId;
  private OptionalLong diskTestStartMillis = OptionalLong.empty();
  private long sentBytes;
  private long writtenBytes;
  private double sentBytesPerSecond;
  private double writtenBytesPerSecond;

  WorkerHealth(
      WorkerContext context,
      List<BlobStore> stores,
      Consumer<List<String>> degradedWorkersListener,
      BooleanSupplier refusesReplicas) {
    this.context = context;
    this.stores = stores;
    this.degradedWorkersListener = degradedWorkersListener;
    intervals = HealthIntervals.fromCluster(context.cluster());
    links =
        LinkMonitor.start(
            context.getEventLoop(), context.cluster(), Role.WORKER, context.messenger());
    links.setReplicaRefusalSupplier(refusesReplicas);
    diskWait = new RecentPeak(intervals.getRetentionMillis());
    commandsMillis = context.getMonotonicMillis();
    context.getEventLoop().scheduleRepeating(intervals.probeMillis(), this::runTick);
  }

  /** Returns whether the leader has moved this worker's load to others. */
  public boolean isDegraded() {
    return commands.hasDegradation();
  }

  public void handlePoll(WorkerPoll poll) {
    commandsMillis = context.getMonotonicMillis();
    if (!poll.hasHealth()) {
      return;
    }
    HealthCommands newCommands = poll.getHealth();
    replaceCommands(newCommands);
    if (newCommands.hasLoadTest() && newCommands.getLoadTest().getId() != loadTestId) {
      startLoadTest(newCommands.getLoadTest());
    }
  }

  public HealthReport createReport() {
    HealthReport.Builder report =
        HealthReport.newBuilder()
            .addAllLinks(links.listWaits())
            .setDiskWaitMillis(sampleDiskWaitMillis())
            .setRunningMillis(links.getRunningMillis())
            .setSentBytesPerSecond((long) sentBytesPerSecond)
            .setWrittenBytesPerSecond((long) writtenBytesPerSecond)
            .setLoadTestId(loadTestId);
    if (isDegraded()) {
      report.setDegradation(commands.getDegradation());
    }
    return report.build();
  }

  private void replaceCommands(HealthCommands newCommands) {
    boolean changed =
        !newCommands.getDegradedWorkersList().equals(commands.getDegradedWorkersList());
    commands = newCommands;
    if (changed) {
      degradedWorkersListener.accept(newCommands.getDegradedWorkersList());
    }
  }

  private long sampleDiskWaitMillis() {
    long nowMillis = context.getMonotonicMillis();
    long waitMillis = nowMillis - diskTestStartMillis.orElse(nowMillis);
    for (BlobStore store : stores) {
      waitMillis = Math.max(waitMillis, store.getDiskLagMillis());
    }
    diskWait.addSample(Math.min(waitMillis, links.getRunningMillis()), nowMillis);
    return diskWait.getPeak(nowMillis);
  }

  private void runTick() {
    long newWrittenBytes = stores.stream().mapToLong(BlobStore::getWrittenBytes).sum();
    writtenBytesPerSecond = updateRate(writtenBytesPerSecond, newWrittenBytes - writtenBytes);
    writtenBytes = newWrittenBytes;
    sentBytesPerSecond = updateRate(sentBytesPerSecond, links.getSentBytes() - sentBytes);
    sentBytes = links.getSentBytes();
    long unpolledMillis = context.getMonotonicMillis() - commandsMillis;
    if (unpolledMillis > intervals.getSlowWaitMillis()) {
      links.watchCoordinators();
    }
    if (unpolledMillis > COMMANDS_TIMEOUT_MILLIS) {
      replaceCommands(HealthCommands.getDefaultInstance());
    }
  }

  private double updateRate(double bytesPerSecond, long tickBytes) {
    return bytesPerSecond
        + (1_000.0 * tickBytes - bytesPerSecond * intervals.probeMillis()) / Timeouts.LOSS_MILLIS;
  }

  /** The test has no result of its own: it causes waits if the disk or a link is still slow. */
  private void startLoadTest(LoadTest test) {
    loadTestId = test.getId();
    for (String peer : test.getPeersList()) {
      links.sendLoad(peer, limitBytes(test.getLinkBytes()) / test.getPeersCount());
    }
    if (diskTestStartMillis.isEmpty() && test.getDiskBytes() > 0) {
      if (loadTestExecutor == null) {
        loadTestExecutor = context.environment().createSerialExecutor("load-test");
      }
      diskTestStartMillis = OptionalLong.of(context.getMonotonicMillis());
      // A failed write is no wait. The logs halt the node if theirs fail.
      loadTestExecutor.submitTask(
          () -> writeTestFile(limitBytes(test.getDiskBytes())),
          byteCount -> finishDiskTest(),
          failure -> finishDiskTest());
    }
  }

  private static int limitBytes(long byteCount) {
    return (int) Math.max(0, Math.min(MAX_LOAD_TEST_BYTES, byteCount));
  }

  private int writeTestFile(int byteCount) throws IOException {
    Disk disk = context.environment().getDisk();
    ByteSlice chunk = ByteSlice.wrap(new byte[Math.min(byteCount, LOAD_TEST_CHUNK_BYTES)]);
    try (DiskFile file = disk.openFile(LOAD_TEST_FILE)) {
      for (int position = 0; position < byteCount; position += chunk.length()) {
        file.writeBytes(position, chunk);
      }
      file.sync();
      file.readBytes(0, chunk.array(), 0, chunk.length());
    } finally {
      disk.deleteFile(LOAD_TEST_FILE);
    }
    return byteCount;
  }

  private void finishDiskTest() {
    sampleDiskWaitMillis();
    diskTestStartMillis = OptionalLong.empty();
  }
}
