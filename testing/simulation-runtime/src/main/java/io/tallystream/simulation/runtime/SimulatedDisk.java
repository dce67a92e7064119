package io.tallystream.simulation.runtime;

import io.tallystream.api.data.ByteSlice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A host's data directory, which outlives its processes, and the faults that it can suffer. */
public final class SimulatedDisk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  /** An immutable copy of the directory. */
  public static final class Image {
    private final Map<String, Inode> inodesByName;

    private Image(Map<String, Inode> inodesByName) {
      this.inodesByName = inodesByName;
    }
  }

  final Simulator simulator;
  final Bandwidth bandwidth = new Bandwidth();
  private final String hostName;
  private final List<Consumer<Map<String, Inode>>> unsyncedDirectoryUpdates = new ArrayList<>();
  private final TreeMap<String, Inode> durableEntries = new TreeMap<>();
  private final TreeMap<String, Inode> entries = new TreeMap<>();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private boolean capacityLimited;
  private int slowdownFactor = 1;
  private boolean corrupted;
  private boolean slowed;
  private long stalledUntilMicros;
  private double writeFailureProbability;
  private double syncFailureProbability;
  private BiPredicate<String, Long> isUnreadablePage = (fileName, pageIndex) -> false;
  private int callCountUntilCrash;
  private long changeTimeNanos;
  private @Nullable Runnable crashAction;

  SimulatedDisk(Simulator simulator, String hostName) {
    this.simulator = simulator;
    this.hostName = hostName;
  }

  /** Returns what a file copy would read now, unsynced writes included. */
  public Image copyImage() {
    return new Image(copyEntries(entries, false));
  }

  /** Returns only what is synced: the least that a power loss would leave now. */
  public Image copyDurableImage() {
    return new Image(copyEntries(durableEntries, true));
  }

  /** Replaces the content by {@code image}. The host's process must be stopped. */
  public void restoreImage(Image image) {
    entries.clear();
    entries.putAll(copyEntries(image.inodesByName, false));
    unsyncedDirectoryUpdates.clear();
    durableEntries.clear();
    durableEntries.putAll(entries);
  }

  /**
   * Gives every file this change time, as a copy file by file does. With the default of 0, the disk
   * has no change times, so {@link #restoreImage} is like the restore of a volume snapshot.
   */
  public void setChangeTimeNanos(long timeNanos) {
    changeTimeNanos = timeNanos;
  }

  long getChangeTimeNanos() {
    return changeTimeNanos;
  }

  /** Deletes every file. The host's process must be stopped. */
  public void wipeDisk() {
    simulator.recordFault("disk_wipe", hostName);
    restoreImage(new Image(Map.of()));
  }

  /** Flips a random bit in a non-empty file that matches; returns false if there is none. */
  public boolean flipRandomBit(Predicate<String> fileNameFilter) {
    return flipRandomBit(fileNameFilter, 0, 1);
  }

  /** Likewise, in one of {@code partCount} equal parts of the file. */
  public boolean flipRandomBit(Predicate<String> fileNameFilter, int partIndex, int partCount) {
    List<String> names =
        listFiles().stream().filter(fileNameFilter).filter(name -> getSize(name) > 0).toList();
    if (names.isEmpty()) {
      return false;
    }
    RandomGenerator random = simulator.getRandom();
    String name = names.get(random.nextInt(names.size()));
    int position = (partIndex * getSize(name) + random.nextInt(getSize(name))) / partCount;
    simulator.recordFault("bit_rot", hostName + " " + name + " at " + position);
    corrupted = true;
    getInode(name).flipBit(position, random.nextInt(8));
    return true;
  }

  /** Returns whether a bit was ever flipped or a file corrupted on this disk. */
  public boolean wasCorrupted() {
    return corrupted;
  }

  /** Deletes the files that match. The host's process must be stopped. */
  public void deleteFiles(Predicate<String> fileNameFilter) {
    Map<String, Inode> remaining = new TreeMap<>(entries);
    remaining.keySet().removeIf(fileNameFilter);
    restoreImage(new Image(remaining));
  }

  /** Deletes or mutates a random file that matches. The host's process must be stopped. */
  public void corruptRandomFile(Predicate<String> fileNameFilter) {
    List<String> names = listFiles().stream().filter(fileNameFilter).toList();
    if (names.isEmpty()) {
      return;
    }
    String name = names.get(simulator.getRandom().nextInt(names.size()));
    corrupted = true;
    Map<String, Inode> changed = new TreeMap<>(entries);
    if (simulator.drawChance(0.15)) {
      simulator.recordFault("file_deletion", hostName + " " + name);
      changed.remove(name);
    } else {
      byte[] content = new byte[getSize(name)];
      getInode(name).readBytes(0, content, 0, content.length);
      byte[] mutated = ByteMutator.mutateBytes(content, simulator.getRandom());
      simulator.recordFault(
          "file_corruption",
          "%s %s at %d, size %d to %d"
              .formatted(
                  hostName,
                  name,
                  Arrays.mismatch(content, mutated),
                  content.length,
                  mutated.length));
      Inode inode = new Inode();
      inode.writeBytes(0, ByteSlice.wrap(mutated));
      changed.put(name, inode);
    }
    restoreImage(new Image(changed));
  }

  /** Sets the size of the file system. Writes that would grow past it fail after a part. */
  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
    capacityLimited = true;
  }

  /** Returns whether the capacity was ever set. */
  public boolean wasCapacityLimited() {
    return capacityLimited;
  }

  /** Multiplies the latency of the disk; 1 is normal. */
  public void setSlowdownFactor(int factor) {
    if (factor > 1) {
      simulator.recordFault("disk_slow", hostName);
      slowed = true;
    }
    slowdownFactor = factor;
  }

  /** Limits reads and writes together; 0 removes the limit. */
  public void setBandwidth(long bytesPerSecond) {
    simulator.recordFault("disk_bandwidth", hostName + " " + bytesPerSecond);
    slowed = true;
    bandwidth.setBytesPerSecond(bytesPerSecond);
  }

  /** Returns whether this disk was ever slowed, limited or stalled. */
  public boolean wasSlowed() {
    return slowed;
  }

  /** Blocks every call until {@code durationMillis} from now. */
  public void stallDisk(long durationMillis) {
    simulator.recordFault("disk_stall", hostName);
    slowed = true;
    stalledUntilMicros = simulator.getNowMicros() + durationMillis * 1000;
  }

  /**
   * Makes calls fail at random. A failed write stores a prefix. A failed sync loses a part of the
   * unsynced writes, which the page cache may hide from later processes until a power loss.
   */
  public void setFailureProbabilities(double writeProbability, double syncProbability) {
    writeFailureProbability = writeProbability;
    syncFailureProbability = syncProbability;
  }

  /** Makes a read fail if it covers a 4 KiB page whose file name and page index match. */
  public void setUnreadablePages(BiPredicate<String, Long> filter) {
    isUnreadablePage = filter;
  }

  /** Withdraws {@link SimulatedHost#crashAtDiskCall}. */
  public void cancelCrash() {
    crashAction = null;
  }

  public List<String> listFiles() {
    return List.copyOf(entries.keySet());
  }

  public long getUsedBytes() {
    long usedBytes = 0;
    for (Inode inode : entries.values()) {
      usedBytes += inode.getSize();
    }
    return usedBytes;
  }

  long getUsableBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  boolean hasFile(String name) {
    return entries.containsKey(name);
  }

  Inode getInode(String name) {
    return Objects.requireNonNull(entries.get(name), name);
  }

  void updateDirectory(Consumer<Map<String, Inode>> update) {
    update.accept(entries);
    unsyncedDirectoryUpdates.add(update);
  }

  void syncDirectory() {
    unsyncedDirectoryUpdates.forEach(update -> update.accept(durableEntries));
    unsyncedDirectoryUpdates.clear();
  }

  long drawLatencyMicros() {
    int factor = simulator.blockedMicros < SimulatedProcess.MAX_TASK_MICROS ? slowdownFactor : 1;
    return getRemainingStallMicros() + simulator.drawLogUniform(50, 3_000) * factor;
  }

  long getRemainingStallMicros() {
    return Math.max(0, stalledUntilMicros - simulator.getActionMicros());
  }

  void checkReadable(String fileName, long position, int length) throws IOException {
    for (long pageIndex = position / 4096; pageIndex * 4096 < position + length; pageIndex++) {
      if (isUnreadablePage.test(fileName, pageIndex)) {
        throw createFailure("read_failure", fileName);
      }
    }
  }

  boolean drawWriteFailure() {
    return simulator.drawChance(writeFailureProbability);
  }

  boolean drawSyncFailure() {
    return simulator.drawChance(syncFailureProbability);
  }

  IOException createFailure(String faultName, String fileName) {
    simulator.recordFault(faultName, hostName + " " + fileName);
    return new InjectedIoException("%s: file=%s".formatted(faultName, fileName));
  }

  void scheduleCrash(int callCount, Runnable action) {
    callCountUntilCrash = callCount;
    crashAction = action;
  }

  void crashIfScheduled() {
    if (crashAction != null && --callCountUntilCrash <= 0) {
      simulator.recordFault("crash_in_task", hostName);
      crashAction.run();
    }
  }

  void losePower() {
    RandomGenerator random = simulator.getRandom();
    if (!unsyncedDirectoryUpdates.isEmpty()) {
      simulator.countOccurrence("unsynced_directory_update_at_power_loss");
      unsyncedDirectoryUpdates.removeIf(update -> random.nextBoolean());
      syncDirectory();
    }
    entries.clear();
    entries.putAll(durableEntries);
    for (Inode inode : entries.values()) {
      if (inode.syncPartially(random)) {
        simulator.countOccurrence("unsynced_write_at_power_loss");
      }
    }
    // A rename that survived without its predecessor leaves two names for one inode.
    restoreImage(copyDurableImage());
  }

  /** The kernel may or may not have dropped the pages of a failed sync since the last start. */
  void evictUnwrittenPages() {
    for (Inode inode : entries.values()) {
      if (inode.hasUnwrittenPages() && simulator.drawChance(0.5)) {
        inode.evictUnwrittenPages();
      }
    }
  }

  private int getSize(String name) {
    return getInode(name).getSize();
  }

  private static Map<String, Inode> copyEntries(Map<String, Inode> source, boolean durableOnly) {
    Map<String, Inode> copy = new TreeMap<>();
    source.forEach((name, inode) -> copy.put(name, inode.copyInode(durableOnly)));
    return copy;
  }
}
