package io.tallystream.archive.store;

import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stores each object as a file that only its owner can read. The file system must support hard
 * links: unlike a rename, a link fails atomically if its name exists.
 */
final class DirectoryObjectStore implements ObjectStore {
  /** Deleting a younger temporary file could fail another process's write. */
  private static final Duration TEMPORARY_FILE_RETENTION = Duration.ofHours(1);

  private final Path root;

  /**
   * Also tells the store from the empty mount point that remains when its file system is unmounted.
   */
  private final Path temporaryDirectory;

  DirectoryObjectStore(Path root) {
    this.root = root.toAbsolutePath();
    this.temporaryDirectory = this.root.resolve(".temporary");
  }

  /** Creates the store if it does not exist, and deletes the files that crashed writers left. */
  void prepareDirectory() throws IOException {
    Files.createDirectories(temporaryDirectory);
    for (Path directory = root;
        directory != null && Files.isWritable(directory);
        directory = directory.getParent()) {
      syncPath(directory);
    }
    Instant expiryTime = Instant.now().minus(TEMPORARY_FILE_RETENTION);
    for (Path file : listFiles(temporaryDirectory)) {
      try {
        if (Files.getLastModifiedTime(file).toInstant().isBefore(expiryTime)) {
          Files.delete(file);
        }
      } catch (NoSuchFileException ignored) {
        // Its writer has finished since the listing.
      }
    }
  }

  @Override
  public boolean createObject(ObjectKey key, byte[] content) throws IOException {
    checkStoreExists();
    Path file = root.resolve(key.path());
    Path temporaryFile = Files.createTempFile(temporaryDirectory, "", "");
    try {
      syncPath(Files.write(temporaryFile, content));
      Files.createDirectories(file.getParent());
      Files.createLink(file, temporaryFile);
    } catch (FileAlreadyExistsException e) {
      if (!Arrays.equals(Files.readAllBytes(file), content)) {
        return false;
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    // An existing link or directory may be that of a writer that crashed before it synced.
    for (Path directory = file.getParent();
        directory != null && directory.startsWith(root);
        directory = directory.getParent()) {
      syncPath(directory);
    }
    return true;
  }

  @Override
  public Optional<byte[]> findObject(ObjectKey key) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(root.resolve(key.path())));
    } catch (NoSuchFileException e) {
      checkStoreExists();
      return Optional.empty();
    }
  }

  @Override
  public byte[] readRange(ObjectKey key, ByteRange range) throws IOException {
    Path file = root.resolve(key.path());
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] content =
          Channels.newInputStream(channel.position(range.offset())).readNBytes(range.byteCount());
      return range.requireComplete(content, file.toString());
    }
  }

  @Override
  public List<ObjectKey> listObjects(ObjectKey parent) throws IOException {
    try {
      return parent.resolveChildren(
          listFiles(root.resolve(parent.path())).stream().map(file -> file.toFile().getName()));
    } catch (NoSuchFileException e) {
      checkStoreExists();
      return List.of();
    }
  }

  @Override
  public void deleteObject(ObjectKey key) throws IOException {
    if (!Files.deleteIfExists(root.resolve(key.path()))) {
      checkStoreExists();
    }
  }

  @Override
  public void close() {}

  @Override
  public String toString() {
    return root.toString();
  }

  private void checkStoreExists() throws IOException {
    if (!Files.isDirectory(temporaryDirectory)) {
      throw new IOException(
          "directory=%s is not an object store: %s is missing. Check the path, and that its file system is mounted"
              .formatted(root, temporaryDirectory.getFileName()));
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(entry -> !Files.isDirectory(entry)).toList();
    } catch (UncheckedIOException e) {
      throw new IOException("Cannot list directory=" + directory, e);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
