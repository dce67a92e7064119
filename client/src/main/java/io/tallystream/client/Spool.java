package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps frames on the site's disk until the cluster has acknowledged them. A file is deleted once
 * all its frames are; after a restart, whatever is left is sent again under its original ids.
 *
 * <p>It is a deterministic state machine: call it only on the environment's event loop. A disk
 * failure halts the environment.
 */
public final class Spool implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

  /** Covers a frame's headers on disk, and its location in memory. */
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private static final int FILES_PER_FULL_SPOOL = 32;
  private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

  /** Bounds both the rate of file creation and what a healthy site resends after a restart. */
  private static final int MAX_ACKNOWLEDGED_BYTES = 256 << 10;

  private record Write(Frame frame, FrameListener listener) {}

  /** A frame that was read back, or null for one that is damaged. */
  private record Read(RecordLocation location, @Nullable Frame frame) {}

  private record DiskResult(List<RecordLocation> locations, List<Read> reads) {}

  private static final class SpoolFile {
    long byteCount;
    int unacknowledgedCount;
  }

  private final SiteClient client;
  private final long maxBytes;
  private final SpoolCodec codec;
  private final TaskExecutor diskExecutor;
  private final Metric damageCount;
  private final RecordLog log;
  private final NavigableMap<Long, SpoolFile> filesById = new TreeMap<>();
  private final Deque<Write> waitingWrites = new ArrayDeque<>();
  private final Deque<RecordLocation> unsent = new ArrayDeque<>();
  private final List<FrameListener> drainListeners = new ArrayList<>();
  private long usedBytes;
  private long inFlightBytes;
  private boolean diskTaskRunning;
  private @Nullable SendException firstFailure;

  /**
   * Recovers the spool on the environment's disk, which blocks, and starts to send it.
   *
   * @param client has a schema, no {@code maxPendingBytes} below 16 MiB, and no other user
   */
  public Spool(NodeEnvironment environment, SiteClient client, long maxBytes) throws IOException {
    Schema schema = client.getSchema();
    if (schema == null) {
      throw new IllegalArgumentException("a client with a spool needs a schema in its options");
    }
    this.client = client;
    this.maxBytes = maxBytes;
    codec = new SpoolCodec(schema);
    diskExecutor = environment.createSerialExecutor("spool");
    damageCount =
        environment.getMetrics().getMetric("client_spool_damage_total", "Damaged spool regions.");
    log =
        RecordLog.openLog(
            environment.getDisk(),
            new RecordLog.Options("spool", maxBytes / FILES_PER_FULL_SPOOL, 0),
            environment.getRandom().nextLong(),
            new Recovery());
    startDiskTask();
  }

  /**
   * Stores {@code frame} once it fits; the caller bounds the frames that wait for space. The
   * listener's acknowledgement means that the frame is synced to the site's disk.
   */
  public void storeFrame(Frame frame, FrameListener listener) {
    if (getChargedBytes(frame) > maxBytes) {
      listener.handleFailure(
          new SendException(
              "a frame of %d bytes exceeds the spool's maxBytes=%d"
                  .formatted(getChargedBytes(frame), maxBytes)));
      return;
    }
    waitingWrites.add(new Write(frame, listener));
    startDiskTask();
  }

  /**
   * Tells {@code listener} once no frame is left to send. It reports a failure if a frame was
   * damaged on disk, or was refused; a refused frame stays, and is sent again after a restart.
   */
  public void awaitDrain(FrameListener listener) {
    drainListeners.add(listener);
    startDiskTask();
  }

  /** Closes the files, after the environment has stopped. */
  @Override
  public void close() throws IOException {
    log.close();
  }

  private static long getChargedBytes(Frame frame) {
    return (long) frame.body().length() + SpoolCodec.HEADER_BYTES + FRAME_OVERHEAD_BYTES;
  }

  private static long getChargedBytes(RecordLocation location) {
    return location.length() + (long) FRAME_OVERHEAD_BYTES;
  }

  /** Runs one task at a time, which deletes, appends and reads whatever is due. */
  private void startDiskTask() {
    if (diskTaskRunning) {
      return;
    }
    List<Long> deletions = takeDeletableFiles();
    List<Write> writes = new ArrayList<>();
    while (!waitingWrites.isEmpty() && hasSpaceFor(waitingWrites.element())) {
      usedBytes += getChargedBytes(waitingWrites.element().frame());
      writes.add(waitingWrites.remove());
    }
    List<RecordLocation> reads = new ArrayList<>();
    while (!unsent.isEmpty() && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
      inFlightBytes += getChargedBytes(unsent.element());
      reads.add(unsent.remove());
    }
    if (deletions.isEmpty() && writes.isEmpty() && reads.isEmpty()) {
      reportDrain();
      return;
    }
    diskTaskRunning = true;
    diskExecutor.submitTask(
        () -> runDiskTask(deletions, writes, reads), result -> finishDiskTask(writes, result));
  }

  private boolean hasSpaceFor(Write write) {
    return usedBytes + getChargedBytes(write.frame()) <= maxBytes;
  }

  private List<Long> takeDeletableFiles() {
    boolean needsActiveFile =
        drainListeners.isEmpty()
            && (waitingWrites.isEmpty() || hasSpaceFor(waitingWrites.element()));
    List<Long> fileIds = new ArrayList<>();
    for (Map.Entry<Long, SpoolFile> entry : filesById.entrySet()) {
      SpoolFile file = entry.getValue();
      boolean retained =
          needsActiveFile
              && entry.getKey() == log.getActiveFileId()
              && file.byteCount < MAX_ACKNOWLEDGED_BYTES;
      if (file.unacknowledgedCount == 0 && !retained) {
        fileIds.add(entry.getKey());
        usedBytes -= file.byteCount;
      }
    }
    fileIds.forEach(filesById::remove);
    return fileIds;
  }

  private DiskResult runDiskTask(
      List<Long> deletions, List<Write> writes, List<RecordLocation> reads) throws IOException {
    for (long fileId : deletions) {
      if (fileId == log.getActiveFileId()) {
        log.startNewFile();
      }
      log.deleteFile(fileId);
    }
    DiskResult result = new DiskResult(new ArrayList<>(), new ArrayList<>());
    for (Write write : writes) {
      Frame frame = write.frame();
      result.locations().add(log.appendRecord(codec.encodeHeader(frame), frame.body()));
    }
    log.sync();
    for (RecordLocation location : reads) {
      try {
        result.reads().add(new Read(location, codec.decodeFrame(log.readRecord(location))));
      } catch (CorruptDataException damaged) {
        result.reads().add(new Read(location, null));
      }
    }
    return result;
  }

  private void finishDiskTask(List<Write> writes, DiskResult result) {
    result.locations().forEach(this::addLocation);
    for (Read read : result.reads()) {
      Delivery delivery = new Delivery(read.location());
      Frame frame = read.frame();
      if (frame == null) {
        reportDamage(read.location().fileId(), read.location().length());
        delivery.handleAcknowledgement();
      } else {
        client.sendFrame(frame, delivery);
      }
    }
    writes.forEach(write -> write.listener().handleAcknowledgement());
    diskTaskRunning = false;
    startDiskTask();
  }

  private void addLocation(RecordLocation location) {
    SpoolFile file = getFile(location.fileId());
    file.byteCount += getChargedBytes(location);
    file.unacknowledgedCount++;
    unsent.add(location);
  }

  private SpoolFile getFile(long fileId) {
    return filesById.computeIfAbsent(fileId, key -> new SpoolFile());
  }

  private void reportDrain() {
    if (inFlightBytes > 0) {
      return;
    }
    List<FrameListener> listeners = List.copyOf(drainListeners);
    drainListeners.clear();
    for (FrameListener listener : listeners) {
      if (firstFailure == null) {
        listener.handleAcknowledgement();
      } else {
        listener.handleFailure(firstFailure);
      }
    }
  }

  private void reportDamage(long fileId, long byteCount) {
    damageCount.increment();
    reportFailure(
        new SendException(
            "%d bytes of spool file %d are damaged; unacknowledged records in them are lost"
                .formatted(byteCount, fileId)));
  }

  private void reportFailure(SendException failure) {
    if (firstFailure == null) {
      LOG.error("{}", failure.getMessage());
      firstFailure = failure;
    }
  }

  private final class Delivery implements FrameListener {
    private final RecordLocation location;

    Delivery(RecordLocation location) {
      this.location = location;
    }

    @Override
    public void handleAcknowledgement() {
      getFile(location.fileId()).unacknowledgedCount--;
      inFlightBytes -= getChargedBytes(location);
      startDiskTask();
    }

    @Override
    public void handleFailure(SendException failure) {
      reportFailure(failure);
      inFlightBytes -= getChargedBytes(location);
      startDiskTask();
    }
  }

  private final class Recovery implements RecordLog.Visitor {
    @Override
    public void visitRecord(RecordLocation location, ByteSlice payload) throws IOException {
      codec.decodeFrame(payload);
      usedBytes += getChargedBytes(location);
      addLocation(location);
    }

    @Override
    public void handleDamage(RecordLog.Damage damage) {
      getFile(damage.fileId()).byteCount += damage.length();
      usedBytes += damage.length();
      reportDamage(damage.fileId(), damage.length());
    }
  }
}
