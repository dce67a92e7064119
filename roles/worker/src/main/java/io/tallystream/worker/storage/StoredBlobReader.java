package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.spill.LazyList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a list of records in a compute task. The list is filled on the main event loop. */
final class StoredBlobReader implements WorkerStorage.Reader {
  private record Source(StoredBlob record, @Nullable ByteSlice cachedPayload) {}

  private final BlobStore store;
  private final List<Source> sources = new ArrayList<>();

  StoredBlobReader(BlobStore store) {
    this.store = store;
  }

  /** Returns the first of {@code records}, up to the one at which they reach {@code pageBytes}. */
  static List<StoredBlob> selectPage(Iterable<StoredBlob> records, long pageBytes) {
    List<StoredBlob> page = new ArrayList<>();
    long byteCount = 0;
    for (StoredBlob record : records) {
      page.add(record);
      byteCount += record.getStoredBytes();
      if (byteCount >= pageBytes) {
        break;
      }
    }
    return page;
  }

  void addRecord(StoredBlob record, @Nullable ByteSlice cachedPayload) {
    sources.add(new Source(record, cachedPayload));
  }

  @Override
  public List<ByteSlice> readAll() throws IOException {
    List<ByteSlice> payloads = new ArrayList<>(sources.size());
    for (Source source : sources) {
      payloads.add(readPayload(source));
    }
    return payloads;
  }

  @Override
  public List<ByteSlice> readLazily() {
    return new LazyList<>(
        sources,
        source -> {
          try {
            return readPayload(source);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  private ByteSlice readPayload(Source source) throws IOException {
    ByteSlice cached = source.cachedPayload();
    return cached != null ? cached : store.readPayload(source.record());
  }
}
