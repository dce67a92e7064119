package io.tallystream.kafka.registry;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.KafkaEpoch;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The registry's copy of the epoch boundaries. It gives each offset one leader epoch, and so one
 * id, even if a broker later rebuilds its boundaries from a damaged batch.
 */
public final class LoggedEpochs {
  /** One leader epoch of a partition of the topic with {@code siteId}. */
  public record EpochId(long siteId, int partition, int epoch) {
    private String getKeyPrefix() {
      return "kafka/epochs/" + siteId + "/" + partition + "/";
    }

    private String getKey() {
      return getKeyPrefix() + epoch;
    }
  }

  /**
   * An epoch as a broker describes it.
   *
   * @param batchEndOffset the offset after the first of its batches that the source reads
   */
  public record BrokerEpoch(EpochId id, long startOffset, long batchEndOffset) {}

  /** The offsets that may get an id from an epoch. The end is exclusive. */
  public record Bounds(long startOffset, long endOffset) {
    public boolean containsOffset(long offset) {
      return offset >= startOffset && offset < endOffset;
    }
  }

  private LoggedEpochs() {}

  /** Logs those {@code epochs} that are new in one update, and returns the bounds of each. */
  public static Map<EpochId, Bounds> logEpochs(SourceStore store, Collection<BrokerEpoch> epochs) {
    while (true) {
      Map<EpochId, Bounds> boundsById = new HashMap<>();
      Map<String, SourceUpdate.Change> changesByKey = new TreeMap<>();
      Map<Long, List<StreamEnd>> streamsBySite = new HashMap<>();
      for (BrokerEpoch epoch : epochs) {
        EpochId id = epoch.id();
        NavigableMap<Integer, KafkaEpoch> entries = readEntries(store, id.getKeyPrefix());
        if (entries.containsKey(id.epoch())) {
          boundsById.put(id, computeBounds(entries, id.epoch()));
        } else {
          KafkaEpoch entry =
              createEntry(epoch, streamsBySite.computeIfAbsent(id.siteId(), store::listStreamEnds));
          changesByKey.put(
              id.getKey(),
              SourceCommands.createChange(id.getKey(), ByteString.EMPTY, entry.toByteString()));
        }
      }
      if (changesByKey.isEmpty()) {
        return boundsById;
      }
      store.compareAndSet(SourceUpdate.newBuilder().addAllChanges(changesByKey.values()).build());
    }
  }

  /** Lets every message of an epoch get an id from it. Returns false unless it is logged. */
  public static boolean confirmEpoch(SourceStore store, EpochId id) {
    while (true) {
      ByteString value = store.readValue(id.getKey());
      if (value.isEmpty()) {
        return false;
      }
      ByteString confirmed =
          parseEntry(value).toBuilder().setConfirmed(true).build().toByteString();
      if (confirmed.equals(value) || store.compareAndSet(id.getKey(), value, confirmed)) {
        return true;
      }
    }
  }

  /**
   * A batch that holds the last billed offset of a lower epoch may be that epoch's last batch, with
   * a damaged header. If billed offsets follow the batch too, Kafka has truncated them.
   */
  private static KafkaEpoch createEntry(BrokerEpoch epoch, List<StreamEnd> streams) {
    long firstStreamId = OffsetStreams.getStreamId(epoch.id().partition(), 0);
    long streamId = OffsetStreams.getStreamId(epoch.id().partition(), epoch.id().epoch());
    long startOffset =
        streams.stream()
            .filter(end -> end.getStreamId() >= firstStreamId && end.getStreamId() < streamId)
            .mapToLong(end -> end.getLastSequence() + 1)
            .filter(endOffset -> endOffset <= epoch.batchEndOffset())
            .reduce(epoch.startOffset(), Math::max);
    return KafkaEpoch.newBuilder().setStartOffset(startOffset).build();
  }

  private static Bounds computeBounds(NavigableMap<Integer, KafkaEpoch> entries, int epoch) {
    KafkaEpoch entry = Objects.requireNonNull(entries.get(epoch));
    if (entry.getConfirmed()) {
      return new Bounds(0, Long.MAX_VALUE);
    }
    return new Bounds(
        entry.getStartOffset(),
        entries.tailMap(epoch, false).values().stream()
            .mapToLong(KafkaEpoch::getStartOffset)
            .reduce(Long.MAX_VALUE, Math::min));
  }

  private static NavigableMap<Integer, KafkaEpoch> readEntries(SourceStore store, String prefix) {
    NavigableMap<Integer, KafkaEpoch> entries = new TreeMap<>();
    store
        .listValues(prefix)
        .forEach(
            (key, value) ->
                entries.put(Integer.parseInt(key.substring(prefix.length())), parseEntry(value)));
    return entries;
  }

  private static KafkaEpoch parseEntry(ByteString value) {
    return ByteStrings.parseMessage(KafkaEpoch.parser(), ByteStrings.toSlice(value));
  }
}
