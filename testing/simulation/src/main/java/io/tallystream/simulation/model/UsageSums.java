package io.tallystream.simulation.model;

import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Uplink bytes, downlink bytes and record count by key, with the rules for rejecting a record. */
final class UsageSums {
  private static final long MAX_VOLUME_BYTES = 1L << 50;

  private final Map<List<Object>, List<Long>> sumsByKey = new HashMap<>();
  private final BilledKeys billedKeys = new BilledKeys();

  /** Rejects {@code record} if a volume is too large, and returns whether it did. */
  static boolean rejectIfTooLarge(SentRecord record, ExpectedOutput output) {
    SentRecord.Usage usage = record.getUsage();
    boolean tooLarge = Math.max(usage.uplinkBytes(), usage.downlinkBytes()) > MAX_VOLUME_BYTES;
    if (tooLarge) {
      output.addReject(record, "volume_too_large");
    }
    return tooLarge;
  }

  /** Drops {@code key}, and returns its sums. */
  List<Long> removeKey(List<Object> key) {
    return Objects.requireNonNull(sumsByKey.remove(key));
  }

  /** Adds {@code record} to the row of {@code key}, or rejects an overflow and returns false. */
  boolean addRecord(List<Object> key, SentRecord record, ExpectedOutput output) {
    List<Long> sums = sumsByKey.getOrDefault(key, List.of(0L, 0L, 0L));
    long uplinkBytes = sums.get(0) + record.getUsage().uplinkBytes();
    long downlinkBytes = sums.get(1) + record.getUsage().downlinkBytes();
    if (uplinkBytes < sums.get(0) || downlinkBytes < sums.get(1)) {
      output.addReject(record, "total_overflow");
      return false;
    }
    List<Long> newSums = List.of(uplinkBytes, downlinkBytes, sums.get(2) + 1);
    sumsByKey.put(key, newSums);
    output.putRow(key, newSums);
    billedKeys.addRecord(key, record);
    return true;
  }

  BilledKeys getBilledKeys() {
    return billedKeys;
  }

  void subtractUsage(List<Object> key, SentRecord.Usage usage, ExpectedOutput output) {
    List<Long> sums = sumsByKey.getOrDefault(key, List.of(0L, 0L, 0L));
    List<Long> newSums =
        List.of(
            sums.get(0) - usage.uplinkBytes(),
            sums.get(1) - usage.downlinkBytes(),
            sums.get(2) - 1);
    sumsByKey.put(key, newSums);
    output.putRow(key, newSums);
  }
}
