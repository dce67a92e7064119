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
 * A small value that is replaced often. Writes alternate between two pages of one file, so each
 * takes one sync and no change of the directory, unlike {@link AtomicFiles}. Damage to the later
 * slot reveals the previous value. Not thread-safe.
 *
 * <p>Slot layout, little-endian: a CRC32C of the rest of the page, the format version (4 bytes),
 * the write number (8 bytes), the payload's length (4 bytes), the payload, and zeros.
 */
public final class TwoSlotFile {
  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_BYTES = 4096;
  private static final int MAX_PAYLOAD_BYTES = SLOT_BYTES - 20;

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
      for (int slot = 0; slot < Math.min(2, file.getSize() / SLOT_BYTES); slot++) {
        long offset = (long) slot * SLOT_BYTES;
        ByteSlice page;
        try {
          page =
              DiskReads.readOrReportBadSector(
                  disk, () -> DiskReads.readBytes(file, name, offset, SLOT_BYTES));
        } catch (CorruptDataException badSector) {
          continue;
        }
        ByteReader reader = new ByteReader(page);
        if (reader.readInt() != computeChecksum(page)) {
          continue;
        }
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
          throw new IOException(
              "%s has format version %d, expected %d".formatted(name, version, FORMAT_VERSION));
        }
        // The previous process may have stopped before its sync, or after a failed one.
        file.writeBytes(offset, page);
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
    if (payload.length() > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload length=%d must be at most %d".formatted(payload.length(), MAX_PAYLOAD_BYTES));
    }
    ByteWriter slot = new ByteWriter(SLOT_BYTES);
    slot.writeInt(0);
    slot.writeInt(FORMAT_VERSION);
    slot.writeLong(nextWriteNumber);
    slot.writeInt(payload.length());
    slot.writeBytes(payload);
    ByteSlice page = slot.asSlice(0, SLOT_BYTES);
    slot.setInt(0, computeChecksum(page));
    try (DiskFile file = disk.openFile(name)) {
      file.writeBytes(nextWriteNumber % 2 * SLOT_BYTES, page);
      file.sync();
    }
    syncName();
    nextWriteNumber++;
  }

  private void syncName() throws IOException {
    if (!nameSynced) {
      disk.syncDirectory();
      nameSynced = true;
    }
  }

  private static int computeChecksum(ByteSlice page) {
    return Checksums.computeCrc32c(page.slice(Integer.BYTES, SLOT_BYTES - Integer.BYTES));
  }
}
