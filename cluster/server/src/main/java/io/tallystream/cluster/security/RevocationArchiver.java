package io.tallystream.cluster.security;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.protocol.archive.ArchiveObjects;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Revocations;
import io.tallystream.runtime.Checksums;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.security.RevocationList;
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
import java.util.Locale;
import java.util.Optional;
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

  /** From feature level 5, has an empty object for each issuer of a coordinator's credential. */
  private static final ObjectKey AUTHORITIES = new ObjectKey("authorities");

  private record Copy(String url, String authorityPath, List<String> keyPrefixes, String text) {}

  private final NodeEnvironment environment;
  private final TlsContext tls;
  private final Supplier<String> url;
  private Copy stored = new Copy("", "", List.of(), "");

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

  /**
   * Returns the text of each archived list of {@code authorities}, of which the first is the
   * issuer. Throws {@link ConfigurationException} if a later authority has retired or replaced
   * them.
   */
  public static List<String> readLists(ObjectStore store, List<X509Certificate> authorities)
      throws IOException {
    List<String> texts = new ArrayList<>();
    for (ObjectKey key : store.listObjects(LISTS)) {
      Optional<String> text =
          ArchiveObjects.findMessage(store, key, Revocations.parser()).map(Revocations::getText);
      if (authorities.stream()
          .map(RevocationArchiver::getKeyPrefix)
          .anyMatch(key.path()::startsWith)) {
        text.ifPresent(texts::add);
      } else if (text.isPresent()
          && authorities.stream()
              .anyMatch(authority -> RevocationList.hasRetirementEntry(text.get(), authority))) {
        throw new ConfigurationException(
            "the archived list %s shows that a rotation has retired an authority of --credentials; use a copy of the credentials from after that rotation"
                .formatted(key.path()));
      }
    }
    if (!texts.isEmpty()) {
      checkNotReplaced(store, authorities.get(0));
    }
    return texts;
  }

  /** A restore without credentials, or a rotation below feature level 5, retires no authority. */
  private static void checkNotReplaced(ObjectStore store, X509Certificate issuer)
      throws IOException {
    String prefix = getTimePrefix(issuer);
    for (ObjectKey key : store.listObjects(AUTHORITIES)) {
      if (key.path().compareTo(prefix) > 0 && !key.path().startsWith(prefix)) {
        throw new ConfigurationException(
            ("the archived object %s shows that a later authority has replaced that of --credentials; use a later copy of the credentials, or omit --credentials."
                    + " To trust the replaced authority again, without the revocations since its replacement, delete that object")
                .formatted(key.path()));
      }
    }
  }

  /**
   * During a rotation, the previous authority's prefix gets the list too. A restore with only that
   * authority then fails on the signature, instead of omitting the list.
   */
  private Copy getCurrentCopy() {
    X509Certificate issuer = tls.getAuthorityCertificate();
    List<String> keyPrefixes =
        tls.getCredential().listAuthorities().stream()
            .filter(
                authority ->
                    authority.equals(issuer)
                        || authority
                            .getNotBefore()
                            .toInstant()
                            .isBefore(issuer.getNotBefore().toInstant()))
            .map(RevocationArchiver::getKeyPrefix)
            .toList();
    String authorityPath =
        environment.getFeatureLevel().getActiveLevel() >= FeatureLevel.LEVEL_5
            ? getTimePrefix(issuer) + formatKeyHash(issuer)
            : "";
    return new Copy(url.get(), authorityPath, keyPrefixes, tls.getRevocations().getText());
  }

  private void writeIfChanged() {
    Copy copy = getCurrentCopy();
    if (copy.url().isEmpty() || copy.equals(stored) || !writingUrls.add(copy.url())) {
      return;
    }
    String hash = formatHash(copy.text().getBytes(StandardCharsets.UTF_8));
    environment
        .getObjectStores()
        .submitTask(
            copy.url(),
            store -> {
              if (!copy.authorityPath().isEmpty()) {
                store.createObject(new ObjectKey(copy.authorityPath()), new byte[0]);
              }
              for (String keyPrefix : copy.keyPrefixes()) {
                ObjectKey key = new ObjectKey(keyPrefix + hash);
                if (!ArchiveObjects.createMessage(
                    store, key, Revocations.newBuilder().setText(copy.text()).build())) {
                  throw new InvalidArchiveException(store, key, "is damaged. Delete it");
                }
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
    return LISTS.resolveChild(formatKeyHash(authority) + "-").path();
  }

  /** The prefixes sort by the start of the authority's validity. */
  private static String getTimePrefix(X509Certificate authority) {
    long startSeconds = authority.getNotBefore().toInstant().getEpochSecond();
    return AUTHORITIES.resolveChild(String.format(Locale.ROOT, "%012d-", startSeconds)).path();
  }

  private static String formatKeyHash(X509Certificate authority) {
    return formatHash(authority.getPublicKey().getEncoded());
  }

  private static String formatHash(byte[] content) {
    return HexFormat.of().formatHex(Checksums.computeSha256(ByteSlice.wrap(content)));
  }
}
