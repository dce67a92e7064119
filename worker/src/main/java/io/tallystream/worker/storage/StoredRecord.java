package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.log.RecordLocation;
import org.jspecify.annotations.Nullable;

/** A handle to one record of a {@link RecordStore}. It stays valid when the record is moved. */
final class StoredRecord {
  final ByteSlice key;
  final int payloadLength;

  /** Null until the record is synced, and after it is deleted. Read by compute tasks. */
  volatile @Nullable RecordLocation location;

  boolean deleted;

  /** Whether no guarantee depends on the record any more, so that it needs no scrub. */
  boolean released;

  /** Grows in the order of the log. Set when the store first learns of the record. */
  long ordinal;

  StoredRecord(ByteSlice key, int payloadLength) {
    this.key = key;
    this.payloadLength = payloadLength;
  }

  /** Returns the bytes that this record takes in a file, without the log's own header. */
  long getStoredBytes() {
    return (long) key.length() + payloadLength;
  }

  /** Returns whether the record is synced and not deleted. Any thread may call. */
  boolean isReadable() {
    return location != null;
  }
}
