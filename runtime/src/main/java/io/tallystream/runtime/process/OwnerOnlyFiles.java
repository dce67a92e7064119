package io.tallystream.runtime.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Durably creates files and directories that no other user can read. */
public final class OwnerOnlyFiles {
  private OwnerOnlyFiles() {}

  /** Creates {@code directory} and its missing parents. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = getParent(directory);
      createDirectories(parent);
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncPath(parent);
    }
  }

  public static void writeText(Path file, String text) throws IOException {
    writeBytes(file, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Atomically replaces the content of {@code file}. */
  public static void writeBytes(Path file, byte[] content) throws IOException {
    Path parent = getParent(file);
    createDirectories(parent);
    Path temporaryFile = Files.createTempFile(parent, ".", ".tmp"); // Mode 0600.
    Files.write(temporaryFile, content);
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(parent);
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
