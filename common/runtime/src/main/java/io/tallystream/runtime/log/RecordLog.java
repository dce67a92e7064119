package io.tallystream.runtime.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A write-ahead log of checksummed records in files named {@code PREFIX-vVERSION-ID-SALT.log}.
 *
 * <p>Every method is thread-safe and blocks on the disk. Reads run concurrently with each other and
 * with writes. After a crash, recovery finds every synced record, followed by a prefix of the
 * unsynced ones. File ids ascend and are never reused. Any file may be deleted, so the log cannot
 * notice that a whole file was lost: a caller that must know keeps its own sequence numbers.
 */
public final class RecordLog implements Closeable {
  public static final long FIRST_FILE_ID = 1;

  private static final int FORMAT_VERSION = 1;

  /**
   * The names and sizes of the files.
   *
   * @param prefix starts the name of each file; distinct for the logs of one directory
   * @param maxFileBytes the size after which the next record starts a new file
   * @param maxRecycledFiles how many deleted files to keep, since overwriting one is cheaper than
   *     growing a new one
   * @param uncached whether the files bypass the page cache after the recovery; see {@link
   *     Disk#openUncached}
   */
  public record Options(String prefix, long maxFileBytes, int maxRecycledFiles, boolean uncached) {
    public Options(String prefix, long maxFileBytes, int maxRecycledFiles) {
      this(prefix, maxFileBytes, maxRecycledFiles, false);
    }
  }

  /** A range of a file that once held synced records and is now unreadable or truncated. */
  public record Damage(long fileId, long offset, long length) {}

  /** Receives the content of a log during recovery, in append order. */
  public interface Visitor {
    /** Receives a verified payload, which the visitor may keep. */
    void visitRecord(RecordLocation location, ByteSlice payload) throws IOException;

    /** Reports lost records. The scan continues with the next intact one. */
    void handleDamage(Damage damage) throws IOException;

    /**
     * Reports, after its readable records, a file that has a bad sector. Any of its other records
     * may have been synced, and none was cut off. By default, the recovery fails.
     */
    default void handleBadSector(long fileId, UnreadableDataException failure) throws IOException {
      throw failure;
    }

    /**
     * Reports that the file's end marker, or the torn tail that replaces it, is readable, so that
     * no synced record follows.
     */
    default void visitEndMarker(long fileId) {}

    /** Returns true to leave a file unread whose records the visitor knows. Not for the last. */
    default boolean skipFile(long fileId) throws IOException {
      return false;
    }
  }

  private final Disk disk;
  private final Options options;
  private final Pattern namePattern;
  private final SplittableRandom saltGenerator;
  private final NavigableMap<Long, LogFile> filesById = new ConcurrentSkipListMap<>();
  private final Deque<String> recycledFileNames = new ArrayDeque<>();
  private long maxFileBytes;
  private long appendOffset;
  private long syncedOffset;
  private @Nullable IOException writeFailure;

  private RecordLog(Disk disk, Options options, long randomSeed) {
    this.disk = disk;
    this.options = options;
    maxFileBytes = options.maxFileBytes();
    this.namePattern =
        Pattern.compile(
            Pattern.quote(options.prefix()) + "-v(\\d{1,9})-(\\d{12})-([0-9a-f]{16})\\.log");
    this.saltGenerator = new SplittableRandom(randomSeed);
  }

  /**
   * Recovers or creates a log. When this returns, all visited records are durable, and appends go
   * to a new file.
   *
   * @param randomSeed a value that differs at every start, from which the file salts are derived
   */
  public static RecordLog openLog(Disk disk, Options options, long randomSeed, Visitor visitor)
      throws IOException {
    return recoverLog(disk, options, randomSeed, visitor);
  }

  /**
   * Opens or creates a log without reading it, for a caller that stores the locations of its synced
   * records elsewhere. Damage is found only by {@link #readRecord}.
   */
  public static RecordLog openWithoutScan(Disk disk, Options options, long randomSeed)
      throws IOException {
    return recoverLog(disk, options, randomSeed, null);
  }

