package io.tallystream.runtime.process;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view of a data directory whose changes stay in memory, so that a store's recovery can read it
 * without altering or locking it. For one thread.
 */
public final class OverlayDisk implements Disk, Closeable {
  @SuppressWarnings("ArrayRecordComponent")
  private record Write(long position, byte[] bytes) {}

  private static final class OverlayFile implements DiskFile {
    private final List<Write> writes = new ArrayList<>();
    private final @Nullable Path path;
    private @Nullable FileChannel channel;

    /** The length of the stored prefix that is still part of the file. */
    private long storedSize;

    private long size;

    OverlayFile(@Nullable Path path) throws IOException {
      this.path = path;
      storedSize = path == null ? 0 : Files.size(path);
      size = storedSize;
    }

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
      if (position + length > size) {
        throw new EOFException(
            "position=%d and length=%d exceed size=%d".formatted(position, length, size));
      }
      Arrays.fill(target, offset, offset + length, (byte) 0);
      ByteBuffer stored =
          ByteBuffer.wrap(
              target, offset, (int) Math.max(0, Math.min(length, storedSize - position)));
      while (stored.hasRemaining()) {
        if (channel == null) {
          channel = FileChannel.open(Objects.requireNonNull(path));
        }
        if (channel.read(stored, position + stored.position() - offset) < 0) {
          throw new EOFException(path + " was truncated while it was read");
        }
      }
      for (Write write : writes) {
        long start = Math.max(position, write.position());
        long end = Math.min(position + length, write.position() + write.bytes().length);
        if (start < end) {
          System.arraycopy(
              write.bytes(),
              (int) (start - write.position()),
              target,
              offset + (int) (start - position),
              (int) (end - start));
        }
      }
    }

    @Override
    public void writeBytes(long position, ByteSlice source) {
      writes.add(new Write(position, source.toByteArray()));
      size = Math.max(size, position + source.length());
    }

    @Override
    public void truncate(long newSize) {
      size = Math.min(size, newSize);
      storedSize = Math.min(storedSize, newSize);
      writes.replaceAll(
          write ->
              new Write(
                  write.position(),
                  Arrays.copyOf(
                      write.bytes(),
                      (int)
                          Math.max(
                              0, Math.min(write.bytes().length, newSize - write.position())))));
    }

    @Override
    public void sync() {}

    @Override
    public void close() throws IOException {
      if (channel != null) {
        channel.close();
        channel = null;
      }
    }
  }

  private final Map<String, OverlayFile> filesByName = new TreeMap<>();

  public OverlayDisk(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        filesByName.put(path.getFileName().toString(), new OverlayFile(path));
      }
    }
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    OverlayFile file = filesByName.get(name);
    if (file == null) {
      file = new OverlayFile(null);
      filesByName.put(name, file);
    }
    return file;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(filesByName.keySet());
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    filesByName.put(targetName, Objects.requireNonNull(filesByName.remove(sourceName), sourceName));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    OverlayFile file = filesByName.remove(name);
    if (file != null) {
      file.close();
    }
  }

  @Override
  public void syncDirectory() {}

  @Override
  public long getUsableBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() throws IOException {
    for (OverlayFile file : filesByName.values()) {
      file.close();
    }
  }
}
