package io.tallystream.runtime.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A directory of the file system, locked against use by a second process. */
public final class FileSystemDisk implements Disk, Closeable {
  private static final String LOCK_FILE_NAME = ".lock";

  private final Path directory;
  private final FileChannel lockFile;

  private FileSystemDisk(Path directory, FileChannel lockFile) {
    this.directory = directory;
    this.lockFile = lockFile;
  }

  /** Locks {@code directory}, creating it with owner-only permissions if it does not exist. */
  public static FileSystemDisk openDirectory(Path directory) throws IOException {
    OwnerOnlyFiles.createDirectories(directory);
    FileChannel lockFile = FileChannel.open(directory.resolve(LOCK_FILE_NAME), CREATE, WRITE);
    try {
      if (lockFile.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException exception) {
      lockFile.close();
      throw new IOException(
          "data directory %s is in use by another node".formatted(directory), exception);
    }
    return new FileSystemDisk(directory, lockFile);
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new FileSystemFile(FileChannel.open(resolveName(name), CREATE, READ, WRITE));
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.startsWith("."))
          .sorted()
          .toList();
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Files.move(resolveName(sourceName), resolveName(targetName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(resolveName(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    OwnerOnlyFiles.syncPath(directory);
  }

  @Override
  public long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Releases the lock. Open files stay open. */
  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private Path resolveName(String name) {
    if (name.isEmpty() || name.startsWith(".") || name.contains("/")) {
      throw new IllegalArgumentException(
          "name=\"%s\" must not be empty, start with a dot or contain a slash".formatted(name));
    }
    return directory.resolve(name);
  }
}
