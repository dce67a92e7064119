package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import java.util.SplittableRandom;

/**
 * Disk space that a node sets aside for opening its stores. They must write before they can delete
 * anything, which a full disk would otherwise prevent for good.
 */
public final class ReserveFile {
  private static final String FILE_NAME = "reserve";
  private static final int WRITE_BYTES = 256 << 10;

  /** The reserve takes at most one part in this many of the free space. */
  private static final int FREE_SPACE_DIVISOR = 4;

  private ReserveFile() {}

  /** Creates a reserve of about {@code byteCount}, unless it exists or the disk is nearly full. */
  public static void createIfMissing(Disk disk, long byteCount) throws IOException {
    if (disk.hasFile(FILE_NAME) || disk.getUsableBytes() / FREE_SPACE_DIVISOR < byteCount) {
      return;
    }
    String temporaryName = FILE_NAME + ".tmp";
    try (DiskFile file = disk.openFile(temporaryName)) {
      // A file system with compression, such as ZFS, would allocate no space for zeros.
      byte[] content = new byte[WRITE_BYTES];
      new SplittableRandom(0).nextBytes(content);
      for (long offset = 0; offset < byteCount; offset += WRITE_BYTES) {
        file.writeBytes(offset, ByteSlice.wrap(content));
      }
      disk.renameFile(temporaryName, FILE_NAME);
    } finally {
      disk.deleteFile(temporaryName);
    }
  }

  /** Frees the reserve if it is larger than the free space. Call it before a store is opened. */
  public static void deleteIfDiskIsFull(Disk disk) throws IOException {
    synchronized (disk) {
      if (disk.hasFile(FILE_NAME)) {
        long byteCount;
        try (DiskFile file = disk.openFile(FILE_NAME)) {
          byteCount = file.getSize();
        }
        // A power loss can leave it empty.
        if (disk.getUsableBytes() < byteCount || byteCount == 0) {
          disk.deleteFile(FILE_NAME);
          disk.syncDirectory();
        }
      }
    }
  }
}
