package io.tallystream.protocol.sources.kafka;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.KafkaEpoch;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The leader epochs of the source registry, whose bounds both sources and plans enforce. */
public final class KafkaEpochs {
  /** Is followed by {@code SITE_ID/PARTITION/EPOCH}. The value is a {@link KafkaEpoch}. */
  public static final String KEY_PREFIX = "kafka/epochs/";

  private static final Pattern KEY_PATTERN =
      Pattern.compile("(" + KEY_PREFIX + "\\d+/\\d+/)(-?\\d{1,10})");

  /** One leader epoch of a partition of the topic with {@code siteId}. */
  public record EpochId(long siteId, int partition, int epoch) {
    public String getKeyPrefix() {
      return KEY_PREFIX + siteId + "/" + partition + "/";
    }

    public String getKey() {
      return getKeyPrefix() + epoch;
    }
  }

  /** The offsets that may get an id from an epoch. The end is exclusive. */
  public record Bounds(long startOffset, long endOffset) {
    public boolean containsOffset(long offset) {
      return offset >= startOffset && offset < endOffset;
    }
  }

  private final Map<String, NavigableMap<Long, KafkaEpoch>> epochsByKeyPrefix = new HashMap<>();

  /**
   * Adds or replaces a registry entry.
   *
   * @throws MalformedDataException unless {@code key} and {@code value} describe an epoch
   */
  public void putEntry(String key, ByteString value) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    if (!matcher.matches() || value.isEmpty()) {
      throw new MalformedDataException(
          "key=%s must end with SITE_ID/PARTITION/EPOCH and have a value".formatted(key));
    }
    epochsByKeyPrefix
        .computeIfAbsent(matcher.group(1), prefix -> new TreeMap<>())
        .put(Long.parseLong(matcher.group(2)), parseEntry(value));
  }

  public boolean containsEpoch(EpochId id) {
    return getPartitionEpochs(id).containsKey((long) id.epoch());
  }

  /** An epoch ends at the lowest start offset of a higher one, unless it is confirmed. */
  public Bounds computeBounds(EpochId id) {
    NavigableMap<Long, KafkaEpoch> epochs = getPartitionEpochs(id);
    KafkaEpoch entry = epochs.getOrDefault((long) id.epoch(), KafkaEpoch.getDefaultInstance());
    if (entry.getConfirmed()) {
      return new Bounds(0, Long.MAX_VALUE);
    }
    return new Bounds(
        entry.getStartOffset(),
        epochs.tailMap((long) id.epoch(), false).values().stream()
            .mapToLong(KafkaEpoch::getStartOffset)
            .reduce(Long.MAX_VALUE, Math::min));
  }

  private NavigableMap<Long, KafkaEpoch> getPartitionEpochs(EpochId id) {
    return epochsByKeyPrefix.getOrDefault(id.getKeyPrefix(), Collections.emptyNavigableMap());
  }

  public static KafkaEpoch parseEntry(ByteString value) {
    return ByteStrings.parseMessage(KafkaEpoch.parser(), ByteStrings.toSlice(value));
  }
}
