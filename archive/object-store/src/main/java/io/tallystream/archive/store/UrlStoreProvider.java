package io.tallystream.archive.store;

import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.runtime.store.ObjectStoreProvider;
import java.io.IOException;

/** Offers {@link ObjectStores} to a node's environment, which finds it as a service. */
public final class UrlStoreProvider implements ObjectStoreProvider {
  @Override
  public ObjectStore openStore(String url) throws IOException {
    return ObjectStores.openStore(url);
  }

  @Override
  public void prepareStore(String url) throws IOException {
    ObjectStores.prepareStore(url);
  }
}
