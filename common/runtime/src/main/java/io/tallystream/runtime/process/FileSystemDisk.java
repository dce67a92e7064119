package io.tallystream.runtime.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** A directory of the file system, locked against use by a second process. */
public final class FileSystemDisk implements Disk, Closeable {
  private static final String LOCK_FILE_NAME = ".lock";

  /** Small enough that callers can add byte counts to it without overflow. */
  private static final long UNLIMITED_USABLE_BYTES = 1L << 50;

  /**
   * Channels whose lock another channel of this JVM holds, by file key. Closing any descriptor of a
   * file releases the whole process's POSIX lock, so they stay open for the next attempt.
   */
  private static final Map<Object, FileChannel> RETAINED_CHANNELS = new HashMap<>();

  /** The name and the inode under which a file was opened. */
  private record OpenFile(String name, Object fileKey) {}

  /** Omits the files that this instance has deleted or renamed. */
  private final Map<ReopenableFile, OpenFile> openFiles = new ConcurrentHashMap<>();

  private final ReopenableFile.DescriptorCache descriptors = new ReopenableFile.DescriptorCache();

  private final Path directory;
  private final FileChannel lockFile;
  private final Object lockFileKey;
  private final long capacityBytes;

  /** The file system's block size, or 0 until it is read, which parses the mount table. */
  private volatile long blockBytes;

  private FileSystemDisk(Path directory, FileChannel lockFile, Object lockFileKey) {
    this.directory = directory;
    this.lockFile = lockFile;
    this.lockFileKey = lockFileKey;
    long totalBytes = directory.toFile().getTotalSpace();
    capacityBytes = totalBytes > 0 ? totalBytes : Long.MAX_VALUE;
  }

  /** Locks {@code directory}, creating it with owner-only permissions if it does not exist. */
  public static FileSystemDisk openDirectory(Path directory) throws IOException {
    OwnerOnlyFiles.createDirectories(directory);
    Path lockPath = directory.resolve(LOCK_FILE_NAME);
    synchronized (RETAINED_CHANNELS) {
      FileChannel lockFile =
          Files.exists(lockPath) ? RETAINED_CHANNELS.remove(readFileKey(lockPath)) : null;
      if (lockFile == null) {
        lockFile = FileChannel.open(lockPath, CREATE, WRITE);
      }
      Object fileKey = readFileKey(lockPath);
      try {
        if (lockFile.tryLock() != null) {
          return new FileSystemDisk(directory, lockFile, fileKey);
        }
      } catch (OverlappingFileLockException overlap) {
        RETAINED_CHANNELS.put(fileKey, lockFile);
        throw new IOException(
            "data directory %s is in use by this process".formatted(directory), overlap);
      }
      lockFile.close();
      throw new IOException("data directory %s is in use by another process".formatted(directory));
    }
  }

  @Override
  public boolean isLocked() throws IOException {
    return lockFile.isOpen() && hasFileKey(directory.resolve(LOCK_FILE_NAME), lockFileKey);
  }

