package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.KafkaPosition;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The source registry's copy of a group's confirmed positions, which outlasts the offsets in Kafka.
 * It may lag behind them. Thread-safe.
 */
final class PositionLog {
  /** Is followed by {@code TOPIC_ID/GROUP_HASH/PARTITION}. The value is a {@link KafkaPosition}. */
  private static final String KEY_PREFIX = "kafka/positions/";

  private static final int MAX_UPDATE_CHANGE_COUNT = 500;

  /**
   * A position before which the cluster has confirmed every record.
   *
   * @param valueChecksum that of the last message, which unlike its fingerprint holds in a mirror
   */
  record Entry(int partition, StoredPosition position, OptionalInt valueChecksum) {
    /** A consumer that resumes at a commit has not yet seen the last message's value. */
    Entry inheritChecksum(@Nullable Entry previous) {
      return valueChecksum.isEmpty()
              && previous != null
              && Objects.equals(previous.position().lastMessage(), position.lastMessage())
          ? new Entry(partition, position, previous.valueChecksum())
          : this;
    }
  }

  private final SourceStore store;
  private final UUID groupHash;
  private final Map<String, Entry> pendingByKey = new ConcurrentHashMap<>();
  private volatile Map<String, ByteString> valuesByKey = Map.of();

  PositionLog(SourceStore store, String group) {
    this.store = store;
    groupHash = UUID.nameUUIDFromBytes(group.getBytes(UTF_8));
  }

  /** Returns the entries of all groups that have read a topic. */
  static List<Entry> listEntries(SourceStore store, String topicId) {
    return store.listValues(KEY_PREFIX + topicId + "/").values().stream()
        .map(PositionLog::parseEntry)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Reads the group's entries, which other sources may have changed. */
  synchronized void loadPositions(Collection<String> topicIds) {
    Map<String, ByteString> values = new HashMap<>();
    topicIds.forEach(topicId -> values.putAll(store.listValues(getKeyPrefix(topicId))));
    valuesByKey = values;
  }

  @Nullable StoredPosition findPosition(String topicId, int partition) {
    Entry entry = parseEntry(getValue(getKeyPrefix(topicId) + partition));
    return entry == null ? null : entry.position();
  }

  /** Queues {@code entry} for {@link #logPositions}, and never blocks. */
  void recordConfirmed(Entry entry) {
    pendingByKey.compute(
        getKeyPrefix(entry.position().topicId()) + entry.partition(),
        (key, pending) -> entry.inheritChecksum(pending));
  }

  /** Logs the queued entries that differ from the loaded ones. Blocks while no leader answers. */
  synchronized void logPositions() {
    Map<String, Entry> entriesByKey = new HashMap<>(pendingByKey);
    List<SourceUpdate.Change> changes = new ArrayList<>();
    entriesByKey.forEach(
        (key, entry) -> {
          ByteString logged = getValue(key);
          ByteString value = encodeEntry(entry.inheritChecksum(parseEntry(logged)));
          if (value.equals(logged)) {
            pendingByKey.remove(key, entry);
          } else {
            changes.add(SourceCommands.createChange(key, logged, value));
          }
        });
    Map<String, ByteString> values = new HashMap<>(valuesByKey);
    for (int start = 0; start < changes.size(); start += MAX_UPDATE_CHANGE_COUNT) {
      List<SourceUpdate.Change> page =
          changes.subList(start, Math.min(changes.size(), start + MAX_UPDATE_CHANGE_COUNT));
      if (store.compareAndSet(SourceUpdate.newBuilder().addAllChanges(page).build())) {
        for (SourceUpdate.Change change : page) {
          values.put(change.getKey(), change.getValue());
          pendingByKey.remove(change.getKey(), entriesByKey.get(change.getKey()));
        }
      }
    }
    valuesByKey = values;
  }

  boolean hasPendingPositions() {
    return !pendingByKey.isEmpty();
  }

  private String getKeyPrefix(String topicId) {
    return KEY_PREFIX + topicId + "/" + groupHash + "/";
  }

  private ByteString getValue(String key) {
    return valuesByKey.getOrDefault(key, ByteString.EMPTY);
  }

  private static ByteString encodeEntry(Entry entry) {
    KafkaPosition.Builder encoded =
        KafkaPosition.newBuilder()
            .setPartition(entry.partition())
            .setPosition(entry.position().formatText());
    entry.valueChecksum().ifPresent(encoded::setValueChecksum);
    return encoded.build().toByteString();
  }

  private static @Nullable Entry parseEntry(ByteString value) {
    KafkaPosition encoded =
        ByteStrings.parseMessage(KafkaPosition.parser(), ByteStrings.toSlice(value));
    StoredPosition position = StoredPosition.parseText(encoded.getPosition());
    return position == null
        ? null
        : new Entry(
            encoded.getPartition(),
            position,
            encoded.hasValueChecksum()
                ? OptionalInt.of(encoded.getValueChecksum())
                : OptionalInt.empty());
  }
}
