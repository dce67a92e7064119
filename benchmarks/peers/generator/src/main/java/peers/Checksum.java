package peers;

/** Sums of usage fields. weightedSum also detects usage attributed to an incorrect subscriber. */
public final class Checksum {
  private long uplinkBytes;
  private long downlinkBytes;
  private long recordCount;
  private long weightedSum;

  public void addUsage(int rank, long uplink, long downlink, long count) {
    uplinkBytes += uplink;
    downlinkBytes += downlink;
    recordCount += count;
    weightedSum += (rank + 1L) * (uplink + downlink + count);
  }

  /** Adds the generated records firstIndex, firstIndex + stride, ... below endIndex. */
  public void addGeneratedRange(long firstIndex, long endIndex, int stride) {
    for (long index = firstIndex; index < endIndex; index += stride) {
      addUsage(
          UsageGenerator.getRank(UsageGenerator.getSubscriberId(index)),
          UsageGenerator.getUplinkBytes(index),
          UsageGenerator.getDownlinkBytes(index),
          1);
    }
  }

  public synchronized void addChecksum(Checksum other) {
    uplinkBytes += other.uplinkBytes;
    downlinkBytes += other.downlinkBytes;
    recordCount += other.recordCount;
    weightedSum += other.weightedSum;
  }

  /** Throws IllegalStateException if any sum differs from that of expected. */
  public void assertMatches(Checksum expected) {
    if (!toString().equals(expected.toString())) {
      throw new IllegalStateException(
          "checksum mismatch: expected " + expected + ", actual " + this);
    }
    System.out.println("VERIFIED " + this);
  }

  @Override
  public String toString() {
    return "records=%d uplink=%d downlink=%d weightedSum=%x"
        .formatted(recordCount, uplinkBytes, downlinkBytes, weightedSum);
  }
}
