package io.tallystream.simulation.runtime;

/** A device that transfers bytes at a limited rate, in the order of the requests. */
final class Bandwidth {
  private long bytesPerSecond;
  private long busyUntilMicros;

  /** Sets the rate of later transfers; 0 means that they take no time. */
  void setBytesPerSecond(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  /** Returns when a transfer that is requested at {@code startMicros} ends. */
  long reserveTransfer(long startMicros, int byteCount) {
    if (bytesPerSecond == 0) {
      return startMicros;
    }
    busyUntilMicros =
        Math.max(busyUntilMicros, startMicros) + byteCount * 1_000_000L / bytesPerSecond;
    return busyUntilMicros;
  }
}