  /** Returns the lock file or an open file if another process has deleted or replaced it. */
  public Optional<Path> findLostFile() throws IOException {
    if (!isLocked()) {
      return Optional.of(directory.resolve(LOCK_FILE_NAME));
    }
    for (Map.Entry<ReopenableFile, OpenFile> entry : openFiles.entrySet()) {
      Path path = resolveName(entry.getValue().name());
      if (!hasFileKey(path, entry.getValue().fileKey()) && openFiles.containsKey(entry.getKey())) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return openTrackedFile(name, FileSystemFile::new, Set.of(READ, WRITE));
  }

  @Override
  public DiskFile openUncached(String name) throws IOException {
    try {
      return openDirect(name);
    } catch (IOException noDirectIo) {
      // The page cache costs only speed here. A failure with another cause recurs below.
      return openFile(name);
    }
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    try {
      if (blockBytes == 0) {
        blockBytes = Files.getFileStore(directory).getBlockSize();
      }
      if (DirectFile.PAGE_BYTES % blockBytes != 0) {
        throw new IOException(
            "directory=%s has blockBytes=%d, and direct I/O needs a divisor of %d"
                .formatted(directory, blockBytes, DirectFile.PAGE_BYTES));
      }
      return openTrackedFile(name, DirectFile::new, Set.of(READ, WRITE, ExtendedOpenOption.DIRECT));
    } catch (UnsupportedOperationException failure) {
      throw new IOException("directory=%s has no direct I/O".formatted(directory), failure);
    }
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    // Both checks are false after an I/O error, which the listing then reports.
    Path file = resolveName(name);
    return Files.isRegularFile(file) || (!Files.notExists(file) && listFiles().contains(name));
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(FileSystemDisk::isRegularFile)
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.startsWith("."))
          .sorted()
          .toList();
    } catch (UncheckedIOException failure) {
      throw new IOException(
          "cannot list %s: %s".formatted(directory, failure.getMessage()), failure);
    }
  }

  /** Unlike {@link Files#isRegularFile}, does not take an I/O error for a missing file. */
  private static boolean isRegularFile(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
    } catch (NoSuchFileException deleted) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    stopTracking(sourceName);
    stopTracking(targetName);
    Files.move(resolveName(sourceName), resolveName(targetName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    stopTracking(name);
    Files.deleteIfExists(resolveName(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    OwnerOnlyFiles.syncPath(directory);
  }

  @Override
  public boolean hasChangeTimes() {
    return directory.getFileSystem().supportedFileAttributeViews().contains("unix");
  }

  @Override
  public long getChangeTimeNanos(String name) throws IOException {
    FileTime time = (FileTime) Files.getAttribute(resolveName(name), "unix:ctime");
    return time.to(TimeUnit.NANOSECONDS);
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getUsableBytes() throws IOException {
    return measureUsableBytes(directory);
  }

  /** A file system that reports a total size of 0, such as ramfs, counts as unlimited. */
  static long measureUsableBytes(Path directory) throws IOException {
    // The cheaper call also returns 0 after an I/O error, which the other one reports.
    long usableBytes = directory.toFile().getUsableSpace();
    if (usableBytes > 0) {
      return usableBytes;
    }
    FileStore store = Files.getFileStore(directory);
    return store.getTotalSpace() == 0 ? UNLIMITED_USABLE_BYTES : store.getUsableSpace();
  }

  /** Releases the lock. Open files stay open. */
  @Override
  public void close() throws IOException {
    synchronized (RETAINED_CHANNELS) {
      lockFile.close();
    }
  }

  /** Opens or creates {@code name} with {@code options}. */
  private DiskFile openTrackedFile(
      String name, Function<FileChannel, DiskFile> createFile, Set<OpenOption> options)
      throws IOException {
    Path path = resolveName(name);
    Set<OpenOption> createOptions = new HashSet<>(options);
    createOptions.add(CREATE);
    FileChannel channel =
        FileChannel.open(
            path,
            createOptions,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Object fileKey = readFileKey(path);
      ReopenableFile.Opener opener =
          () -> {
            if (!hasFileKey(path, fileKey)) {
              throw new NoSuchFileException(path.toString(), null, "deleted or replaced");
            }
            return createFile.apply(FileChannel.open(path, options));
          };
      ReopenableFile file =
          new ReopenableFile(createFile.apply(channel), opener, descriptors, openFiles::remove);
      openFiles.put(file, new OpenFile(name, fileKey));
      return file;
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  private void stopTracking(String name) {
    openFiles.values().removeIf(file -> file.name().equals(name));
  }

  private static boolean hasFileKey(Path file, Object fileKey) throws IOException {
    try {
      return fileKey.equals(readFileKey(file));
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }

  private static Object readFileKey(Path file) throws IOException {
    Object fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    return fileKey == null ? file.toRealPath() : fileKey;
  }

  private Path resolveName(String name) {
    if (name.isEmpty() || name.startsWith(".") || name.contains("/")) {
      throw new IllegalArgumentException(
          "name=\"%s\" must not be empty, start with a dot or contain a slash".formatted(name));
    }
    return directory.resolve(name);
  }
}
