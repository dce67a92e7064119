package io.tallystream.benchmarks.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSnapshotTest {
  @Test
  void restoresStateOfLastCopy(@TempDir Path directory) throws IOException {
    Path data = Files.createDirectory(directory.resolve("data"));
    DiskSnapshot snapshot = new DiskSnapshot(data, directory.resolve("copy"));
    Files.writeString(data.resolve("changed"), "1");
    Files.writeString(data.resolve("deleted"), "1");
    snapshot.copyChanges();
    Files.writeString(data.resolve("changed"), "2");
    Files.delete(data.resolve("deleted"));
    snapshot.copyChanges();
    Files.writeString(data.resolve("changed"), "3");
    Files.writeString(data.resolve("later"), "3");

    snapshot.restoreCopy();
    assertThat(data.toFile().list()).containsExactly("changed");
    assertThat(data.resolve("changed")).hasContent("2");
  }
}
