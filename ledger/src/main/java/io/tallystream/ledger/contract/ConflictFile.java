package io.tallystream.ledger.contract;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.PublishedConflicts;
import io.tallystream.protocol.proto.PublishedConflict;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.AtomicFiles;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest checksum conflict of a shard's published batches. It only sustains an alarm, and the
 * leader's fences restore it, so an I/O error does not stop the shard.
 */
public final class ConflictFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConflictFile.class);

  private final Disk disk;
  private final String fileName;
  private PublishedConflict conflict = PublishedConflict.getDefaultInstance();

  public ConflictFile(Disk disk, int shardIndex) {
    this.disk = disk;
    fileName = "checksum-conflict-" + shardIndex;
    try {
      Optional<ByteSlice> content = AtomicFiles.readFile(disk, fileName);
      if (content.isPresent()) {
        conflict = PublishedConflict.parseFrom(content.get().asByteBuffer());
      }
    } catch (IOException failure) {
      LOGGER.warn("Cannot read {}: {}", fileName, failure.toString());
    }
  }

  Optional<PublishedConflict> findConflict() {
    return conflict.getBatch() > 0 ? Optional.of(conflict) : Optional.empty();
  }

  void storeIfLater(PublishedConflict candidate) {
    if (PublishedConflicts.selectLater(conflict, candidate).equals(conflict)) {
      return;
    }
    conflict = candidate;
    try {
      AtomicFiles.writeFile(disk, fileName, ByteSlice.wrap(conflict.toByteArray()));
    } catch (IOException failure) {
      LOGGER.warn("Cannot write {}: {}", fileName, failure.toString());
    }
  }
}
