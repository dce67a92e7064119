package io.tallystream.protocol.archive;

import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;

/** An object of an archive is missing, damaged or foreign. A retry does not help. */
public final class InvalidArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  /** {@code problem} is the predicate of a sentence about the object. */
  public InvalidArchiveException(ObjectStore store, ObjectKey key, String problem) {
    super("The object %s of archive %s %s".formatted(key.path(), store, problem));
  }
}
