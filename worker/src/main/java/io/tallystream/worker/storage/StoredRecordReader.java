package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a list of records in a compute task. The list is filled on the main event loop. */
final class StoredRecordReader implements WorkerStorage.Reader {
  private record Source(StoredRecord record, @Nullable ByteSlice cachedPayload) {}

  private final RecordStore store;
  private final List<Source> sources = new ArrayList<>();

  StoredRecordReader(RecordStore store) {
    this.store = store;
  }

  /** Returns the first of {@code records}, up to the one at which they reach {@code pageBytes}. */
  static List<StoredRecord> selectPage(Iterable<StoredRecord> records, long pageBytes) {
    List<StoredRecord> page = new ArrayList<>();
    long byteCount = 0;
    for (StoredRecord record : records) {
      page.add(record);
      byteCount += record.getStoredBytes();
      if (byteCount >= pageBytes) {
        break;
      }
    }
    return page;
  }

  void addRecord(StoredRecord record, @Nullable ByteSlice cachedPayload) {
    sources.add(new Source(record, cachedPayload));
  }

  @Override
  public List<ByteSlice> readAll() throws IOException {
    List<ByteSlice> payloads = new ArrayList<>(sources.size());
    for (Source source : sources) {
      ByteSlice cached = source.cachedPayload();
      payloads.add(cached != null ? cached : store.readPayload(source.record()));
    }
    return payloads;
  }
}
