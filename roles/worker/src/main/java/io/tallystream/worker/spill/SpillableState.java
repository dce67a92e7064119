package io.tallystream.worker.spill;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's state, which between two tasks is in the heap or is an image in a spill file.
 *
 * <p>A task owns it from {@link #startUse} to {@link #finishUse}, and calls the methods that block.
 * The other methods run on the main event loop. If a task throws, the state must be discarded.
 */
public final class SpillableState {
  private final StateCache cache;

  private @Nullable PartitionState resident;
  private @Nullable SpillFile file;
  private List<SpillFile.Chunk> chunks = List.of();
  private Map<String, Integer> spilledLookupRowCounts = Map.of();
  private volatile long retainedBytes;
  private volatile boolean spilled;

  /** Whether the cache had no room. A state that is spilled for its image keeps its room. */
  private volatile boolean exceedsLimit;

  /** What this state has added to the cache's resident bytes, and to its loading bytes. */
  private long residentBytes;

  private long loadingBytes;

  SpillableState(StateCache cache) {
    this.cache = cache;
  }

  /** Returns the heap that the state takes when it is resident; 0 until it is set. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  public boolean isSpilled() {
    return spilled;
  }

  boolean exceedsLimit() {
    return exceedsLimit;
  }

  /** Returns whether the state may not fit in the heap beside its own image. */
  public boolean isLarge() {
    return retainedBytes > cache.getLargeStateBytes();
  }

  /**
   * Returns whether the heap has room for a task that uses the state, beside images of {@code
   * sentImageBytes} in transit.
   */
  public boolean canStartUse(long sentImageBytes) {
    boolean fitsBesideImages =
        sentImageBytes == 0 || retainedBytes + sentImageBytes <= 2 * cache.getLargeStateBytes();
    return !spilled || (fitsBesideImages && cache.canStartLoad(retainedBytes));
  }

  public void startUse() {
    if (spilled) {
      loadingBytes = retainedBytes;
      cache.startLoad(loadingBytes);
    }
  }

  public void finishUse() {
    if (loadingBytes > 0) {
      cache.finishLoad(loadingBytes);
      loadingBytes = 0;
    }
    if (!spilled) {
      deleteFile();
    }
  }

  /** Frees the memory and the file of a state that no task owns. */
  public void discardState() {
    releaseResidentState();
    deleteFile();
  }

  /** Returns the rows of a lookup table, or 0 if there is none. No task may own the state. */
  public int getLookupRowCount(String tableName) {
    return (resident == null ? spilledLookupRowCounts : resident.getLookupRowCounts())
        .getOrDefault(tableName, 0);
  }

  /** Keeps {@code state} in the heap without blocking. It must be small. */
  public void setEmptyState(PartitionState state) {
    retainedBytes = state.getRetainedBytes();
    resident = state;
  }

  /** Keeps {@code state} in the heap if it fits, and otherwise spills it. Blocks. */
  public void storeState(PartitionState state) {
    releaseResidentState();
    retainedBytes = state.getRetainedBytes();
    exceedsLimit = !cache.tryAddResidentBytes(retainedBytes);
    spilled = exceedsLimit;
    if (spilled) {
      spillState(state);
    } else {
      resident = state;
      residentBytes = retainedBytes;
    }
  }

  /** Calls {@code update}, which may change the state. Blocks. */
  public <T> T updateState(CompiledJob job, Function<PartitionState, T> update) {
    PartitionState state = readState(job);
    T result = update.apply(state);
    storeState(state);
    return result;
  }

  /** Returns the state, which the caller must not change. Blocks. */
  public PartitionState readState(CompiledJob job) {
    return resident != null
        ? resident
        : job.readCheckpoint(new LazyList<>(chunks, SpillFile.Chunk::readBytes));
  }

  /**
   * Returns the chunks of the state's image, without loading a spilled state. A large state is
   * spilled first, and keeps its resident bytes in the cache until its next update. Blocks.
   */
  public List<ByteSlice> readImage() {
    if (resident != null && isLarge()) {
      spilled = true;
      spillState(resident);
      resident = null;
    }
    return resident != null
        ? resident.writeCheckpoint()
        : chunks.stream().map(SpillFile.Chunk::readBytes).toList();
  }

  private void spillState(PartitionState state) {
    SpillFile target = Objects.requireNonNullElseGet(file, cache.directory::createFile);
    file = target;
    target.rewindFile();
    chunks = new ArrayList<>();
    state.writeImage(chunk -> chunks.add(target.appendChunk(chunk)));
    spilledLookupRowCounts = state.getLookupRowCounts();
    cache.spillCount.increment();
  }

  private void releaseResidentState() {
    cache.residentBytes.addAndGet(-residentBytes);
    residentBytes = 0;
    resident = null;
  }

  private void deleteFile() {
    if (file != null) {
      cache.directory.deleteFile(file);
      file = null;
    }
  }
}
