package io.tallystream.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class FileSystemDiskTest {
  /** Like ramfs, procfs reports 0 blocks, and it is already mounted. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void fileSystemWithoutSizeIsNotFull() throws IOException {
    assertThat(FileSystemDisk.measureUsableBytes(Path.of("/proc"))).isGreaterThan(1L << 40);
  }
}