  private static RecordLog recoverLog(
      Disk disk, Options options, long randomSeed, @Nullable Visitor visitor) throws IOException {
    RecordLog log = new RecordLog(disk, options, randomSeed);
    try {
      log.recoverFiles(visitor);
      return log;
    } catch (IOException | RuntimeException failure) {
      log.close();
      throw failure;
    }
  }

  /**
   * Appends one record, the concatenation of {@code parts}. It is readable at once and durable
   * after {@link #sync}. After a failure, the log refuses all further writes.
   */
  public RecordLocation appendRecord(ByteSlice... parts) throws IOException {
    return appendRecords(List.<ByteSlice[]>of(parts)).get(0);
  }

  /** Like {@link #appendRecord} for each of {@code records}, with one write per file. */
  public synchronized List<RecordLocation> appendRecords(List<ByteSlice[]> records)
      throws IOException {
    checkWritable();
    List<RecordLocation> locations = new ArrayList<>(records.size());
    List<ByteSlice> slices = new ArrayList<>();
    LogFile file = getActiveFile();
    long offset = appendOffset;
    for (ByteSlice[] parts : records) {
      int length = 0;
      for (ByteSlice part : parts) {
        length = Math.addExact(length, part.length());
      }
      if (offset > 0 && offset + RecordHeader.BYTES + length > maxFileBytes) {
        writeSlices(file, slices, offset);
        startNewFile();
        file = getActiveFile();
        offset = 0;
      }
      RecordHeader header = new RecordHeader(length, Checksums.computeCrc32c(parts), syncedOffset);
      slices.add(header.encodeHeader(file.salt(), offset));
      Collections.addAll(slices, parts);
      locations.add(new RecordLocation(file.id(), offset, length));
      offset += RecordHeader.BYTES + (long) length;
    }
    writeSlices(file, slices, offset);
    return locations;
  }

  /** Appends and clears {@code slices}, which end at {@code endOffset}. */
  private void writeSlices(LogFile file, List<ByteSlice> slices, long endOffset)
      throws IOException {
    if (!slices.isEmpty()) {
      try {
        file.handle().writeSlices(appendOffset, slices);
      } catch (IOException failure) {
        // A shorter record in the same position could make the rest of these reachable.
        writeFailure = failure;
        throw failure;
      }
      appendOffset = endOffset;
      slices.clear();
    }
  }

  /** Makes every appended record durable. After a failure, the log refuses all further writes. */
  public synchronized void sync() throws IOException {
    checkWritable();
    if (syncedOffset < appendOffset) {
      try {
        getActiveFile().syncPrefix(appendOffset);
      } catch (IOException failure) {
        writeFailure = failure;
        throw failure;
      }
      syncedOffset = appendOffset;
    }
  }

  /**
   * Makes the end marker of the last {@link #sync} durable. Without it or a later record, recovery
   * takes damage in the last synced records for a torn write, and does not report it.
   */
  public synchronized void syncEndMarker() throws IOException {
    checkWritable();
    try {
      getActiveFile().handle().sync();
    } catch (IOException failure) {
      writeFailure = failure;
      throw failure;
    }
  }

  /**
   * Returns the verified payload at {@code location}.
   *
   * @throws DeletedRecordException if its file has been deleted, even during this call
   * @throws CorruptDataException if the record is damaged
   * @throws UnreadableDataException if the disk reports an error
   */
  public ByteSlice readRecord(RecordLocation location) throws IOException {
    LogFile file = filesById.get(location.fileId());
    try {
      ByteSlice payload =
          file == null ? null : file.readPayload(location.offset(), location.length());
      if (payload != null) {
        return payload;
      }
    } catch (IOException failure) {
      if (!(failure instanceof EOFException) && filesById.containsKey(location.fileId())) {
        throw failure;
      }
    }
    if (file == null || !filesById.containsKey(location.fileId())) {
      throw new DeletedRecordException(location);
    }
    throw createDamageFailure(location, file);
  }

