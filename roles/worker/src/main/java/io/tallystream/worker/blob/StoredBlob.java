package io.tallystream.worker.blob;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.log.RecordLocation;
import org.jspecify.annotations.Nullable;

/** A handle to one record of a {@link BlobStore}. It stays valid when the record is moved. */
public final class StoredBlob {
  /** The {@link #releaseMillis} of a block before its release. */
  public static final long UNRELEASED_MILLIS = Long.MAX_VALUE;

  public final ByteSlice key;
  public final int payloadLength;

  /** Null until the record is synced, and after it is deleted. Read by compute tasks. */
  public volatile @Nullable RecordLocation location;

  public boolean deleted;

  /** Whether no guarantee depends on the record any more, so that it needs no scrub. */
  public boolean released;

  /**
   * The monotonic time of a block's release, which may precede this start of the worker. Read by
   * compute tasks.
   */
  public volatile long releaseMillis = UNRELEASED_MILLIS;

  /** Whether the last read failed with an I/O error. The record is kept and read again. */
  public boolean readFailed;

  /** Grows in the order of the log. Set when the store first learns of the record. */
  public long ordinal;

  public StoredBlob(ByteSlice key, int payloadLength) {
    this.key = key;
    this.payloadLength = payloadLength;
  }

  /** Returns the bytes that this record takes in a file, without the log's own header. */
  public long getStoredBytes() {
    return (long) key.length() + payloadLength;
  }

  /** Returns whether the record is synced and not deleted. Any thread may call. */
  public boolean isReadable() {
    return location != null;
  }
}
