package io.tallystream.benchmarks.fault;

import io.tallystream.benchmarks.system.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;

/** Damages the data directory of a node that is not running. */
final class DiskDamage {
  private DiskDamage() {}

  /** Flips one bit in about half of the files. */
  static void corruptFiles(Path dataDirectory, Random random) throws IOException {
    for (Map.Entry<Path, Long> entry : Directories.listFileSizes(dataDirectory).entrySet()) {
      if (entry.getValue() > 0 && random.nextBoolean()) {
        try (RandomAccessFile file = new RandomAccessFile(entry.getKey().toFile(), "rw")) {
          long position = random.nextLong(entry.getValue());
          file.seek(position);
          int damagedByte = file.read() ^ (1 << random.nextInt(Byte.SIZE));
          file.seek(position);
          file.write(damagedByte);
        }
      }
    }
  }
}
