package io.tallystream.protocol.membership;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.DirectoryIdentity;
import io.tallystream.runtime.log.DiskReads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the logged {@link Membership}, in its data directory. */
public final class MembershipFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipFile.class);
  private static final String FILE_NAME = "membership";

  /** An empty file that exists from the start on an empty directory until the node has joined. */
  private static final String NOT_JOINED_FILE_NAME = "join-pending";

  /** Its name in directory format 1, whose releases would empty a later directory that has it. */
  private static final String FORMAT_1_NOT_JOINED_FILE_NAME = "not-joined";

  private MembershipFile() {}

  /**
   * Like {@link DirectoryIdentity#claimDirectory}, but empties a directory of another identity
   * whose node never joined, so that a refused node starts once its file is corrected.
   */
  public static void claimDirectory(Disk disk, String identity, String nodeName)
      throws IOException {
    if (disk.hasFile(FORMAT_1_NOT_JOINED_FILE_NAME)) {
      disk.renameFile(FORMAT_1_NOT_JOINED_FILE_NAME, NOT_JOINED_FILE_NAME);
      disk.syncDirectory();
    }
    List<String> names = disk.listFiles();
    if (!names.isEmpty()) {
      try {
        DirectoryIdentity.claimDirectory(disk, identity, nodeName);
        return;
      } catch (DirectoryIdentity.MismatchException mismatch) {
        if (mismatch instanceof DirectoryIdentity.UnsupportedFormatException
            || !names.contains(NOT_JOINED_FILE_NAME)
            || names.contains(FILE_NAME)) {
          throw mismatch;
        }
      }
      for (String name : names) {
        if (!name.equals(NOT_JOINED_FILE_NAME)) {
          disk.deleteFile(name);
        }
      }
      disk.syncDirectory();
      disk.deleteFile(NOT_JOINED_FILE_NAME);
    }
    DirectoryIdentity.claimDirectory(disk, identity, nodeName);
    disk.openFile(NOT_JOINED_FILE_NAME).close();
  }

  /** Returns the stored membership, or an empty one if there is none or it is damaged. */
  public static Membership readMembership(Disk disk) {
    try {
      return DiskReads.readOrReportBadSector(disk, () -> AtomicFiles.readFile(disk, FILE_NAME))
          .map(content -> ByteStrings.parseMessage(Membership.parser(), content))
          .orElse(Membership.getDefaultInstance());
    } catch (CorruptDataException damage) {
      LOGGER.warn("The membership will be fetched again: {}", damage.getMessage());
      return Membership.getDefaultInstance();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read the file " + FILE_NAME, failure);
    }
  }

  static void writeMembership(Disk disk, Membership membership) throws IOException {
    if (disk.listFiles().contains(NOT_JOINED_FILE_NAME)) {
      disk.deleteFile(NOT_JOINED_FILE_NAME);
    }
    AtomicFiles.writeFile(disk, FILE_NAME, ByteSlice.wrap(membership.toByteArray()));
  }
}
