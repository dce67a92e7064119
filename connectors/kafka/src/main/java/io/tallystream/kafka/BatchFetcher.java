package io.tallystream.kafka;

import io.tallystream.kafka.EpochVerifier.BatchEpoch;
import io.tallystream.kafka.EpochVerifier.EpochEnd;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Fetches record batches as a partition's leader stores them. It uses the Kafka client's internal
 * classes, because a consumer shows neither batches nor transaction markers.
 */
final class BatchFetcher implements EpochVerifier.LeaderLog, AutoCloseable {
  private static final int TIMEOUT_MILLIS = 15_000;

  /** Kafka 3.7 limits a read from tiered storage to this time. A local read does not wait. */
  private static final int MAX_WAIT_MILLIS = 5_000;

  /** The broker withheld the batches because of a quota, which says nothing about the log. */
  static final class ThrottledException extends IOException {
    private static final long serialVersionUID = 1;

    ThrottledException(int throttleMillis) {
      super("the consumer quota is exceeded, with throttle_millis=" + throttleMillis);
    }
  }

  interface FetchSender {
    FetchResponse sendFetch() throws IOException;
  }

  private final KafkaOptions options;
  private final boolean slowLink;
  private final Map<String, Uuid> topicIds;
  private final Function<String, List<PartitionInfo>> partitionsByTopic;
  private final Metrics metrics = new Metrics();
  private @Nullable NetworkClient client;

  BatchFetcher(
      KafkaOptions options,
      boolean slowLink,
      Map<String, Uuid> topicIds,
      Function<String, List<PartitionInfo>> partitionsByTopic) {
    this.options = options;
    this.slowLink = slowLink;
    this.topicIds = topicIds;
    this.partitionsByTopic = partitionsByTopic;
  }

  /**
   * Returns the first batch that ends at or after {@code offset}, and further ones within {@code
   * maxBytes}. The call or the iteration throws {@code CorruptRecordException} for an invalid
   * header.
   */
  Iterable<? extends RecordBatch> fetchBatches(TopicPartition partition, long offset, int maxBytes)
      throws IOException {
    Node leader = getLeader(partition);
    FetchRequest.PartitionData range =
        new FetchRequest.PartitionData(
            Objects.requireNonNull(topicIds.get(partition.topic())),
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            maxBytes,
            Optional.empty());
    FetchRequest.Builder request =
        FetchRequest.Builder.forConsumer(
            ApiKeys.FETCH.latestVersion(),
            MAX_WAIT_MILLIS,
            /* minBytes= */ 0,
            Map.of(partition, range));
    FetchResponse response =
        retryThrottledFetch(
            () -> (FetchResponse) sendRequest(leader, request), Time.SYSTEM::hiResClockMs);
    FetchResponseData.PartitionData result =
        response.data().responses().stream()
            .flatMap(topic -> topic.partitions().stream())
            .findFirst()
            .orElseThrow(
                () -> new IOException("the response is empty, with error=" + response.error()));
    Errors error = Errors.forCode(result.errorCode());
    if (error == Errors.CORRUPT_MESSAGE) {
      throw error.exception();
    } else if (error != Errors.NONE) {
      throw new IOException("the broker answered " + error);
    }
    return FetchResponse.recordsOrFail(result).batches();
  }

  @Override
  public Optional<BatchEpoch> fetchBatchEpoch(TopicPartition partition, long offset)
      throws IOException {
    try {
      return StreamSupport.stream(fetchBatches(partition, offset, 1).spliterator(), false)
          .findFirst()
          .map(batch -> new BatchEpoch(batch.partitionLeaderEpoch(), batch.nextOffset()));
    } catch (CorruptRecordException invalidHeader) {
      return Optional.empty();
    }
  }

  @Override
  public Map<TopicPartition, EpochEnd> fetchEpochEnds(
      TopicPartition partition, Map<TopicPartition, Integer> epochs) throws IOException {
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    epochs.forEach(
        (key, epoch) -> {
          if (topics.find(key.topic()) == null) {
            topics.add(new OffsetForLeaderTopic().setTopic(key.topic()));
          }
          topics
              .find(key.topic())
              .partitions()
              .add(
                  new OffsetForLeaderPartition()
                      .setPartition(key.partition())
                      .setLeaderEpoch(epoch));
        });
    var response =
        (OffsetsForLeaderEpochResponse)
            sendRequest(
                getLeader(partition), OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
    Map<TopicPartition, EpochEnd> ends = new HashMap<>();
    for (var topic : response.data().topics()) {
      for (var end : topic.partitions()) {
        if (end.errorCode() == Errors.NONE.code()) {
          ends.put(
              new TopicPartition(topic.topic(), end.partition()),
              new EpochEnd(end.leaderEpoch(), end.endOffset()));
        }
      }
    }
    return ends;
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
    metrics.close();
  }

  /** Repeats a fetch for up to {@code TIMEOUT_MILLIS} while a quota leaves its response empty. */
  static FetchResponse retryThrottledFetch(FetchSender sender, LongSupplier clockMillis)
      throws IOException {
    long startMillis = clockMillis.getAsLong();
    FetchResponse response = sender.sendFetch();
    while (response.throttleTimeMs() > 0 && response.data().responses().isEmpty()) {
      if (clockMillis.getAsLong() - startMillis + response.throttleTimeMs() >= TIMEOUT_MILLIS) {
        throw new ThrottledException(response.throttleTimeMs());
      }
      response = sender.sendFetch();
    }
    return response;
  }

  /** A connection is not ready until the throttle time of its last response has elapsed. */
  private AbstractResponse sendRequest(Node leader, AbstractRequest.Builder<?> request)
      throws IOException {
    if (client == null) {
      client = createClient(leader);
    }
    if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, TIMEOUT_MILLIS)) {
      throw new IOException("cannot connect to " + leader);
    }
    return NetworkClientUtils.sendAndReceive(
            client,
            client.newClientRequest(leader.idString(), request, Time.SYSTEM.milliseconds(), true),
            Time.SYSTEM)
        .responseBody();
  }

  Node getLeader(TopicPartition partition) throws IOException {
    return partitionsByTopic.apply(partition.topic()).stream()
        .filter(info -> info.partition() == partition.partition())
        .findFirst()
        .map(PartitionInfo::leader)
        .filter(leader -> !leader.isEmpty())
        .orElseThrow(() -> new IOException("the partition has no leader"));
  }

  private NetworkClient createClient(Node firstLeader) {
    ConsumerConfig config = options.createFetcherConfig(slowLink);
    return ClientUtils.createNetworkClient(
        config,
        config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
        config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
        metrics,
        "fetcher",
        new LogContext(),
        new ApiVersions(),
        Time.SYSTEM,
        /* maxInFlightRequestsPerConnection= */ 1,
        config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG),
        /* metadata= */ null,
        new ManualMetadataUpdater(List.of(firstLeader)),
        new DefaultHostResolver(),
        /* throttleTimeSensor= */ null,
        /* clientTelemetrySender= */ null);
  }
}
