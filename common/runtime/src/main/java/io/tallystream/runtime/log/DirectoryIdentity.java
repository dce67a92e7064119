package io.tallystream.runtime.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.runtime.Disk;
import io.tallystream.runtime.FeatureLevel;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Ties a data directory to one node of one cluster and to one format version, its {@link
 * FeatureLevel}. The identity is the name of an empty file, so it has no content that a torn write
 * or bit rot could damage.
 */
public final class DirectoryIdentity {

  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final String NAME_PREFIX = "identity,";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(NAME_PREFIX + "format=([0-9]{1,9}),(.*)");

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

    private UnsupportedFormatException(String identity, int supportedLevel) {
      super(
          "the data directory has the identity [%s], but this release reads only format=%d to %d; start the release that last opened it"
              .formatted(identity, OLDEST_FORMAT_VERSION, supportedLevel));
    }
  }

  private DirectoryIdentity() {}

  /**
   * Marks an empty directory with this identity, or verifies the mark of a used one and raises its
   * format version to the base level, so that releases before 0.4 refuse it. Call it before any
   * other write.
   *
   * @throws MismatchException if the directory has another identity, or has files but no identity
   */
  public static void claimDirectory(Disk disk, String clusterId, String nodeName)
      throws IOException {
    claimDirectory(disk, clusterId, nodeName, FeatureLevel.BUILD_LEVEL);
  }

  /** Claims the directory as a release whose highest feature level is {@code supportedLevel}. */
  public static void claimDirectory(
      Disk disk, String clusterId, String nodeName, int supportedLevel) throws IOException {
    String owner = formatOwner(clusterId, nodeName);
    List<String> names = disk.listFiles();
    List<String> identities = names.stream().filter(name -> name.startsWith(NAME_PREFIX)).toList();
    for (String name : identities) {
      if (!listSupportedNames(owner, supportedLevel).contains(name)) {
        throw createMismatch(name, owner, supportedLevel);
      }
    }
    if (!identities.isEmpty()) {
      renameIdentities(disk, identities, FeatureLevel.BASE_LEVEL);
    } else if (names.isEmpty()) {
      disk.openFile(formatName(FeatureLevel.BASE_LEVEL, owner)).close();
    } else {
      throw new MismatchException(
          "the data directory contains %s but no identity file; expected it to be empty or of [%s]"
              .formatted(names.get(0), owner));
    }
    disk.syncDirectory();
  }

  /** Makes releases below {@code level} refuse the directory. Returns its format version. */
  public static int raiseFormatVersion(Disk disk, int level) throws IOException {
    int version = renameIdentities(disk, disk.listFiles(), level);
    if (version > FeatureLevel.BASE_LEVEL) {
      disk.syncDirectory();
    }
    return version;
  }

  private static int renameIdentities(Disk disk, List<String> names, int level) throws IOException {
    int maxVersion = level;
    for (String name : names) {
      Matcher identity = NAME_PATTERN.matcher(name);
      if (identity.matches()) {
        int version = Integer.parseInt(identity.group(1));
        if (version < level) {
          disk.renameFile(name, formatName(level, identity.group(2)));
        }
        maxVersion = Math.max(maxVersion, version);
      }
    }
    return maxVersion;
  }

  /** Returns whether {@link #claimDirectory} would find this identity. */
  public static boolean hasIdentity(Disk disk, String clusterId, String nodeName)
      throws IOException {
    for (String name :
        listSupportedNames(formatOwner(clusterId, nodeName), FeatureLevel.BUILD_LEVEL)) {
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
      disk.openFile(formatName(FeatureLevel.BASE_LEVEL, formatOwner(clusterId, nodeName))).close();
      disk.syncDirectory();
    }
  }

  private static String formatOwner(String clusterId, String nodeName) {
    return "cluster=%s,node=%s"
        .formatted(URLEncoder.encode(clusterId, UTF_8), URLEncoder.encode(nodeName, UTF_8));
  }

  private static MismatchException createMismatch(
      String fileName, String expectedOwner, int supportedLevel) {
    for (String prefix : listSupportedNames("", supportedLevel)) {
      if (fileName.startsWith(prefix)) {
        return new MismatchException(
            "the data directory belongs to [%s], expected [%s]"
                .formatted(fileName.substring(prefix.length()), expectedOwner));
      }
    }
    return new UnsupportedFormatException(fileName.substring(NAME_PREFIX.length()), supportedLevel);
  }

  private static List<String> listSupportedNames(String owner, int supportedLevel) {
    return IntStream.rangeClosed(OLDEST_FORMAT_VERSION, supportedLevel)
        .mapToObj(version -> formatName(version, owner))
        .toList();
  }

  private static String formatName(int formatVersion, String owner) {
    return NAME_PREFIX + "format=" + formatVersion + "," + owner;
  }
}
