package io.tallystream.kafka;

import io.tallystream.client.ClientOptions;
import io.tallystream.client.Frame;
import io.tallystream.client.TallyClient;
import io.tallystream.formats.ContentHash;
import io.tallystream.protocol.CorrectionIds;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Records in the cluster which topic ids a group has read under each name, since Kafka deletes the
 * offsets with a topic. A marker is an id without a record; its layout must never change.
 */
final class TopicMarkers implements AutoCloseable {
  static final long STREAM_ID = CorrectionIds.toStreamId(4);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(5);

  private final String group;
  private final OffsetAuditor auditor;
  private final KafkaSource.IdCounter counter;
  private final ClientOptions clientOptions;
  private final Set<Uuid> storedTopicIds = new HashSet<>();
  private final Map<Uuid, CompletableFuture<?>> sendsByTopicId = new HashMap<>();
  private @Nullable TallyClient client;
  private long lastSendNanos;

  TopicMarkers(
      String group,
      OffsetAuditor auditor,
      KafkaSource.IdCounter counter,
      ClientOptions clientOptions) {
    this.group = group;
    this.auditor = auditor;
    this.counter = counter;
    this.clientOptions = clientOptions;
  }

  /**
   * Reports each topic that has markers, but none for its id, and then stores that one. Returns
   * false if the source should call again before it exits.
   */
  boolean checkTopics(Map<String, Uuid> topicIds) {
    for (Map.Entry<String, Uuid> topic : topicIds.entrySet()) {
      if (!storedTopicIds.contains(topic.getValue())
          && !checkTopic(topic.getKey(), topic.getValue())) {
        return false;
      }
    }
    if (storedTopicIds.containsAll(topicIds.values())) {
      close();
      return true;
    }
    return System.nanoTime() - lastSendNanos > STORE_TIMEOUT.toNanos();
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  /** Returns false if no leader answers. */
  private boolean checkTopic(String topic, Uuid topicId) {
    long siteId =
        ContentHash.deriveFromName(
                String.join("\0", auditor.getOwner().kafkaClusterId(), topic, group))
            .siteId();
    long sequence = PartitionCursor.deriveSiteId(topicId);
    // In this order, the same marker from another source does not count as an earlier topic's.
    OptionalLong totalCount = counter.countAcceptedIds(siteId, STREAM_ID, 0, Long.MAX_VALUE);
    OptionalLong ownCount = counter.countAcceptedIds(siteId, STREAM_ID, sequence, 1);
    if (totalCount.isEmpty() || ownCount.isEmpty()) {
      return false;
    }
    if (ownCount.getAsLong() > 0) {
      storedTopicIds.add(topicId);
    } else if (!sendsByTopicId.containsKey(topicId)) {
      if (totalCount.getAsLong() > 0) {
        auditor.reportRecreatedTopic(topic);
      }
      sendsByTopicId.put(
          topicId, sendMarker(Frame.createEmptyRange(siteId, STREAM_ID, sequence, 1)));
    }
    return true;
  }

  private CompletableFuture<?> sendMarker(Frame marker) {
    if (client == null) {
      client = TallyClient.connect(clientOptions);
    }
    lastSendNanos = System.nanoTime();
    try {
      return client.sendFrames(List.of(marker));
    } catch (InterruptedException interruption) {
      throw new InterruptException(interruption);
    }
  }
}
