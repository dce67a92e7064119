package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import java.util.Optional;

/**
 * A small value that is replaced often. Writes alternate between two slots of one file, so each
 * takes one sync and no change of the directory, unlike {@link AtomicFiles}. Damage to the later
 * slot reveals the previous value. Not thread-safe.
 *
 * <p>Slot 0 has as many of the even pages as its value needs, and slot 1 of the odd pages. Slot
 * layout, little-endian: a CRC32C of the rest of the slot, the format version (4 bytes), the write
 * number (8 bytes), the payload's length (4 bytes), the payload, and zeros.
 */
public final class TwoSlotFile {
  private static final int FORMAT_VERSION = 3;
  private static final int PAGE_BYTES = 4096;
  private static final int LENGTH_OFFSET = 16;
  private static final int HEADER_BYTES = LENGTH_OFFSET + Integer.BYTES;

  private final Disk disk;
  private final String name;
  private long nextWriteNumber;
  private boolean nameSynced;

  public TwoSlotFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  /**
   * Returns the latest intact value, which is then durable, or empty if there is no file. Call it
   * before the first write.
   *
   * @throws CorruptDataException if no slot is intact; later writes still work
   */
  public Optional<ByteSlice> recoverValue() throws IOException {
    if (!disk.listFiles().contains(name)) {
      return Optional.empty();
    }
    ByteSlice value = null;
    try (DiskFile file = disk.openFile(name)) {
      for (int slotIndex = 0; slotIndex < 2; slotIndex++) {
        ByteSlice slot;
        try {
          slot = readSlot(file, slotIndex);
        } catch (CorruptDataException damage) {
          continue;
        }
        ByteReader reader = new ByteReader(slot);
        if (reader.readInt() != computeChecksum(slot)) {
          continue;
        }
        int version = reader.readInt();
        if (version < 1 || version > FORMAT_VERSION) {
          throw new IOException(
              "%s has format version %d, expected 1 to %d"
                  .formatted(name, version, FORMAT_VERSION));
        }
        // The previous process may have stopped before its sync, or after a failed one.
        writeSlot(file, slotIndex, slot);
        long writeNumber = reader.readLong();
        if (writeNumber >= nextWriteNumber) {
          nextWriteNumber = writeNumber + 1;
          value = reader.readSlice(reader.readInt());
        }
      }
      file.sync();
    }
    syncName();
    if (value == null) {
      throw new CorruptDataException("no slot of file %s matches its checksum".formatted(name));
    }
    return Optional.of(value);
  }

  /** Durably replaces the value. A crash leaves either the old or the new one. */
  public void writeValue(ByteSlice payload) throws IOException {
    int slotBytes = getPageCount(payload.length()) * PAGE_BYTES;
    ByteWriter slot = new ByteWriter(slotBytes);
    slot.writeInt(0);
    slot.writeInt(FORMAT_VERSION);
    slot.writeLong(nextWriteNumber);
    slot.writeInt(payload.length());
    slot.writeBytes(payload);
    ByteSlice pages = slot.asSlice(0, slotBytes);
    slot.setInt(0, computeChecksum(pages));
    try (DiskFile file = disk.openFile(name)) {
      writeSlot(file, (int) (nextWriteNumber % 2), pages);
      file.sync();
    }
    syncName();
    nextWriteNumber++;
  }

  private ByteSlice readSlot(DiskFile file, int slotIndex) throws IOException {
    ByteWriter slot = new ByteWriter(PAGE_BYTES);
    slot.writeBytes(readPage(file, getPageOffset(slotIndex, 0)));
    int pageCount =
        getPageCount(new ByteReader(slot.asSlice(LENGTH_OFFSET, Integer.BYTES)).readInt());
    for (int pageIndex = 1; pageIndex < pageCount; pageIndex++) {
      slot.writeBytes(readPage(file, getPageOffset(slotIndex, pageIndex)));
    }
    return slot.asSlice();
  }

  private ByteSlice readPage(DiskFile file, long offset) throws IOException {
    if (offset + PAGE_BYTES > file.getSize()) {
      throw new CorruptDataException("file %s has no page at offset=%d".formatted(name, offset));
    }
    return DiskReads.readOrReportBadSector(
        disk, () -> DiskReads.readBytes(file, name, offset, PAGE_BYTES));
  }

  private static void writeSlot(DiskFile file, int slotIndex, ByteSlice slot) throws IOException {
    for (int pageIndex = 0; pageIndex < slot.length() / PAGE_BYTES; pageIndex++) {
      file.writeBytes(
          getPageOffset(slotIndex, pageIndex), slot.slice(pageIndex * PAGE_BYTES, PAGE_BYTES));
    }
  }

  private static int getPageCount(int payloadLength) {
    return (int) (((long) payloadLength + HEADER_BYTES + PAGE_BYTES - 1) / PAGE_BYTES);
  }

  private static long getPageOffset(int slotIndex, int pageIndex) {
    return (2L * pageIndex + slotIndex) * PAGE_BYTES;
  }

  private void syncName() throws IOException {
    if (!nameSynced) {
      disk.syncDirectory();
      nameSynced = true;
    }
  }

  private static int computeChecksum(ByteSlice slot) {
    return Checksums.computeCrc32c(slot.slice(Integer.BYTES, slot.length() - Integer.BYTES));
  }
}
