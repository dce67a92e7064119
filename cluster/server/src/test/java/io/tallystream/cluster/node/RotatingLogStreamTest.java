package io.tallystream.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingLogStreamTest {
  private static final int MAX_BYTES = 20;

  @TempDir Path directory;

  @Test
  void keepsTheLatestLinesInTwoFiles() throws IOException {
    Path file = Files.writeString(directory.resolve("node.log"), "previous start\n");

    writeLines(file, 1, 1);
    assertThat(directory.resolve("node.log.1")).hasContent("previous start\n");

    writeLines(file, 2, 5);
    assertThat(directory.resolve("node.log.1")).hasContent("line 3\nline 4\n");
    assertThat(file).hasContent("line 5\n");
  }

  @Test
  void boundsTheFileIfTheCopyFails() throws IOException {
    Path file = Files.createFile(directory.resolve("node.log"));
    Files.createDirectories(directory.resolve("node.log.1/occupied"));

    writeLines(file, 1, 8);

    assertThat(Files.size(file)).isLessThanOrEqualTo(MAX_BYTES);
    assertThat(file).content().endsWith("line 8\n");
  }

  private static void writeLines(Path file, int firstNumber, int lastNumber) throws IOException {
    try (FileOutputStream output = new FileOutputStream(file.toFile(), true);
        PrintStream log =
            new PrintStream(new RotatingLogStream(output, file, MAX_BYTES), true, UTF_8)) {
      for (int number = firstNumber; number <= lastNumber; number++) {
        log.println("line " + number);
      }
    }
  }
}
