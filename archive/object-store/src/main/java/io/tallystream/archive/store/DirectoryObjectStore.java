package io.tallystream.archive.store;

import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stores each object as a file that only the store's owner can read, whoever writes it. The file
 * system must support hard links: unlike a rename, a link fails atomically if its name exists.
 */
final class DirectoryObjectStore implements ObjectStore {
  /** Deleting a younger temporary file could fail another process's write. */
  private static final Duration TEMPORARY_FILE_RETENTION = Duration.ofHours(1);

  private final Path root;

  private final Path temporaryDirectory;

  /**
   * One of these tells the store from the empty mount point of an unmounted file system, and has
   * the store's owner. A copy of an archive may lack the empty {@link #temporaryDirectory}.
   */
  private final List<Path> markerDirectories;

  DirectoryObjectStore(Path root) {
    this.root = root.toAbsolutePath();
    this.temporaryDirectory = this.root.resolve(".temporary");
    this.markerDirectories = List.of(this.root.resolve("manifests"), temporaryDirectory);
  }

  /** Creates the store if it does not exist, and deletes the files that crashed writers left. */
  void prepareDirectory() throws IOException {
    if (markerDirectories.stream().noneMatch(Files::isDirectory)) {
      Files.createDirectories(temporaryDirectory);
    }
    createDirectories(temporaryDirectory, Files.getOwner(getMarkerDirectory()));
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
    UserPrincipal owner = Files.getOwner(getMarkerDirectory());
    createDirectories(temporaryDirectory, owner);
    Path file = root.resolve(key.path());
    Path temporaryFile = Files.createTempFile(temporaryDirectory, "", "");
    try {
      Files.write(temporaryFile, content);
      setOwner(temporaryFile, owner);
      syncPath(temporaryFile);
      createDirectories(Objects.requireNonNull(file.getParent()), owner);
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
    getMarkerDirectory();
  }

  private Path getMarkerDirectory() throws IOException {
    return markerDirectories.stream()
        .filter(Files::isDirectory)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "directory=%s is not an object store: it has neither manifests nor %s. Check the path, and that its file system is mounted"
                        .formatted(root, temporaryDirectory.getFileName())));
  }

  /** Creates {@code directory} and its missing parents below the root. */
  private void createDirectories(Path directory, UserPrincipal owner) throws IOException {
    if (directory.equals(root) || Files.isDirectory(directory)) {
      return;
    }
    createDirectories(Objects.requireNonNull(directory.getParent()), owner);
    try {
      Files.createDirectory(directory);
    } catch (FileAlreadyExistsException concurrent) {
      if (!Files.isDirectory(directory)) {
        throw concurrent;
      }
      return;
    }
    try {
      setOwner(directory, owner);
    } catch (IOException refused) {
      Files.delete(directory);
      throw refused;
    }
  }

  /** The nodes could not use what another user has written. Root can, so it needs no change. */
  private void setOwner(Path path, UserPrincipal owner) throws IOException {
    FileOwnerAttributeView view =
        Files.getFileAttributeView(path, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    if (owner.getName().equals("root") || view.getOwner().equals(owner)) {
      return;
    }
    try {
      view.setOwner(owner);
    } catch (FileSystemException refused) {
      throw new IOException(
          "directory=%s belongs to user=%s, who could not read an object of user=%s. Run this as %s"
              .formatted(root, owner.getName(), view.getOwner().getName(), owner.getName()),
          refused);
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
