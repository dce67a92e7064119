package io.tallystream.protocol.sources;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.runtime.FeatureLevel;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * A sender's view of the source registry. An empty value stands for an absent key.
 *
 * <p>A method returns only after the batches that set its values are published, so no recovery
 * undoes a value on which a sender has acted.
 */
public interface SourceStore {
  /** Returns the values of those {@code keys} that are present. */
  Map<String, ByteString> readValues(Collection<String> keys);

  default ByteString readValue(String key) {
    return readValues(List.of(key)).getOrDefault(key, ByteString.EMPTY);
  }

  /** Returns the values of the keys that start with {@code prefix}. Only each page is atomic. */
  SortedMap<String, ByteString> listValues(String prefix);

  /** Returns those of {@code fingerprints} that are present. It waits for no publication. */
  List<Long> findFingerprints(List<Long> fingerprints);

  /** Returns the streams of a site in ascending order. It waits for no publication. */
  List<StreamEnd> listStreamEnds(long siteId);

  /** Returns whether a release without the registry has run this cluster. */
  boolean isUpgraded();

  /** Returns the cluster's feature level, or 0 below level 5, where it is not reported. */
  default int readFeatureLevel() {
    return 0;
  }

  /** Returns whether a sender may write the keys, fields and commands that release 0.4 lacks. */
  default boolean hasLevel5() {
    return readFeatureLevel() >= FeatureLevel.LEVEL_5;
  }

  /**
   * Applies {@code update}, or returns false if one of its conditions does not hold. After false,
   * read the values again: a retry can fail because the first attempt succeeded.
   */
  boolean compareAndSet(SourceUpdate update);

  default boolean compareAndSet(String key, ByteString expectedValue, ByteString value) {
    return compareAndSet(
        SourceUpdate.newBuilder()
            .addChanges(SourceCommands.createChange(key, expectedValue, value))
            .build());
  }
}
