package io.tallystream.runtime.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.runtime.Disk;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;

/**
 * Ties a data directory to one node of one cluster and to one format version. The identity is the
 * name of an empty file, so it has no content that a torn write or bit rot could damage.
 */
public final class DirectoryIdentity {
  private static final int FORMAT_VERSION = 1;
  private static final String NAME_PREFIX = "identity,";

  /** The directory is readable, but is not this node's. */
  public static final class MismatchException extends IOException {
    private static final long serialVersionUID = 1;

    private MismatchException(String message) {
      super(message);
    }
  }

  private DirectoryIdentity() {}

  /**
   * Marks an empty directory with this identity, or verifies the mark of a used one.
   *
   * @throws MismatchException if the directory has another identity, or has files but no identity
   */
  public static void claimDirectory(Disk disk, String clusterId, String nodeName)
      throws IOException {
    String expected =
        "format=%s,cluster=%s,node=%s"
            .formatted(
                FORMAT_VERSION,
                URLEncoder.encode(clusterId, UTF_8),
                URLEncoder.encode(nodeName, UTF_8));
    List<String> names = disk.listFiles();
    for (String name : names) {
      if (name.startsWith(NAME_PREFIX) && !name.equals(NAME_PREFIX + expected)) {
        throw new MismatchException(
            "the data directory belongs to [%s], expected [%s]"
                .formatted(name.substring(NAME_PREFIX.length()), expected));
      }
    }
    if (!names.isEmpty() && !names.contains(NAME_PREFIX + expected)) {
      throw new MismatchException(
          "the data directory contains %s but no identity file; expected it to be empty or of [%s]"
              .formatted(names.get(0), expected));
    }
    disk.openFile(NAME_PREFIX + expected).close();
    disk.syncDirectory();
  }
}
