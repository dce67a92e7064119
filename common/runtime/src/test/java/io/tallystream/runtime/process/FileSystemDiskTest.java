package io.tallystream.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSystemDiskTest {
  /** Like ramfs, procfs reports 0 blocks, and it is already mounted. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void fileSystemWithoutSizeIsNotFull() throws IOException {
    assertThat(FileSystemDisk.measureUsableBytes(Path.of("/proc"))).isGreaterThan(1L << 40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @EnabledOnOs(OS.LINUX)
  void logHoldsABoundedNumberOfDescriptors(boolean uncached, @TempDir Path directory)
      throws IOException {
    int maxCount = ReopenableFile.DescriptorCache.MAX_FILE_COUNT + 2; // The active and lock files.
    RecordLog.Options options = new RecordLog.Options("log", 1, 0, uncached);
    List<RecordLocation> locations = new ArrayList<>();
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      try (RecordLog log = RecordLog.openWithoutScan(disk, options, 1)) {
        for (int index = 0; index < 2 * maxCount; index++) {
          locations.add(log.appendRecord(ByteSlice.wrap(new byte[] {(byte) index})));
        }
        log.sync();
        assertThat(countDescriptors(directory)).isLessThanOrEqualTo(maxCount);
      }
      try (RecordLog log = RecordLog.openWithoutScan(disk, options, 2)) {
        for (int index = 0; index < locations.size(); index++) {
          assertThat(log.readRecord(locations.get(index)).toByteArray())
              .containsExactly((byte) index);
        }
        assertThat(countDescriptors(directory)).isLessThanOrEqualTo(maxCount);

        Path firstFile = directory.resolve(disk.listFiles().get(0));
        Files.delete(firstFile);
        assertThat(disk.findLostFile()).contains(firstFile);
        assertThatThrownBy(() -> log.readRecord(locations.get(0)))
            .isInstanceOf(NoSuchFileException.class);
        assertThat(firstFile).doesNotExist();
      }
    }
  }

  private static long countDescriptors(Path directory) throws IOException {
    Path realDirectory = directory.toRealPath();
    long count = 0;
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          count += Files.readSymbolicLink(descriptor).startsWith(realDirectory) ? 1 : 0;
        } catch (NoSuchFileException closed) {
          // Another thread has closed the descriptor since the listing.
        }
      }
    }
    return count;
  }
}
