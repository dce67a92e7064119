package io.tallystream.runtime.log;

import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files to which a recovery could not add an end marker, because they had a bad sector. Each
 * has an empty marker file {@code NAME.unsealed-OFFSET}, where the offset is the end of its last
 * bad page. Without that, the next recovery would report the absent end marker as damage.
 */
final class UnsealedFiles {
  private static final String INFIX = ".unsealed-";
  private static final Pattern MARKER_PATTERN =
      Pattern.compile("(.+)" + Pattern.quote(INFIX) + "(\\d{1,18})");

  private final Disk disk;
  private final Map<String, Long> offsetsByFileName = new HashMap<>();
  private final Set<String> unusedMarkerNames = new TreeSet<>();

  /** Finds in {@code directoryListing} the markers of the files that match {@code namePattern}. */
  UnsealedFiles(Disk disk, Pattern namePattern, List<String> directoryListing) {
    this.disk = disk;
    for (String name : directoryListing) {
      Matcher marker = MARKER_PATTERN.matcher(name);
      if (marker.matches() && namePattern.matcher(marker.group(1)).matches()) {
        offsetsByFileName.merge(marker.group(1), Long.parseLong(marker.group(2)), Math::max);
        unusedMarkerNames.add(name);
      }
    }
  }

  /** Returns the offset of the file's marker before this recovery, or 0 if it had none. */
  long getBadPageEndOffset(LogFile file) {
    return offsetsByFileName.getOrDefault(file.name(), 0L);
  }

  /** Durably notes that {@code file} is still unsealed. */
  void markFile(LogFile file, long badPageEndOffset) throws IOException {
    String name = file.name() + INFIX + Math.max(badPageEndOffset, getBadPageEndOffset(file));
    if (!unusedMarkerNames.remove(name)) {
      disk.openFile(name).close();
      disk.syncDirectory();
    }
  }

  /** Deletes the markers that {@link #markFile} has not renewed. The caller syncs the directory. */
  void deleteUnusedMarkers() throws IOException {
    for (String name : unusedMarkerNames) {
      disk.deleteFile(name);
    }
  }
}
