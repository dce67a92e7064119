package io.tallystream.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.DiskFile;
import io.tallystream.runtime.log.DirectoryIdentity;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryMonitorTest {
  private static final NodeSpec NODE =
      new NodeSpec("worker-0", Role.WORKER, "host", "host", 1, 2, 3);

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsDeletedFileAndLeavesDirectoryThatNodeCanClaim(boolean uncached) throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      DirectoryIdentity.claimDirectory(disk, "cluster", NODE.name());
      DirectoryMonitor monitor = new DirectoryMonitor(disk, "cluster", NODE);
      try (RecordLog log =
          RecordLog.openWithoutScan(disk, new RecordLog.Options("block", 100, 1, uncached), 1)) {
        for (int index = 0; index < 4; index++) {
          log.appendRecord(ByteSlice.wrap(new byte[100]));
        }
        log.deleteFile(1);
        log.deleteFile(2);
        assertThat(monitor.checkDirectory()).isEmpty();

        for (String name : disk.listFiles()) {
          Files.delete(directory.resolve(name));
        }
        disk.openFile("history").close();

        assertThat(monitor.checkDirectory().orElseThrow()).hasMessageContaining("block-v1-");
      }
      DirectoryIdentity.claimDirectory(disk, "cluster", NODE.name());
    }
  }

  @Test
  void reportsReplacedFile() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        DiskFile file = disk.openFile("log")) {
      file.sync();
      Files.move(
          Files.createFile(directory.resolve("copy")),
          directory.resolve("log"),
          StandardCopyOption.ATOMIC_MOVE);

      assertThat(new DirectoryMonitor(disk, "cluster", NODE).checkDirectory()).isPresent();
    }
  }
}
