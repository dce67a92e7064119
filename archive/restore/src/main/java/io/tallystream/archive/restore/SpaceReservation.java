package io.tallystream.archive.restore;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Occupies the disk space that a restore needs after its claim, so that a full disk shows before.
 */
final class SpaceReservation {
  private static final String FILE_NAME = "restore-reservation";

  /** Covers the framing of a snapshot, the log's other files and the directory entries. */
  private static final int MARGIN_BYTES = 1 << 20;

  private final List<Disk> disks;

  /** Random, because a compressing file system would not allocate zeros. */
  private final byte[] filler = new byte[1 << 16];

  private final SplittableRandom random = new SplittableRandom(0);
  private long reservedBytes;

  SpaceReservation(List<Disk> disks) {
    this.disks = disks;
  }

  /** Extends the reservation on each disk to hold a snapshot of {@code snapshotBytes}. */
  void reserveBytes(long snapshotBytes) throws IOException {
    long requiredBytes = snapshotBytes + snapshotBytes / 16 + MARGIN_BYTES;
    long position = reservedBytes;
    for (Disk disk : disks) {
      try (DiskFile file = disk.openFile(FILE_NAME)) {
        for (position = reservedBytes; position < requiredBytes; position += filler.length) {
          random.nextBytes(filler);
          file.writeBytes(position, ByteSlice.wrap(filler));
        }
        file.sync();
      }
    }
    reservedBytes = position;
  }

  void releaseSpace() throws IOException {
    for (Disk disk : disks) {
      disk.deleteFile(FILE_NAME);
      disk.syncDirectory();
    }
  }
}
