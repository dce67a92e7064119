package io.tallystream.protocol.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.ChecksummedObject;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;

/** Writes and reads objects with their checksums. Every method blocks. */
public final class ArchiveObjects {
  private static final int FORMAT_VERSION = 1;
  private static final int KEY_HASH_BYTES = 16;

  private ArchiveObjects() {}

  /** Stores {@code content} under {@code prefix} and its hash, so that a retry adds no object. */
  public static ArchivedFile writeFile(ObjectStore store, ObjectKey prefix, byte[] content)
      throws IOException {
    ByteString hash = computeHash(ByteSlice.wrap(content));
    ObjectKey key =
        new ObjectKey(
            prefix.path() + "-" + HexFormat.of().formatHex(hash.toByteArray(), 0, KEY_HASH_BYTES));
    if (!store.createObject(key, content)) {
      throw new InvalidArchiveException(
          store, key, "does not match the hash in its name. Delete it");
    }
    return ArchivedFile.newBuilder()
        .setKey(key.path())
        .setByteCount(content.length)
        .setHash(hash)
        .build();
  }

  public static ByteSlice readFile(ObjectStore store, ArchivedFile file) throws IOException {
    ObjectKey key = new ObjectKey(file.getKey());
    ByteSlice content =
        ByteSlice.wrap(
            store
                .findObject(key)
                .orElseThrow(() -> new InvalidArchiveException(store, key, "is missing")));
    if (content.length() != file.getByteCount()) {
      throw new InvalidArchiveException(
          store, key, "has %d bytes, expected %d".formatted(content.length(), file.getByteCount()));
    }
    if (!computeHash(content).equals(file.getHash())) {
      throw new InvalidArchiveException(store, key, "does not match its checksum");
    }
    return content;
  }

  /** Creates an object that holds its own checksum. See {@link ObjectStore#createObject}. */
  public static boolean createMessage(ObjectStore store, ObjectKey key, MessageLite message)
      throws IOException {
    ByteSlice content = ByteSlice.wrap(message.toByteArray());
    return store.createObject(
        key,
        ChecksummedObject.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setContent(ByteStrings.wrapSlice(content))
            .setHash(computeHash(content))
            .build()
            .toByteArray());
  }

  /** Reads what {@link #createMessage} wrote, or returns empty if the object does not exist. */
  public static <T> Optional<T> findMessage(ObjectStore store, ObjectKey key, Parser<T> parser)
      throws IOException {
    Optional<byte[]> encoded = store.findObject(key);
    if (encoded.isEmpty()) {
      return Optional.empty();
    }
    try {
      ChecksummedObject object =
          ByteStrings.parseMessage(ChecksummedObject.parser(), ByteSlice.wrap(encoded.get()));
      ByteSlice content = ByteStrings.toSlice(object.getContent());
      if (!computeHash(content).equals(object.getHash())) {
        throw new InvalidArchiveException(store, key, "does not match its checksum");
      }
      if (object.getFormatVersion() != FORMAT_VERSION) {
        throw new InvalidArchiveException(
            store,
            key,
            "has format version %d, expected %d"
                .formatted(object.getFormatVersion(), FORMAT_VERSION));
      }
      return Optional.of(ByteStrings.parseMessage(parser, content));
    } catch (MalformedDataException malformed) {
      throw new InvalidArchiveException(
          store, key, "is damaged or truncated: " + malformed.getMessage());
    }
  }

  static ByteString computeHash(ByteSlice content) {
    return ByteString.copyFrom(Checksums.computeSha256(content));
  }
}
