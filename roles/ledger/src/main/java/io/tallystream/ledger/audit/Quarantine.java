package io.tallystream.ledger.audit;

import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of a damaged copy of an audit trail until another copy has replaced it, since all
 * copies may fail the same check. {@code PREFIX-NAME} becomes {@code PREFIX-damaged-BATCH-NAME},
 * with the copy's last batch. Not thread-safe.
 */
final class Quarantine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);
  private static final long NO_COPY = -1;

  /** A trail stops growing with a fifth of the disk free, which these files must not cause. */
  private static final int FREE_SPACE_DIVISOR = 4;

  private final Disk disk;
  private final String prefix;
  private final Pattern namePattern;
  private long lastBatch = NO_COPY;
  private long byteCount;

  Quarantine(Disk disk, String prefix) throws IOException {
    this.disk = disk;
    this.prefix = prefix + "-";
    namePattern = Pattern.compile(Pattern.quote(this.prefix) + "damaged-(\\d{1,18})-.*");
    for (String name : disk.listFiles()) {
      Matcher matcher = namePattern.matcher(name);
      if (matcher.matches()) {
        lastBatch = Math.max(lastBatch, Long.parseLong(matcher.group(1)));
        try (DiskFile file = disk.openFile(name)) {
          byteCount += file.getSize();
        }
      }
    }
  }

  /**
   * Renames the store's files, whose copy ends with {@code copyLastBatch}. It deletes them instead
   * if they are an incomplete replacement of the copy that is already here.
   */
  void addCopy(long copyLastBatch) throws IOException {
    String targetPrefix = prefix + "damaged-" + copyLastBatch + "-";
    List<String> names =
        disk.listFiles().stream()
            .filter(name -> name.startsWith(prefix) && !namePattern.matcher(name).matches())
            // While the index is left, a start after a crash finds files missing and continues.
            .sorted(Comparator.comparing(name -> name.startsWith(prefix + "index")))
            .toList();
    for (String name : names) {
      if (copyLastBatch < lastBatch) {
        disk.deleteFile(name);
      } else {
        disk.renameFile(name, targetPrefix + name.substring(prefix.length()));
      }
    }
    disk.syncDirectory();
    lastBatch = Math.max(lastBatch, copyLastBatch);
    LOGGER.warn(
        "The files {}damaged-{}-* stay until another copy replaces them", prefix, lastBatch);
  }

  /** Call it when the store durably holds the batches up to {@code storedBatch}. */
  void deleteFilesIfReplaced(long storedBatch) throws IOException {
    if (lastBatch != NO_COPY && storedBatch >= lastBatch) {
      deleteFiles();
    }
  }

  /** Call it only when a replacement is arriving, which needs the space. */
  void deleteFilesIfDiskIsShort() throws IOException {
    if (lastBatch == NO_COPY) {
      return;
    }
    long capacityBytes = disk.getCapacityBytes();
    long reserveBytes = capacityBytes == Long.MAX_VALUE ? 0 : capacityBytes / FREE_SPACE_DIVISOR;
    if (disk.getUsableBytes() < Math.max(byteCount, reserveBytes)) {
      deleteFiles();
    }
  }

  private void deleteFiles() throws IOException {
    for (String name : disk.listFiles()) {
      if (namePattern.matcher(name).matches()) {
        disk.deleteFile(name);
      }
    }
    disk.syncDirectory();
    lastBatch = NO_COPY;
    byteCount = 0;
  }
}
