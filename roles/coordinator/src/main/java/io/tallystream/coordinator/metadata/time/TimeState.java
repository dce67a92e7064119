package io.tallystream.coordinator.metadata.time;

import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.time.StreamTimes;
import java.util.OptionalLong;

/** The logged watermark and expiry time, and the event time that each stream has reached. */
public final class TimeState {
  private final StreamTimes streamTimes = new StreamTimes();
  private long idleExpiryTimeMillis;
  private long idleKeyExpiryPauseMillis;

  /** The watermark for an allocation of release 0.1, which has no times. */
  private OptionalLong watermarkMillis = OptionalLong.empty();

  public StreamTimes getStreamTimes() {
    return streamTimes;
  }

  /** Returns the expiry time of a batch; release 0.1 used its plan time. */
  public static long getBatchExpiryTimeMillis(BatchHeader header) {
    return header.hasTimes() ? header.getTimes().getExpiryTimeMillis() : header.getCutTimeMillis();
  }

  /** Returns the time from which senders must resend if the input after a batch is lost, or 0. */
  public static long getResendTimeMillis(BatchHeader header) {
    BatchTimes times = header.getTimes();
    return times.hasResendTimeMillis()
        ? times.getResendTimeMillis()
        : Math.max(0, times.getEarliestArrivalMillis());
  }

  /** Returns the latest logged expiry time, given the header of the latest plan. */
  public long getExpiryTimeMillis(BatchHeader lastHeader) {
    return Math.max(getBatchExpiryTimeMillis(lastHeader), idleExpiryTimeMillis);
  }

  /**
   * Returns the part of {@link #getExpiryTimeMillis} that does not count for the expiry of keys.
   */
  public long getKeyExpiryPauseMillis(BatchHeader lastHeader) {
    return Math.max(lastHeader.getTimes().getKeyExpiryPauseMillis(), idleKeyExpiryPauseMillis);
  }

  public void applyIdleExpiryTime(MetadataEntry entry) {
    idleExpiryTimeMillis = entry.getIdleExpiryTimeMillis();
    idleKeyExpiryPauseMillis = entry.getIdleKeyExpiryPauseMillis();
  }

  /** Advances the stream times. Runs on the thread that prepares {@code allocation}. */
  public void addRuns(BatchAllocation allocation, RunList acceptedRuns, RunList rewindRuns) {
    if (allocation.hasTimes()) {
      streamTimes.addBatch(allocation.getCutTimeMillis(), allocation.getTimes(), acceptedRuns);
      streamTimes.addResends(allocation.getCutTimeMillis(), allocation.getTimes(), rewindRuns);
    }
  }

  /** Writes the times and the watermark of {@code allocation} to {@code header}. */
  public void addBatch(BatchAllocation allocation, BatchHeader.Builder header) {
    if (allocation.hasTimes()) {
      header.setCutTimeMillis(allocation.getCutTimeMillis()).setTimes(allocation.getTimes());
      watermarkMillis =
          allocation.hasWatermarkMillis()
              ? OptionalLong.of(allocation.getWatermarkMillis())
              : OptionalLong.empty();
    }
    watermarkMillis.ifPresent(header::setWatermarkMillis);
  }

  /** After an allocation without times, the watermark is the latest accepted event time. */
  public void finishBatch(BatchAllocation allocation, long cutTimeMillis, long maxEventTimeMillis) {
    long eventTimeMillis = Math.min(maxEventTimeMillis, cutTimeMillis);
    if (!allocation.hasTimes() && eventTimeMillis > watermarkMillis.orElse(Long.MIN_VALUE)) {
      watermarkMillis = OptionalLong.of(eventTimeMillis);
    }
  }

  /** Writes all but the stream times, which belong to the thread that prepares allocations. */
  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.setIdleExpiryTimeMillis(idleExpiryTimeMillis);
    snapshot.setIdleKeyExpiryPauseMillis(idleKeyExpiryPauseMillis);
    watermarkMillis.ifPresent(snapshot::setWatermarkMillis);
  }

  public void writeStreamTimes(MetadataSnapshot.Builder snapshot) {
    snapshot.setStreamTimes(streamTimes.writeSnapshot());
  }

  public void readSnapshot(MetadataSnapshot snapshot) {
    idleExpiryTimeMillis = snapshot.getIdleExpiryTimeMillis();
    idleKeyExpiryPauseMillis = snapshot.getIdleKeyExpiryPauseMillis();
    watermarkMillis =
        snapshot.hasWatermarkMillis()
            ? OptionalLong.of(snapshot.getWatermarkMillis())
            : OptionalLong.empty();
    streamTimes.readSnapshot(snapshot.getStreamTimes());
  }
}
