package io.tallystream.simulation.differential;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.*;
import java.io.*;
import java.nio.channels.ClosedChannelException;
import java.util.*;

/**
 * A thread-safe disk in memory. Dirty sectors reach the device in any order, a failed write is
 * partial, and a failed sync marks its sectors clean without writing them, as Linux does.
 */
final class PageCacheDisk implements Disk {
  private static final int SECTOR_BYTES = 64;

  /** Runs before each write, so that a test can interleave other work with it. */
  interface WriteListener {
    void handleWrite(String fileName, ByteSlice bytes) throws IOException;
  }

  /** Runs before each read. */
  interface ReadListener {
    void handleRead() throws IOException;
  }

  private final class Inode {
    byte[] cache = new byte[0];
    byte[] device = new byte[0];
    final BitSet dirtySectors = new BitSet();

    void writeSectors(double probability) {
      for (int sector : dirtySectors.stream().toArray()) {
        if (random.nextDouble() < probability) {
          int end = Math.min(cache.length, (sector + 1) * SECTOR_BYTES);
          device =
              device.length < end
                  ? Arrays.copyOf(device, probability == 1 ? cache.length : end)
                  : device;
          System.arraycopy(
              cache,
              sector * SECTOR_BYTES,
              device,
              sector * SECTOR_BYTES,
              end - sector * SECTOR_BYTES);
          dirtySectors.clear(sector);
        }
      }
    }
  }

  private final Random random;
  private final List<TreeMap<String, Inode>> directoryVersions =
      new ArrayList<>(List.of(new TreeMap<>()));
  private TreeMap<String, Inode> directory = new TreeMap<>();
  WriteListener writeListener = (fileName, bytes) -> {};
  ReadListener readListener = () -> {};
  double failureProbability;
  long capacityBytes = 1L << 40;

  PageCacheDisk(long seed) {
    random = new Random(seed);
  }

  synchronized void cutPower() {
    directory = new TreeMap<>(directoryVersions.get(random.nextInt(directoryVersions.size())));
    directoryVersions.clear();
    directoryVersions.add(new TreeMap<>(directory));
    for (Inode inode : directory.values()) {
      inode.writeSectors(random.nextDouble());
      inode.dirtySectors.clear();
      inode.cache = inode.device.clone();
    }
  }

  private void injectFailure() throws IOException {
    if (random.nextDouble() < failureProbability) {
      throw new IOException("injected");
    }
  }

  @Override
  public synchronized DiskFile openFile(String name) throws IOException {
    if (!directory.containsKey(name)) {
      injectFailure();
      directory.put(name, new Inode());
      directoryVersions.add(new TreeMap<>(directory));
    }
    return new Handle(name, directory.get(name));
  }

  @Override
  public synchronized List<String> listFiles() {
    return List.copyOf(directory.keySet());
  }

  @Override
  public synchronized void renameFile(String sourceName, String targetName) throws IOException {
    injectFailure();
    directory.put(targetName, Objects.requireNonNull(directory.remove(sourceName)));
    directoryVersions.add(new TreeMap<>(directory));
  }

  @Override
  public synchronized void deleteFile(String name) throws IOException {
    injectFailure();
    directory.remove(name);
    directoryVersions.add(new TreeMap<>(directory));
  }

  @Override
  public synchronized void syncDirectory() throws IOException {
    injectFailure();
    directoryVersions.subList(0, directoryVersions.size() - 1).clear();
  }

  @Override
  public long getUsableBytes() {
    return capacityBytes - getUsedBytes();
  }

  synchronized long getUsedBytes() {
    return directory.values().stream().mapToLong(inode -> inode.cache.length).sum();
  }

  private final class Handle implements DiskFile {
    private final String name;
    private final Inode inode;
    private volatile boolean closed;

    Handle(String name, Inode inode) {
      this.name = name;
      this.inode = inode;
    }

    @Override
    public long getSize() {
      synchronized (PageCacheDisk.this) {
        return inode.cache.length;
      }
    }

    @Override
    public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
      readListener.handleRead();
      synchronized (PageCacheDisk.this) {
        if (closed || position + length > inode.cache.length) {
          throw closed ? new ClosedChannelException() : new EOFException();
        }
        System.arraycopy(inode.cache, (int) position, target, offset, length);
      }
    }

    @Override
    public void writeBytes(long position, ByteSlice source) throws IOException {
      writeListener.handleWrite(name, source);
      synchronized (PageCacheDisk.this) {
        boolean fails = random.nextDouble() < failureProbability;
        int length =
            (int)
                Math.max(
                    0,
                    Math.min(
                        getUsableBytes() + inode.cache.length - position,
                        fails ? random.nextInt(source.length() + 1) : source.length()));
        int end = (int) position + length;
        if (length > 0) {
          inode.cache = inode.cache.length < end ? Arrays.copyOf(inode.cache, end) : inode.cache;
          System.arraycopy(source.array(), source.offset(), inode.cache, (int) position, length);
          inode.dirtySectors.set((int) position / SECTOR_BYTES, (end - 1) / SECTOR_BYTES + 1);
        }
        if (random.nextInt(10) == 0) {
          inode.writeSectors(0.5);
        }
        if (fails || length < source.length()) {
          throw new IOException("injected");
        }
      }
    }

    @Override
    public void truncate(long size) {
      throw new UnsupportedOperationException("the record log does not truncate");
    }

    @Override
    public void sync() throws IOException {
      synchronized (PageCacheDisk.this) {
        boolean fails = random.nextDouble() < 3 * failureProbability;
        inode.writeSectors(fails ? 0.5 : 1);
        inode.dirtySectors.clear();
        if (fails) {
          throw new IOException("injected");
        }
      }
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