  /**
   * Checks synced, consecutive records of one file with one read, and throws like {@link
   * #readRecord}. It bypasses the page cache, which would hide damage on the device, and holds up
   * writes.
   */
  public synchronized void verifyRecords(List<RecordLocation> locations) throws IOException {
    RecordLocation first = locations.get(0);
    LogFile file = filesById.get(first.fileId());
    if (file == null || !disk.hasFile(file.name())) {
      throw new DeletedRecordException(first);
    }
    int length =
        Math.toIntExact(locations.get(locations.size() - 1).getEndOffset() - first.offset());
    ByteSlice bytes;
    try (DiskFile handle = disk.openUncached(file.name())) {
      bytes = DiskReads.readBytes(handle, file.name(), first.offset(), length);
    } catch (EOFException truncated) {
      throw createDamageFailure(locations.get(locations.size() - 1), file);
    }
    for (RecordLocation location : locations) {
      ByteSlice record =
          bytes.slice(
              (int) (location.offset() - first.offset()), RecordHeader.BYTES + location.length());
      if (file.verifyPayload(location.offset(), record) == null) {
        throw createDamageFailure(location, file);
      }
    }
  }

  private static CorruptDataException createDamageFailure(RecordLocation location, LogFile file) {
    return new CorruptDataException("%s in %s is damaged".formatted(location, file.name()));
  }

  /**
   * Returns the first record of the file at or after {@code offset} whose header is intact, or
   * null. With it, a sequential reader needs no list of locations.
   */
  public @Nullable RecordLocation findRecord(long fileId, long offset) throws IOException {
    LogFile file = filesById.get(fileId);
    return file == null ? null : LogFileScanner.findRecord(file, offset);
  }

  /**
   * Returns whether {@code directoryListing} has all of this log's files, and no other with its
   * prefix.
   */
  public boolean matchesListing(List<String> directoryListing) {
    return directoryListing.stream()
        .filter(namePattern.asMatchPredicate())
        .toList()
        .equals(filesById.values().stream().map(LogFile::name).toList());
  }

  /** Replaces {@link Options#maxFileBytes} for the following appends. */
  public synchronized void setMaxFileBytes(long byteCount) {
    maxFileBytes = byteCount;
  }

  /** Syncs and ends the active file, unless it is empty, so that it can be deleted later. */
  public synchronized void startNewFile() throws IOException {
    sync();
    if (appendOffset > 0) {
      syncEndMarker();
      try {
        LogFile finished = getActiveFile();
        createFile();
        finished.handle().markSealed();
      } catch (IOException failure) {
        writeFailure = failure;
        throw failure;
      }
    }
  }

  /** Returns the id of the file that receives appends, which is the highest. Does not block. */
  public long getActiveFileId() {
    return filesById.lastKey();
  }

  /** Returns the ids of all files in ascending order, the active one included. Does not block. */
  public List<Long> listFileIds() {
    return List.copyOf(filesById.keySet());
  }

  /** Durably deletes the file {@code fileId}, if it exists. It must not be the active file. */
  public synchronized void deleteFile(long fileId) throws IOException {
    if (fileId == getActiveFileId()) {
      throw new IllegalArgumentException("fileId=%d is the active file".formatted(fileId));
    }
    LogFile file = filesById.remove(fileId);
    if (file == null) {
      return;
    }
    long fileSize = file.handle().getSize();
    file.handle().close();
    if (recycledFileNames.size() < options.maxRecycledFiles() && fileSize >= maxFileBytes / 2) {
      String recycledName = options.prefix() + "-recycled-" + fileId;
      disk.renameFile(file.name(), recycledName);
      // After the loss of the last files, an id is used again and its earlier file is replaced.
      recycledFileNames.remove(recycledName);
      recycledFileNames.add(recycledName);
    } else {
      disk.deleteFile(file.name());
    }
    disk.syncDirectory();
  }

  /** Deletes the files that are kept for reuse, which frees their space. */
  public synchronized void deleteRecycledFiles() throws IOException {
    if (!recycledFileNames.isEmpty()) {
      while (!recycledFileNames.isEmpty()) {
        disk.deleteFile(recycledFileNames.remove());
      }
      disk.syncDirectory();
    }
  }

