package io.tallystream.kafka;

import io.tallystream.api.data.Schema;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.TallyClient;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards Kafka topics to a cluster, so that each record is counted exactly once. Any number of
 * sources may share a consumer group. It outlasts outages of Kafka and of the cluster.
 */
public final class KafkaSource implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The state of a source.
   *
   * @param lagOffsets the offsets that the whole group has not committed, or -1 if unknown
   * @param expiredOffsets the offsets that Kafka deleted before the group committed them
   */
  public record Status(
      long acknowledgedMessages,
      long undecodableMessages,
      long expiredOffsets,
      long deletedTopics,
      long lagOffsets) {}

  private final KafkaOptions options;
  private final TopicInspector inspector;
  private final SourceMetrics metrics = new SourceMetrics();
  private final List<Thread> threads = new ArrayList<>();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private Map<String, Uuid> knownTopicIds;

  private KafkaSource(KafkaOptions options, TopicInspector inspector) {
    this.options = options;
    this.inspector = inspector;
    try {
      knownTopicIds = inspector.readTopicIds();
    } catch (RetriableException unreachable) {
      throw new KafkaException("no broker answers at " + options.bootstrapServers(), unreachable);
    }
    for (String topic : options.topics()) {
      if (!knownTopicIds.containsKey(topic)) {
        throw new KafkaException("topic=%s does not exist".formatted(topic));
      }
    }
  }

  /** Checks that the topics exist, and starts the consumers. {@code clientOptions} has a schema. */
  public static KafkaSource startSource(KafkaOptions options, ClientOptions clientOptions)
      throws KafkaSourceException {
    TopicInspector inspector = null;
    KafkaSource source;
    try {
      inspector = new TopicInspector(options);
      source = new KafkaSource(options, inspector);
    } catch (KafkaException failure) {
      if (inspector != null) {
        inspector.close();
      }
      throw new KafkaSourceException(failure);
    }
    LOG.info("Reading {}", options);
    for (int index = 0; index < options.consumerCount(); index++) {
      Thread thread = new Thread(() -> source.runConsumer(clientOptions), "consumer-" + index);
      thread.setDaemon(true);
      source.threads.add(thread);
      thread.start();
    }
    return source;
  }

  public Metrics getMetrics() {
    return metrics.registry;
  }

  /** Asks Kafka for the lag. Call it regularly, from one thread: it also detects deleted topics. */
  public Status refreshStatus() throws KafkaSourceException {
    try {
      reportDeletedTopics();
      metrics.lagOffsets.set(inspector.readLag());
    } catch (RetriableException unavailable) {
      metrics.lagOffsets.set(-1);
    } catch (KafkaException failure) {
      firstFailure.compareAndSet(null, failure);
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new KafkaSourceException(failure);
    }
    return getStatus();
  }

  /** Returns the counters, and the lag as of the last {@link #refreshStatus}. */
  public Status getStatus() {
    return new Status(
        metrics.acknowledgedMessages.value().get(),
        metrics.undecodableMessages.value().get(),
        metrics.expiredOffsets.value().get(),
        metrics.deletedTopics.value().get(),
        metrics.lagOffsets.value().get());
  }

  /** Lets the consumers commit and leave the group, and waits up to ten seconds for them. */
  public void stopConsumers() {
    stopSignal.countDown();
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (Thread thread : threads) {
        TimeUnit.NANOSECONDS.timedJoin(thread, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    stopConsumers();
    inspector.close();
  }

  private void reportDeletedTopics() {
    Map<String, Uuid> topicIds = inspector.readTopicIds();
    knownTopicIds.forEach(
        (topic, topicId) -> {
          if (!topicId.equals(topicIds.get(topic))) {
            LOG.error(
                "ALARM topic={} with id={} was deleted, with any unread messages", topic, topicId);
            metrics.deletedTopics.increment();
          }
        });
    knownTopicIds = topicIds;
  }

  private boolean isStopped() {
    return stopSignal.getCount() == 0;
  }

  private void runConsumer(ClientOptions clientOptions) {
    // A session bounds its unacknowledged frames without blocking.
    try (TallyClient client =
        TallyClient.connect(clientOptions.withMaxPendingBytes(Integer.MAX_VALUE))) {
      Schema schema = Objects.requireNonNull(clientOptions.schema(), "clientOptions.schema");
      do {
        try {
          client.flush(FLUSH_TIMEOUT); // Holds the bound across sessions.
          runSession(client, schema);
        } catch (RetriableException | TimeoutException unavailable) {
          LOG.warn("Retrying from the committed offsets: {}", unavailable.getMessage());
        }
      } while (!stopSignal.await(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS));
    } catch (Throwable failure) {
      firstFailure.compareAndSet(null, failure);
      stopSignal.countDown();
    }
  }

  private void runSession(TallyClient client, Schema schema)
      throws IOException, InterruptedException {
    Map<String, Uuid> topicIds = inspector.readTopicIds();
    if (!topicIds.isEmpty()) {
      metrics.sessions.increment();
      FrameEncoder encoder = new FrameEncoder(schema, metrics.undecodableMessages);
      try (ConsumerSession session =
          new ConsumerSession(options, inspector, topicIds, client, encoder, metrics)) {
        session.forwardMessages(this::isStopped);
      }
    }
  }
}
