package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Checksummed files that are replaced as a whole. The layout is a CRC32C of the rest, the format
 * version (both little-endian 32-bit integers) and the payload.
 */
public final class AtomicFiles {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 8;

  private AtomicFiles() {}

  /** Durably replaces the file {@code name}. A crash leaves either the old or the new content. */
  public static void writeFile(Disk disk, String name, ByteSlice payload) throws IOException {
    ByteWriter header = new ByteWriter(HEADER_BYTES);
    header.writeInt(0);
    header.writeInt(FORMAT_VERSION);
    ByteSlice version = header.asSlice().slice(Integer.BYTES, Integer.BYTES);
    header.setInt(0, Checksums.computeCrc32c(version, payload));
    String temporaryName = name + ".tmp";
    try (DiskFile file = disk.openFile(temporaryName)) {
      file.truncate(0);
      file.writeSlices(0, List.of(header.asSlice(), payload));
      file.sync();
    }
    disk.renameFile(temporaryName, name);
    disk.syncDirectory();
  }

  /**
   * Returns the payload of the file {@code name}, or empty if there is no such file.
   *
   * @throws CorruptDataException if the file is damaged
   */
  public static Optional<ByteSlice> readFile(Disk disk, String name) throws IOException {
    if (!disk.hasFile(name)) {
      return Optional.empty();
    }
    byte[] bytes;
    try (DiskFile file = disk.openFile(name)) {
      bytes = DiskReads.readBytes(file, name, 0, Math.toIntExact(file.getSize())).array();
    }
    ByteReader reader = new ByteReader(ByteSlice.wrap(bytes));
    if (bytes.length < HEADER_BYTES
        || reader.readInt()
            != Checksums.computeCrc32c(
                new ByteSlice(bytes, Integer.BYTES, bytes.length - Integer.BYTES))) {
      throw new CorruptDataException("file %s does not match its checksum".formatted(name));
    }
    int version = reader.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, expected %d".formatted(name, version, FORMAT_VERSION));
    }
    // The previous process may have stopped between the rename and the directory sync.
    disk.syncDirectory();
    return Optional.of(reader.readSlice(reader.getRemaining()));
  }
}
