package io.tallystream.runtime.process;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file that, once sealed, holds a descriptor only while it is among the most recently used of its
 * {@link DescriptorCache}. A file with unsynced writes keeps its descriptor, through which a later
 * sync reports their failure. Thread-safe.
 */
final class ReopenableFile implements DiskFile {
  /** Opens the same file again, without creating it. */
  interface Opener {
    DiskFile openFile() throws IOException;
  }

  /** The sealed files of one disk that hold a descriptor, least recently used first. */
  static final class DescriptorCache {
    static final int MAX_FILE_COUNT = 128;

    private final Set<ReopenableFile> files = new LinkedHashSet<>();

    /** Returns the file that must release its descriptor, if any. */
    private synchronized @Nullable ReopenableFile recordUse(ReopenableFile file) {
      files.remove(file);
      files.add(file);
      if (files.size() <= MAX_FILE_COUNT) {
        return null;
      }
      ReopenableFile evicted = files.iterator().next();
      files.remove(evicted);
      return evicted;
    }

    private synchronized void removeFile(ReopenableFile file) {
      files.remove(file);
    }
  }

  private interface Operation {
    void applyTo(DiskFile file) throws IOException;
  }

  private final Opener opener;
  private final DescriptorCache cache;
  private final Consumer<ReopenableFile> onClosed;
  private @Nullable DiskFile delegate;
  private int operationCount;
  private boolean closed;
  private volatile boolean sealed;
  private volatile boolean hasUnsyncedWrites;

  ReopenableFile(
      DiskFile delegate, Opener opener, DescriptorCache cache, Consumer<ReopenableFile> onClosed) {
    this.delegate = delegate;
    this.opener = opener;
    this.cache = cache;
    this.onClosed = onClosed;
  }

  @Override
  public void markSealed() throws IOException {
    sealed = true;
    recordUse();
  }

  @Override
  public long getSize() throws IOException {
    DiskFile file = acquireDelegate();
    try {
      return file.getSize();
    } finally {
      releaseDelegate();
    }
  }

  @Override
  public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
    runOperation(file -> file.readBytes(position, target, offset, length));
  }

  @Override
  public void writeBytes(long position, ByteSlice source) throws IOException {
    writeSlices(position, List.of(source));
  }

  @Override
  public void writeSlices(long position, List<ByteSlice> sources) throws IOException {
    hasUnsyncedWrites = true;
    runOperation(file -> file.writeSlices(position, sources));
  }

  @Override
  public void truncate(long size) throws IOException {
    hasUnsyncedWrites = true;
    runOperation(file -> file.truncate(size));
  }

  @Override
  public void sync() throws IOException {
    runOperation(
        file -> {
          file.sync();
          hasUnsyncedWrites = false;
        });
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    cache.removeFile(this);
    onClosed.accept(this);
    if (delegate != null) {
      delegate.close();
    }
  }

  private void runOperation(Operation operation) throws IOException {
    DiskFile file = acquireDelegate();
    try {
      operation.applyTo(file);
    } finally {
      releaseDelegate();
    }
  }

  private synchronized DiskFile acquireDelegate() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    if (delegate == null) {
      delegate = opener.openFile();
    }
    operationCount++;
    return delegate;
  }

  private void releaseDelegate() throws IOException {
    synchronized (this) {
      operationCount--;
    }
    recordUse();
  }

  private void recordUse() throws IOException {
    ReopenableFile evicted = sealed ? cache.recordUse(this) : null;
    if (evicted != null) {
      evicted.closeDescriptorIfIdle();
    }
  }

  /** A busy file returns to the cache when its operation ends. */
  private synchronized void closeDescriptorIfIdle() throws IOException {
    DiskFile file = delegate;
    if (file != null && operationCount == 0 && !hasUnsyncedWrites) {
      delegate = null;
      file.close();
    }
  }
}