  /** Closes the files without syncing. */
  @Override
  public synchronized void close() throws IOException {
    for (LogFile file : filesById.values()) {
      file.handle().close();
    }
  }

  private synchronized void recoverFiles(@Nullable Visitor visitor) throws IOException {
    List<String> names = disk.listFiles();
    UnsealedFiles unsealedFiles = new UnsealedFiles(disk, namePattern, names);
    for (String name : names) {
      Matcher matcher = namePattern.matcher(name);
      if (matcher.matches()) {
        if (Integer.parseInt(matcher.group(1)) != FORMAT_VERSION) {
          throw new IOException(
              "%s has format version %s, expected %d"
                  .formatted(name, matcher.group(1), FORMAT_VERSION));
        }
        long id = Long.parseLong(matcher.group(2));
        long salt = HexFormat.fromHexDigitsToLong(matcher.group(3));
        addSealedFile(new LogFile(name, id, salt, disk.openFile(name)));
      } else if (name.startsWith(options.prefix() + "-recycled-")) {
        recycledFileNames.add(name);
      }
    }
    List<Long> emptyFileIds = new ArrayList<>();
    for (LogFile file : filesById.values()) {
      if (visitor == null) {
        if (file.handle().getSize() == 0) {
          emptyFileIds.add(file.id());
        }
        continue;
      }
      boolean sealed =
          file.id() != getActiveFileId() && unsealedFiles.getBadPageEndOffset(file) == 0;
      if (sealed && visitor.skipFile(file.id())) {
        continue;
      }
      if (file.id() == getActiveFileId() && file.handle().getSize() == 0) {
        // An end marker would need space, so the file becomes the next active one instead.
        disk.syncDirectory();
        recycledFileNames.addFirst(file.name());
        emptyFileIds.add(file.id());
        continue;
      }
      LogFileScanner scanner =
          new LogFileScanner(disk, file, sealed, unsealedFiles.getBadPageEndOffset(file), visitor);
      scanner.scanFile();
      if (!sealed && scanner.getBadPageEndOffset() > 0) {
        unsealedFiles.markFile(file, scanner.getBadPageEndOffset());
      }
      if (scanner.isEmpty()) {
        emptyFileIds.add(file.id());
      }
    }
    unsealedFiles.deleteUnusedMarkers();
    if (options.uncached()) {
      // The page cache would hide damage on the device from a scrub.
      for (LogFile file : List.copyOf(filesById.values())) {
        addSealedFile(
            new LogFile(file.name(), file.id(), file.salt(), disk.openUncached(file.name())));
        file.handle().close();
      }
    }
    createFile();
    for (long fileId : emptyFileIds) {
      deleteFile(fileId);
    }
  }

  /** Appends never go to a recovered file, so it needs no permanent descriptor. */
  private void addSealedFile(LogFile file) throws IOException {
    filesById.put(file.id(), file);
    file.handle().markSealed();
  }

  private void createFile() throws IOException {
    long id = filesById.isEmpty() ? FIRST_FILE_ID : getActiveFileId() + 1;
    // The id is mixed in so that even a repeated seed gives a recycled file a new salt.
    long salt = new SplittableRandom(saltGenerator.nextLong() + id).nextLong();
    String paddedId = "0".repeat(12 - Long.toString(id).length()) + id;
    String name = "%s-v%s-%s-%016x.log".formatted(options.prefix(), FORMAT_VERSION, paddedId, salt);
    String recycledName = recycledFileNames.poll();
    if (recycledName != null) {
      disk.renameFile(recycledName, name);
    }
    LogFile file =
        new LogFile(
            name, id, salt, options.uncached() ? disk.openUncached(name) : disk.openFile(name));
    disk.syncDirectory();
    filesById.put(id, file);
    appendOffset = 0;
    syncedOffset = 0;
  }

  private LogFile getActiveFile() {
    return filesById.lastEntry().getValue();
  }

  private void checkWritable() throws IOException {
    if (writeFailure != null) {
      throw new IOException(
          "log %s is read-only after a failed write or sync".formatted(options.prefix()),
          writeFailure);
    }
  }
}
