package io.tallystream.runtime.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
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
    replaceFile(file, createTemporaryFile(file, content));
  }

  /**
   * Like {@link #writeText}, but an existing file keeps its mode and group, its owner if root
   * writes it, and a symbolic link to it. A node that could read it therefore still can.
   */
  public static void rewriteText(Path file, String text) throws IOException {
    if (!Files.exists(file)) {
      writeText(file, text);
      return;
    }
    Path target = file.toRealPath();
    PosixFileAttributes attributes = Files.readAttributes(target, PosixFileAttributes.class);
    Path temporaryFile = createTemporaryFile(target, text.getBytes(StandardCharsets.UTF_8));
    try {
      boolean isRoot = Files.getAttribute(temporaryFile, "unix:uid").equals(0);
      if (isRoot) {
        Files.setOwner(temporaryFile, attributes.owner());
      }
      // Another user can set only a group of its own, and must only if access depends on it.
      if (isRoot
          || (attributes.permissions().contains(PosixFilePermission.GROUP_READ)
              && !attributes.permissions().contains(PosixFilePermission.OTHERS_READ))) {
        Files.setAttribute(temporaryFile, "posix:group", attributes.group());
      }
      Files.setPosixFilePermissions(temporaryFile, attributes.permissions());
      replaceFile(target, temporaryFile);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static Path createTemporaryFile(Path file, byte[] content) throws IOException {
    createDirectories(getParent(file));
    return Files.write(Files.createTempFile(getParent(file), ".", ".tmp"), content); // Mode 0600.
  }

  private static void replaceFile(Path file, Path temporaryFile) throws IOException {
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(file));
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
