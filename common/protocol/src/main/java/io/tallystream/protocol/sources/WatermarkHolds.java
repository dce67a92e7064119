package io.tallystream.protocol.sources;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallystream.protocol.proto.WatermarkHold;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** Reads and changes the {@link WatermarkHold}s in the source registry. */
public final class WatermarkHolds {
  public static final String KEY_PREFIX = "watermark/";

  private WatermarkHolds() {}

  /** Adds {@code hold}, unless {@code id} already has one. */
  public static void addHold(SourceStore store, UUID id, WatermarkHold hold) {
    updateValue(store, id, value -> value.isEmpty() ? hold.toByteString() : value);
  }

  /** Raises the event time of the hold {@code id}, unless it was removed. */
  public static void raiseHold(SourceStore store, UUID id, long minEventTimeMillis) {
    updateValue(
        store,
        id,
        value -> {
          WatermarkHold hold = parseHold(value);
          return hold.hasMinEventTimeMillis() && hold.getMinEventTimeMillis() < minEventTimeMillis
              ? hold.toBuilder().setMinEventTimeMillis(minEventTimeMillis).build().toByteString()
              : value;
        });
  }

  /** Call it only once all records of the hold {@code id} are acknowledged, or are given up. */
  public static void removeHold(SourceStore store, UUID id) {
    updateValue(store, id, value -> ByteString.EMPTY);
  }

  /** Atomically replaces the hold {@code id}. An absent hold has only default values. */
  public static void updateHold(SourceStore store, UUID id, UnaryOperator<WatermarkHold> function) {
    updateValue(store, id, value -> function.apply(parseHold(value)).toByteString());
  }

  /** Returns the description of each hold. */
  public static Map<UUID, String> listHolds(SourceStore store) {
    Map<UUID, String> descriptionsById = new TreeMap<>();
    parseHolds(store.listValues(KEY_PREFIX))
        .forEach((id, hold) -> descriptionsById.put(UUID.fromString(id), hold.getDescription()));
    return descriptionsById;
  }

  /** Returns the holds among the registry's {@code values}, by id. */
  public static SortedMap<String, WatermarkHold> parseHolds(Map<String, ByteString> values) {
    SortedMap<String, WatermarkHold> holdsById = new TreeMap<>();
    values.forEach(
        (key, value) -> {
          if (key.matches(KEY_PREFIX + "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")) {
            holdsById.put(key.substring(KEY_PREFIX.length()), parseHold(value));
          }
        });
    return holdsById;
  }

  /** A sender wrote {@code value}, so a malformed one must not stop the leader. */
  private static WatermarkHold parseHold(ByteString value) {
    try {
      return WatermarkHold.parseFrom(value);
    } catch (InvalidProtocolBufferException malformed) {
      return WatermarkHold.newBuilder().setDescription("a malformed hold").build();
    }
  }

  private static void updateValue(SourceStore store, UUID id, UnaryOperator<ByteString> function) {
    String key = KEY_PREFIX + id;
    while (true) {
      ByteString value = store.readValue(key);
      ByteString nextValue = function.apply(value);
      if (nextValue.equals(value) || store.compareAndSet(key, value, nextValue)) {
        return;
      }
    }
  }
}
