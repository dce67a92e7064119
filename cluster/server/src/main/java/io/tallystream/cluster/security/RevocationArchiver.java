package io.tallystream.cluster.security;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Revocations;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.security.TlsContext;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies each version of a coordinator's revocation list to the archive. */
public final class RevocationArchiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationArchiver.class);
  private static final ObjectKey LISTS = new ObjectKey("revocations");

  private record Copy(String url, String keyPrefix, String text) {}

  private final NodeEnvironment environment;
  private final TlsContext tls;
  private final Supplier<String> url;
  private Copy stored = new Copy("", "", "");

  /** A write to a former archive may never end. */
  private final Set<String> writingUrls = new HashSet<>();

  private RevocationArchiver(NodeEnvironment environment, TlsContext tls, Supplier<String> url) {
    this.environment = environment;
    this.tls = tls;
    this.url = url;
  }

  /**
   * Returns a test of whether the archive has the current list.
   *
   * @param url supplies the archive's URL, or an empty string
   */
  public static BooleanSupplier start(
      NodeEnvironment environment, @Nullable TlsContext tls, Supplier<String> url) {
    if (tls == null) {
      return () -> true;
    }
    RevocationArchiver archiver = new RevocationArchiver(environment, tls, url);
    environment.getEventLoop().scheduleRepeating(Timeouts.REPORT_MILLIS, archiver::writeIfChanged);
    return () -> archiver.stored.equals(archiver.getCurrentCopy());
  }

  /** Returns whether a cluster with TLS has written {@code store}. */
  public static boolean hasLists(ObjectStore store) throws IOException {
    return !store.listObjects(LISTS).isEmpty();
  }

  /** Reads every archived list, and throws {@link InvalidArchiveException} for a damaged one. */
  public static void verifyLists(ObjectStore store) throws IOException {
    for (ObjectKey key : store.listObjects(LISTS)) {
      ArchiveObjects.findMessage(store, key, Revocations.parser());
    }
  }

  /** Returns the text of each archived list of {@code authorities}. */
  public static List<String> readLists(ObjectStore store, List<X509Certificate> authorities)
      throws IOException {
    List<String> texts = new ArrayList<>();
    for (ObjectKey key : store.listObjects(LISTS)) {
      if (authorities.stream()
          .map(RevocationArchiver::getKeyPrefix)
          .anyMatch(key.path()::startsWith)) {
        ArchiveObjects.findMessage(store, key, Revocations.parser())
            .ifPresent(list -> texts.add(list.getText()));
      }
    }
    return texts;
  }

  private Copy getCurrentCopy() {
    return new Copy(
        url.get(), getKeyPrefix(tls.getAuthorityCertificate()), tls.getRevocations().getText());
  }

  private void writeIfChanged() {
    Copy copy = getCurrentCopy();
    if (copy.url().isEmpty() || copy.equals(stored) || !writingUrls.add(copy.url())) {
      return;
    }
    ObjectKey key =
        new ObjectKey(copy.keyPrefix() + formatHash(copy.text().getBytes(StandardCharsets.UTF_8)));
    environment
        .getObjectStores()
        .submitTask(
            copy.url(),
            store -> {
              if (!ArchiveObjects.createMessage(
                  store, key, Revocations.newBuilder().setText(copy.text()).build())) {
                throw new InvalidArchiveException(store, key, "is damaged. Delete it");
              }
              return copy;
            },
            written -> {
              writingUrls.remove(copy.url());
              stored = written;
            },
            failure -> {
              LOGGER.warn("The revocation list is not archived: {}", failure.toString());
              environment
                  .getEventLoop()
                  .schedule(Timeouts.RESTART_MILLIS, () -> writingUrls.remove(copy.url()));
            });
  }

  private static String getKeyPrefix(X509Certificate authority) {
    return LISTS.resolveChild(formatHash(authority.getPublicKey().getEncoded()) + "-").path();
  }

  private static String formatHash(byte[] content) {
    return HexFormat.of().formatHex(Checksums.computeSha256(ByteSlice.wrap(content)));
  }
}
