package io.tallystream.kafka.registry;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.KafkaEpoch;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.SourceUpdate.UnusedIds;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.KafkaEpochs;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.Bounds;
import io.tallystream.protocol.sources.kafka.KafkaEpochs.EpochId;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The registry's copy of the epoch boundaries. It gives each offset one leader epoch, and so one
 * id, even if a broker later rebuilds its boundaries from a damaged batch. Plans reject the ids
 * that a source sends under outdated bounds.
 */
public final class LoggedEpochs {
  /**
   * An epoch as a broker describes it.
   *
   * @param batchEndOffset the offset after the first of its batches that the source reads
   */
  public record BrokerEpoch(EpochId id, long startOffset, long batchEndOffset) {}

  private LoggedEpochs() {}

  /** Logs those {@code epochs} that are new in one update, and returns the bounds of each. */
  public static Map<EpochId, Bounds> logEpochs(SourceStore store, Collection<BrokerEpoch> epochs) {
    while (true) {
      Map<EpochId, Bounds> boundsById = new HashMap<>();
      Map<String, SourceUpdate.Change> changesByKey = new TreeMap<>();
      Map<Long, List<StreamEnd>> streamsBySite = new HashMap<>();
      List<UnusedIds> conditions = new ArrayList<>();
      for (BrokerEpoch epoch : epochs) {
        EpochId id = epoch.id();
        KafkaEpochs loggedEpochs = new KafkaEpochs();
        store.listValues(id.getKeyPrefix()).forEach(loggedEpochs::putEntry);
        if (loggedEpochs.containsEpoch(id)) {
          boundsById.put(id, loggedEpochs.computeBounds(id));
        } else {
          List<StreamEnd> lowerStreams =
              listLowerStreams(
                  id, streamsBySite.computeIfAbsent(id.siteId(), store::listStreamEnds));
          KafkaEpoch entry = createEntry(epoch, lowerStreams);
          conditions.addAll(createConditions(id, entry.getStartOffset(), lowerStreams));
          changesByKey.put(
              id.getKey(),
              SourceCommands.createChange(id.getKey(), ByteString.EMPTY, entry.toByteString()));
        }
      }
      if (changesByKey.isEmpty()) {
        return boundsById;
      }
      store.compareAndSet(
          SourceUpdate.newBuilder()
              .addAllChanges(changesByKey.values())
              .addAllUnusedIds(conditions)
              .build());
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
          KafkaEpochs.parseEntry(value).toBuilder().setConfirmed(true).build().toByteString();
      if (confirmed.equals(value) || store.compareAndSet(id.getKey(), value, confirmed)) {
        return true;
      }
    }
  }

  /**
   * A batch that holds the last billed offset of a lower epoch may be that epoch's last batch, with
   * a damaged header. If billed offsets follow the batch too, Kafka has truncated them.
   */
  private static KafkaEpoch createEntry(BrokerEpoch epoch, List<StreamEnd> lowerStreams) {
    long startOffset =
        lowerStreams.stream()
            .mapToLong(end -> end.getLastSequence() + 1)
            .filter(endOffset -> endOffset <= epoch.batchEndOffset())
            .reduce(epoch.startOffset(), Math::max);
    return KafkaEpoch.newBuilder().setStartOffset(startOffset).build();
  }

  /**
   * Returns conditions that fail if a lower epoch has reached {@code startOffset} since {@code
   * lowerStreams} was read. They omit the streams that Kafka has truncated.
   */
  private static List<UnusedIds> createConditions(
      EpochId id, long startOffset, List<StreamEnd> lowerStreams) {
    List<Long> omittedStreamIds = new ArrayList<>();
    lowerStreams.stream()
        .filter(end -> end.getLastSequence() >= startOffset)
        .forEach(end -> omittedStreamIds.add(end.getStreamId()));
    omittedStreamIds.add(OffsetStreams.getStreamId(id.partition(), id.epoch()));
    List<UnusedIds> conditions = new ArrayList<>();
    long firstStreamId = OffsetStreams.getStreamId(id.partition(), 0);
    for (long omittedStreamId : omittedStreamIds) {
      if (firstStreamId < omittedStreamId) {
        conditions.add(
            UnusedIds.newBuilder()
                .setSiteId(id.siteId())
                .setStreamId(firstStreamId)
                .setLastStreamId(omittedStreamId - 1)
                .setFirstSequence(startOffset)
                .build());
      }
      firstStreamId = omittedStreamId + 1;
    }
    return conditions;
  }

  /** Returns those {@code streams} that belong to lower epochs of the same partition. */
  private static List<StreamEnd> listLowerStreams(EpochId id, List<StreamEnd> streams) {
    long firstStreamId = OffsetStreams.getStreamId(id.partition(), 0);
    long streamId = OffsetStreams.getStreamId(id.partition(), id.epoch());
    return streams.stream()
        .filter(end -> end.getStreamId() >= firstStreamId && end.getStreamId() < streamId)
        .toList();
  }
}
