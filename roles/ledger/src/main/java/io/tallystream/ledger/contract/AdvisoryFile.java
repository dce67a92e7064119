package io.tallystream.ledger.contract;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.AtomicFiles;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One stored message on which no total depends, so that an I/O error does not stop the shard. */
final class AdvisoryFile<M extends MessageLite> {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdvisoryFile.class);

  private final Disk disk;
  private final String fileName;
  private @Nullable M message;

  AdvisoryFile(Disk disk, String fileName, Parser<M> parser) {
    this.disk = disk;
    this.fileName = fileName;
    try {
      Optional<ByteSlice> content = AtomicFiles.readFile(disk, fileName);
      if (content.isPresent()) {
        message = parser.parseFrom(content.get().asByteBuffer());
      }
    } catch (IOException failure) {
      LOGGER.warn("Cannot read {}: {}", fileName, failure.toString());
    }
  }

  Optional<M> findMessage() {
    return Optional.ofNullable(message);
  }

  void storeMessage(M newMessage) {
    if (newMessage.equals(message)) {
      return;
    }
    message = newMessage;
    try {
      AtomicFiles.writeFile(disk, fileName, ByteSlice.wrap(newMessage.toByteArray()));
    } catch (IOException failure) {
      LOGGER.warn("Cannot write {}: {}", fileName, failure.toString());
    }
  }
}
