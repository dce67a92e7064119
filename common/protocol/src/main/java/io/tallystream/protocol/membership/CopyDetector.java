package io.tallystream.protocol.membership;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.log.AtomicFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a data directory that was copied or restored file by file from one that a node has left in
 * place. One file stores the change time of another, which no copy preserves. A snapshot of the
 * whole volume does preserve it, and is not detected.
 */
public final class CopyDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyDetector.class);
  private static final String PROBE_FILE_NAME = "copy-probe";
  private static final String TIME_FILE_NAME = "copy-probe-time";
  private static final int FEATURE_LEVEL = 5;
  private static final long REFRESH_INTERVAL_MILLIS = 1_000;

  private final NodeEnvironment environment;
  private final boolean hasChangeTimes;
  private boolean copied;
  private boolean renewed;

  /** Reads the directory. Call it while the node starts. */
  public CopyDetector(NodeEnvironment environment) {
    this.environment = environment;
    Disk disk = environment.getDisk();
    hasChangeTimes = disk.hasChangeTimes();
    try {
      copied = hasChangeTimes && isCopy(disk);
    } catch (IOException failure) {
      LOGGER.warn("Cannot tell whether the data directory is a copy: {}", failure.getMessage());
    }
    if (copied) {
      LOGGER.warn("The data directory was copied or restored since this node last ran");
    }
  }

  /** Returns whether the directory is a copy that the cluster has not accepted yet. */
  public boolean isCopied() {
    return copied;
  }

  /** Makes this directory the original. Call it repeatedly once the cluster has accepted it. */
  public void acceptDirectory() {
    copied = false;
    if (renewed
        || !hasChangeTimes
        || environment.getFeatureLevel().getActiveLevel() < FEATURE_LEVEL) {
      return;
    }
    renewed = true;
    environment
        .getComputeExecutor()
        .submitTask(
            () -> writeProbe(environment.getDisk()),
            this::scheduleRefresh,
            failure ->
                LOGGER.warn(
                    "A copy of the data directory will not be detected: {}", failure.toString()));
  }

  /**
   * A backup tool that resets access times or creates hard links updates the probe's change time.
   * The directory of a running node is still the original, so the new time is stored.
   */
  private void scheduleRefresh(byte[] storedTime) {
    environment.getEventLoop().schedule(REFRESH_INTERVAL_MILLIS, () -> refreshTime(storedTime));
  }

  private void refreshTime(byte[] storedTime) {
    environment
        .getComputeExecutor()
        .submitTask(
            () -> writeTimeIfChanged(environment.getDisk(), storedTime),
            this::scheduleRefresh,
            failure -> {
              LOGGER.debug("Cannot refresh {}: {}", TIME_FILE_NAME, failure.toString());
              scheduleRefresh(storedTime);
            });
  }

  private static boolean isCopy(Disk disk) throws IOException {
    Optional<ByteSlice> stored = AtomicFiles.readFile(disk, TIME_FILE_NAME);
    return stored.isPresent()
        && (!disk.hasFile(PROBE_FILE_NAME)
            || !Arrays.equals(stored.get().toByteArray(), encodeTime(disk)));
  }

  /** The probe differs after each start, so that a restore which skips equal files replaces it. */
  private static byte[] writeProbe(Disk disk) throws IOException {
    // Without the time, an interrupted write does not look like a copy.
    byte[] previousTime = disk.hasFile(PROBE_FILE_NAME) ? encodeTime(disk) : new byte[0];
    disk.deleteFile(TIME_FILE_NAME);
    disk.syncDirectory();
    AtomicFiles.writeFile(disk, PROBE_FILE_NAME, ByteSlice.wrap(previousTime));
    return writeTimeIfChanged(disk, new byte[0]);
  }

  private static byte[] writeTimeIfChanged(Disk disk, byte[] storedTime) throws IOException {
    byte[] time = encodeTime(disk);
    if (!Arrays.equals(time, storedTime)) {
      AtomicFiles.writeFile(disk, TIME_FILE_NAME, ByteSlice.wrap(time));
    }
    return time;
  }

  private static byte[] encodeTime(Disk disk) throws IOException {
    return ByteBuffer.allocate(Long.BYTES)
        .putLong(disk.getChangeTimeNanos(PROBE_FILE_NAME))
        .array();
  }
}
