package io.tallystream.runtime.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @TempDir private Path directory;

  @Test
  void newDirectoryIsOwnerOnlyAndLocked() throws IOException {
    Path created = directory.resolve("data/node");
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(created)) {
      assertThat(disk.listFiles()).isEmpty();
      assertThat(Files.getPosixFilePermissions(created))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      assertThatThrownBy(() -> FileSystemDisk.openDirectory(created))
          .hasMessageContaining("in use");
    }
    FileSystemDisk.openDirectory(created).close();
  }

  @Test
  void failedSecondOpenKeepsTheProcessLock() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> FileSystemDisk.openDirectory(directory))
            .hasMessageContaining("in use");
      }
      Object inode = Files.getAttribute(directory.resolve(".lock"), "unix:ino");
      assertThat(Files.readAllLines(Path.of("/proc/locks")))
          .anyMatch(line -> line.contains(":" + inode + " "));
      assertThat(disk.isLocked()).isTrue();
    }
  }

  @Test
  void detectsDeletedAndReplacedLockFile() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      Files.delete(directory.resolve(".lock"));
      assertThat(disk.isLocked()).isFalse();
      try (FileSystemDisk successor = FileSystemDisk.openDirectory(directory)) {
        assertThat(disk.isLocked()).isFalse();
        assertThat(successor.isLocked()).isTrue();
      }
    }
  }

  @Test
  void identityRefusesOtherNodeAndClusterAndSurvivesDamage() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      DirectoryIdentity.claimDirectory(disk, "a/b", "worker-0");
      Files.writeString(directory.resolve(disk.listFiles().get(0)), "garbage");

      DirectoryIdentity.claimDirectory(disk, "a/b", "worker-0");
      assertThatThrownBy(() -> DirectoryIdentity.claimDirectory(disk, "a/b", "worker-1"))
          .hasMessageContainingAll("node=worker-0", "node=worker-1");
      assertThatThrownBy(() -> DirectoryIdentity.claimDirectory(disk, "c", "worker-0"))
          .hasMessageContaining("cluster=c");
    }
  }

  @Test
  void identityRefusesForeignFiles() throws IOException {
    Files.createFile(directory.resolve("notes.txt"));
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      assertThatThrownBy(() -> DirectoryIdentity.claimDirectory(disk, "a", "worker-0"))
          .hasMessageContaining("notes.txt");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void raisesTheFormatVersionOfAnEarlierDirectory(int version) throws IOException {
    String earlierName = "identity,format=%d,cluster=a,node=worker-0".formatted(version);
    Files.createFile(directory.resolve(earlierName));
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      assertThatThrownBy(() -> DirectoryIdentity.claimDirectory(disk, "a", "worker-1"))
          .hasMessageContainingAll("node=worker-0", "node=worker-1");
      assertThat(disk.listFiles()).containsExactly(earlierName);

      DirectoryIdentity.claimDirectory(disk, "a", "worker-0");

      assertThat(disk.listFiles()).containsExactly("identity,format=4,cluster=a,node=worker-0");
    }
  }

  @Test
  void refusesALaterFormatVersion() throws IOException {
    String laterFormat = "format=" + (FeatureLevel.BUILD_LEVEL + 1);
    Files.createFile(directory.resolve("identity," + laterFormat + ",cluster=a,node=worker-0"));
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      assertThatThrownBy(() -> DirectoryIdentity.claimDirectory(disk, "a", "worker-0"))
          .hasMessageContainingAll(
              laterFormat, "reads only format=1 to " + FeatureLevel.BUILD_LEVEL);
    }
  }

  @Test
  void atomicFileDetectsDamage() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      assertThat(AtomicFiles.readFile(disk, "state")).isEmpty();
      AtomicFiles.writeFile(disk, "state", ByteSlice.wrap(new byte[] {1, 2, 3}));
      assertThat(AtomicFiles.readFile(disk, "state").orElseThrow().toByteArray())
          .containsExactly(1, 2, 3);

      for (byte[] damaged : new byte[][] {{}, new byte[8], new byte[11]}) {
        Files.write(directory.resolve("state"), damaged);
        assertThatThrownBy(() -> AtomicFiles.readFile(disk, "state"))
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }
}
