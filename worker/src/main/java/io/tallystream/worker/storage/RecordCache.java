package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps bytes that belong to the most recently added records, bounded in size and age. */
final class RecordCache {
  private record CachedValue(ByteSlice value, long addedMillis) {
    long getRetainedBytes() {
      return ENTRY_OVERHEAD_BYTES + (long) value.array().length;
    }
  }

  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final Map<StoredRecord, CachedValue> entries = new LinkedHashMap<>();
  private final long maxBytes;
  private final long maxAgeMillis;
  private long retainedBytes;

  RecordCache(long maxBytes, long maxAgeMillis) {
    this.maxBytes = maxBytes;
    this.maxAgeMillis = maxAgeMillis;
  }

  void putValue(StoredRecord record, ByteSlice value, long nowMillis) {
    removeValue(record);
    CachedValue added = new CachedValue(value, nowMillis);
    entries.put(record, added);
    retainedBytes += added.getRetainedBytes();
    for (Iterator<CachedValue> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      CachedValue oldest = iterator.next();
      if (retainedBytes <= maxBytes && nowMillis - oldest.addedMillis() <= maxAgeMillis) {
        break;
      }
      retainedBytes -= oldest.getRetainedBytes();
      iterator.remove();
    }
  }

  @Nullable ByteSlice findValue(StoredRecord record) {
    CachedValue entry = entries.get(record);
    return entry == null ? null : entry.value();
  }

  void removeValue(StoredRecord record) {
    CachedValue entry = entries.remove(record);
    if (entry != null) {
      retainedBytes -= entry.getRetainedBytes();
    }
  }
}
