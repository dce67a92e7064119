package io.tallystream.archive.store;

import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.runtime.store.StoreUrls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Opens the store at a URL, which is an absolute path or {@code s3://BUCKET/PREFIX}. The endpoint,
 * region and credentials of S3 come from the AWS SDK's standard settings, such as {@code
 * AWS_ENDPOINT_URL_S3}, {@code AWS_REGION} and {@code AWS_PROFILE}.
 */
public final class ObjectStores {
  private static final Pattern S3_URL = Pattern.compile("s3://([^/]+)/(.*)", Pattern.DOTALL);
  private static final ObjectKey PROBES = new ObjectKey("probes");

  private ObjectStores() {}

  /** Opens a store without accessing it, so read permission suffices. */
  public static ObjectStore openStore(String url) throws IOException {
    Matcher matcher = S3_URL.matcher(StoreUrls.normalizeUrl(url) + "/");
    return matcher.matches()
        ? new S3ObjectStore(matcher.group(1), matcher.group(2))
        : new DirectoryObjectStore(Path.of(url));
  }

  /**
   * Prepares a store for writing. A missing directory is created, but a bucket must exist.
   *
   * @throws IOException also if the store overwrites an existing object, since it then cannot fence
   *     a writer
   */
  public static void prepareStore(String url) throws IOException {
    try (ObjectStore store = openStore(url)) {
      if (store instanceof DirectoryObjectStore directoryStore) {
        directoryStore.prepareDirectory();
      }
      checkConditionalWrites(store);
    }
  }

  private static void checkConditionalWrites(ObjectStore store) throws IOException {
    ObjectKey key = PROBES.resolveChild(UUID.randomUUID().toString());
    boolean isConditional =
        store.createObject(key, new byte[] {1}) && !store.createObject(key, new byte[] {2});
    store.deleteObject(key);
    if (!isConditional) {
      throw new IOException(
          "url=%s ignores conditional writes: it overwrote %s. Use a server that supports If-None-Match"
              .formatted(store, key.path()));
    }
  }
}
