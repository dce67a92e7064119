package io.tallystream.runtime.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A set of immutable objects, each named by an {@link ObjectKey}.
 *
 * <p>Every method blocks and may be called from any thread. A store that is missing or unreachable
 * throws {@link IOException}; it never reports an object as absent. A key that has been used as a
 * parent must never be used for an object, nor the reverse.
 */
public interface ObjectStore extends AutoCloseable {
  /**
   * Creates an object atomically and durably, unless its key exists. After an exception the object
   * may or may not exist, and the caller can repeat the call.
   *
   * @return true if the object now has {@code content}, also from an earlier call; false if it has
   *     other content
   */
  boolean createObject(ObjectKey key, byte[] content) throws IOException;

  /** Returns an object's content, or empty if the object does not exist. */
  Optional<byte[]> findObject(ObjectKey key) throws IOException;

  /**
   * Returns exactly the bytes in {@code range}.
   *
   * @throws IOException also if the object does not exist or ends before the range does
   */
  byte[] readRange(ObjectKey key, ByteRange range) throws IOException;

  /** Returns the keys of the objects directly below {@code parent}, in ascending order of path. */
  List<ObjectKey> listObjects(ObjectKey parent) throws IOException;

  /** Deletes an object, if it exists. A power loss can undo the deletion. */
  void deleteObject(ObjectKey key) throws IOException;

  @Override
  void close();
}
