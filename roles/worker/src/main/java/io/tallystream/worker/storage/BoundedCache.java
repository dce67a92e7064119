package io.tallystream.worker.storage;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the most recently added values, bounded in total size and in age. */
public final class BoundedCache<K, V> {
  private record Entry<V>(V value, long byteCount, long addedMillis) {}

  private final Map<K, Entry<V>> entries = new LinkedHashMap<>();
  private final long maxBytes;
  private final long maxAgeMillis;
  private final ToLongFunction<V> sizeFunction;
  private long retainedBytes;

  /** Creates a cache in which {@code sizeFunction} gives the heap bytes that a value retains. */
  public BoundedCache(long maxBytes, long maxAgeMillis, ToLongFunction<V> sizeFunction) {
    this.maxBytes = maxBytes;
    this.maxAgeMillis = maxAgeMillis;
    this.sizeFunction = sizeFunction;
  }

  /** Adds or replaces the value of {@code key}, and then evicts. */
  public void putValue(K key, V value, long nowMillis) {
    removeValue(key);
    Entry<V> added = new Entry<>(value, sizeFunction.applyAsLong(value), nowMillis);
    entries.put(key, added);
    retainedBytes += added.byteCount();
    evictEntries(nowMillis);
  }

  /** Returns the value of {@code key} until it is evicted, whatever its age. */
  public @Nullable V findValue(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  public void removeValue(K key) {
    Entry<V> entry = entries.remove(key);
    if (entry != null) {
      retainedBytes -= entry.byteCount();
    }
  }

  /** Removes the oldest entries until the rest are within both bounds. */
  public void evictEntries(long nowMillis) {
    for (Iterator<Entry<V>> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry<V> oldest = iterator.next();
      if (retainedBytes <= maxBytes && nowMillis - oldest.addedMillis() <= maxAgeMillis) {
        break;
      }
      retainedBytes -= oldest.byteCount();
      iterator.remove();
    }
  }
}
