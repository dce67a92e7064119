package io.tallystream.runtime.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Ties a data directory to one node of one cluster and to one format version. The identity is the
 * name of an empty file, so it has no content that a torn write or bit rot could damage.
 */
public final class DirectoryIdentity {
  /** Raised by every release that stores something which the one before would misread. */
  private static final int FORMAT_VERSION = 4;

  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final String NAME_PREFIX = "identity,";

  /** The directory is readable, but is not this node's. */
  public static class MismatchException extends IOException {
    private static final long serialVersionUID = 1;

    private MismatchException(String message) {
      super(message);
    }
  }

  /** A release with another format has opened the directory. */
  public static final class UnsupportedFormatException extends MismatchException {
    private static final long serialVersionUID = 1;

    private UnsupportedFormatException(String identity) {
      super(
          "the data directory has the identity [%s], but this release reads only format=%d to %d; start the release that last opened it"
              .formatted(identity, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
  }

  private DirectoryIdentity() {}

  /**
   * Marks an empty directory with this identity, or verifies the mark of a used one and raises its
   * format version, so that earlier releases refuse it. Call it before any other write.
   *
   * @throws MismatchException if the directory has another identity, or has files but no identity
   */
  public static void claimDirectory(Disk disk, String clusterId, String nodeName)
      throws IOException {
    String owner = formatOwner(clusterId, nodeName);
    String currentName = formatName(FORMAT_VERSION, owner);
    List<String> supportedNames = listSupportedNames(owner);
    List<String> names = disk.listFiles();
    for (String name : names) {
      if (name.startsWith(NAME_PREFIX) && !supportedNames.contains(name)) {
        throw createMismatch(name, owner);
      }
    }
    Optional<String> earlierName =
        names.stream()
            .filter(name -> name.startsWith(NAME_PREFIX) && !name.equals(currentName))
            .findFirst();
    if (earlierName.isPresent()) {
      disk.renameFile(earlierName.get(), currentName);
    } else if (names.isEmpty()) {
      disk.openFile(currentName).close();
    } else if (!names.contains(currentName)) {
      throw new MismatchException(
          "the data directory contains %s but no identity file; expected it to be empty or of [%s]"
              .formatted(names.get(0), owner));
    }
    disk.syncDirectory();
  }

  /** Returns whether {@link #claimDirectory} would find this identity. */
  public static boolean hasIdentity(Disk disk, String clusterId, String nodeName)
      throws IOException {
    for (String name : listSupportedNames(formatOwner(clusterId, nodeName))) {
      if (disk.hasFile(name)) {
        return true;
      }
    }
    return false;
  }

  /** Marks a directory again whose identity file was deleted while its node ran. */
  public static void restoreIfMissing(Disk disk, String clusterId, String nodeName)
      throws IOException {
    List<String> names = disk.listFiles();
    if (names.stream().noneMatch(name -> name.startsWith(NAME_PREFIX))) {
      disk.openFile(formatName(FORMAT_VERSION, formatOwner(clusterId, nodeName))).close();
      disk.syncDirectory();
    }
  }

  private static String formatOwner(String clusterId, String nodeName) {
    return "cluster=%s,node=%s"
        .formatted(URLEncoder.encode(clusterId, UTF_8), URLEncoder.encode(nodeName, UTF_8));
  }

  private static MismatchException createMismatch(String fileName, String expectedOwner) {
    for (String prefix : listSupportedNames("")) {
      if (fileName.startsWith(prefix)) {
        return new MismatchException(
            "the data directory belongs to [%s], expected [%s]"
                .formatted(fileName.substring(prefix.length()), expectedOwner));
      }
    }
    return new UnsupportedFormatException(fileName.substring(NAME_PREFIX.length()));
  }

  private static List<String> listSupportedNames(String owner) {
    return IntStream.rangeClosed(OLDEST_FORMAT_VERSION, FORMAT_VERSION)
        .mapToObj(version -> formatName(version, owner))
        .toList();
  }

  private static String formatName(int formatVersion, String owner) {
    return NAME_PREFIX + "format=" + formatVersion + "," + owner;
  }
}
