package io.tallystream.runtime.store;

import java.io.IOException;

/** Opens stores by their URLs. Every method may block, and may be called from any thread. */
public interface ObjectStoreProvider {
  /** Opens a store without accessing it, so read permission suffices. */
  ObjectStore openStore(String url) throws IOException;

  /**
   * Prepares a store for writing.
   *
   * @throws IOException also if the store ignores conditional writes
   */
  void prepareStore(String url) throws IOException;
}
