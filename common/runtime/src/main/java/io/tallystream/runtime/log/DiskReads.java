package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;

/** Classifies failed reads: a bad sector is permanent, while a failing device may recover. */
public final class DiskReads {
  static final int PAGE_BYTES = 4096;

  // At any rate of independent errors, 6 failures around 2 * 64 successes have a probability below
  // 1e-10.
  private static final int ATTEMPT_COUNT = 6;
  private static final int PROBE_COUNT = 2;
  private static final int READS_PER_PROBE = 64;

  private static final String PROBE_FILE_NAME = "read-probe";

  /** A read that may be repeated. */
  public interface Read<T> {
    T readValue() throws IOException;
  }

  private DiskReads() {}

  /**
   * Returns the result of {@code read}. For data that another node can replace.
   *
   * @throws CorruptDataException if it fails repeatedly while other reads of {@code disk} succeed
   * @throws UnreadableDataException if it fails, and the disk is not known to work otherwise
   */
  public static <T> T readOrReportBadSector(Disk disk, Read<T> read) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return read.readValue();
      } catch (UnreadableDataException failure) {
        if (attempt == ATTEMPT_COUNT) {
          throw new CorruptDataException("bad sector: " + failure.getMessage());
        }
        if (attempt < ATTEMPT_COUNT - PROBE_COUNT) {
          continue;
        }
        try {
          probeDisk(disk);
        } catch (IOException probeFailure) {
          failure.addSuppressed(probeFailure);
          throw failure;
        }
      }
    }
  }

  /**
   * Throws {@link UnreadableDataException} unless the file is merely too short, is closed, or
   * cannot be opened again.
   */
  static ByteSlice readBytes(DiskFile file, String fileName, long offset, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    try {
      file.readBytes(offset, bytes, 0, length);
    } catch (EOFException | ClosedChannelException | FileSystemException failure) {
      throw failure;
    } catch (IOException failure) {
      throw new UnreadableDataException(fileName, offset, length, failure);
    }
    return ByteSlice.wrap(bytes);
  }

  /**
   * Writes a page and reads it back repeatedly from the device. It fails without direct I/O, since
   * the page cache also answers while the device does not.
   */
  private static void probeDisk(Disk disk) throws IOException {
    synchronized (disk) {
      try (DiskFile probe = disk.openDirect(PROBE_FILE_NAME)) {
        byte[] page = new byte[PAGE_BYTES];
        probe.writeBytes(0, ByteSlice.wrap(page));
        probe.sync();
        for (int readCount = 0; readCount < READS_PER_PROBE; readCount++) {
          probe.readBytes(0, page, 0, PAGE_BYTES);
        }
      } finally {
        disk.deleteFile(PROBE_FILE_NAME);
      }
    }
  }
}
