package io.tallystream.simulation.runtime;

import io.tallystream.api.data.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's content in the page cache and on the medium, and the updates between the two. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  /** A write, or a truncation to {@code position} if {@code bytes} is null. */
  private record Update(int position, byte @Nullable [] bytes) {}

  /** A growable byte array, zero past its size. */
  private static final class Content {
    byte[] bytes = new byte[0];
    int size;

    void resize(int newSize) {
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
      } else if (newSize < size) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
      }
      size = newSize;
    }

    void writeRange(int position, byte[] source, int start, int end) {
      resize(Math.max(size, position + end));
      System.arraycopy(source, start, bytes, position + start, end - start);
    }

    void applyUpdate(Update update) {
      if (update.bytes == null) {
        resize(update.position);
      } else {
        writeRange(update.position, update.bytes, 0, update.bytes.length);
      }
    }

    Content copyContent() {
      Content copy = new Content();
      copy.writeRange(0, bytes, 0, size);
      return copy;
    }
  }

  private final List<Update> unsyncedUpdates = new ArrayList<>();
  private Content cached = new Content();
  private Content durable = new Content();
  private boolean hasUnwrittenPages;

  int getSize() {
    return cached.size;
  }

  void readBytes(int position, byte[] target, int offset, int length) {
    System.arraycopy(cached.bytes, position, target, offset, length);
  }

  void writeBytes(int position, ByteSlice source) {
    addUpdate(new Update(position, source.toByteArray()));
  }

  void truncate(int size) {
    addUpdate(new Update(size, null));
  }

  void sync() {
    unsyncedUpdates.forEach(durable::applyUpdate);
    unsyncedUpdates.clear();
  }

  /**
   * Moves an arbitrary part of the unsynced updates to the medium and marks all of them clean.
   * Returns whether there were any.
   */
  boolean syncPartially(RandomGenerator random) {
    if (unsyncedUpdates.isEmpty()) {
      return false;
    }
    int intactCount = random.nextInt(3) == 0 ? 0 : random.nextInt(unsyncedUpdates.size() + 1);
    unsyncedUpdates.subList(0, intactCount).forEach(durable::applyUpdate);
    if (random.nextBoolean()) {
      for (Update update : unsyncedUpdates.subList(intactCount, unsyncedUpdates.size())) {
        applyPartially(update, random);
      }
    }
    unsyncedUpdates.clear();
    hasUnwrittenPages = true;
    return true;
  }

  /** Drops the cached pages that were marked clean without reaching the medium. */
  void evictUnwrittenPages() {
    hasUnwrittenPages = false;
    cached = durable.copyContent();
    unsyncedUpdates.forEach(cached::applyUpdate);
  }

  boolean hasUnwrittenPages() {
    return hasUnwrittenPages;
  }

  void flipBit(int position, int bitIndex) {
    for (Content content : List.of(cached, durable)) {
      if (position < content.size) {
        content.bytes[position] ^= (byte) (1 << bitIndex);
      }
    }
  }

  /** Returns a fully synced file with this file's cached or its durable content. */
  Inode copyInode(boolean durableOnly) {
    Inode copy = new Inode();
    copy.cached = (durableOnly ? durable : cached).copyContent();
    copy.durable = copy.cached.copyContent();
    return copy;
  }

  private void addUpdate(Update update) {
    cached.applyUpdate(update);
    unsyncedUpdates.add(update);
  }

  private void applyPartially(Update update, RandomGenerator random) {
    byte[] bytes = update.bytes;
    if (random.nextInt(4) == 0) {
      return;
    }
    if (bytes == null || random.nextInt(3) == 0) {
      durable.applyUpdate(update);
    } else if (random.nextBoolean()) {
      durable.writeRange(update.position, bytes, 0, random.nextInt(bytes.length + 1));
    } else {
      // The size reaches the medium, and each sector does so independently.
      durable.resize(Math.max(durable.size, update.position + bytes.length));
      int start = 0;
      while (start < bytes.length) {
        int sectorEnd = start + SECTOR_BYTES - (update.position + start) % SECTOR_BYTES;
        int end = Math.min(bytes.length, sectorEnd);
        if (random.nextBoolean()) {
          durable.writeRange(update.position, bytes, start, end);
        }
        start = end;
      }
    }
  }
}
