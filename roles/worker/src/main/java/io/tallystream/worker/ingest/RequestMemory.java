package io.tallystream.worker.ingest;

/** Limits the heap that the parsed HTTP requests take together. Thread-safe. */
final class RequestMemory {
  /** A reservation has failed, and has released all its bytes. */
  static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Whether the request fits once the others have finished, as far as it was parsed. */
    final boolean isRetriable;

    private LimitExceededException(long maxBytes, boolean isRetriable) {
      super(
          "the parsed request exceeds the %d bytes that this worker's heap allows; send fewer records per request, or consecutive sequences of fewer streams"
              .formatted(maxBytes));
      this.isRetriable = isRetriable;
    }
  }

  /** The bytes of one request. */
  final class Reservation {
    private final long maxBytes;
    private long reservedBytes;

    private Reservation(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    void reserveBytes(long byteCount) {
      synchronized (RequestMemory.this) {
        if (usedBytes + byteCount > maxBytes) {
          boolean isRetriable = reservedBytes + byteCount <= maxBytes;
          // Otherwise two concurrent requests could both fail, although either fits alone.
          releaseBytes();
          throw new LimitExceededException(maxBytes, isRetriable);
        }
        usedBytes += byteCount;
        reservedBytes += byteCount;
      }
    }

    void releaseBytes() {
      synchronized (RequestMemory.this) {
        usedBytes -= reservedBytes;
        reservedBytes = 0;
      }
    }
  }

  private long usedBytes;

  /** Returns an empty reservation, which can grow until all together have {@code maxBytes}. */
  Reservation createReservation(long maxBytes) {
    return new Reservation(maxBytes);
  }
}
