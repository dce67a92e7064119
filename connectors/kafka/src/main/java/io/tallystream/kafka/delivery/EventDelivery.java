package io.tallystream.kafka.delivery;

import com.google.protobuf.ByteString;
import io.tallystream.kafka.KafkaSourceException;
import io.tallystream.protocol.events.EventConsumers;
import io.tallystream.protocol.events.EventCursor;
import io.tallystream.protocol.events.EventFeed;
import io.tallystream.protocol.proto.EventPosition;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one event output to one topic. The cursor in Kafka decides what is sent next. The cursor
 * in the metadata log follows it, and keeps the ledger from deleting undelivered events.
 */
public final class EventDelivery {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventDelivery.class);

  /** Stands for the oldest retained event. */
  private static final String INITIAL_CURSOR = "start";

  private static final Duration LOG_INTERVAL = Duration.ofMinutes(1);
  private static final long MIN_BACKOFF_MILLIS = 1_000;
  private static final long MAX_BACKOFF_MILLIS = 16_000;

  /** Batches without events advance the stored cursor in steps of this size. */
  private static final long MAX_UNSTORED_BATCH_COUNT = 100;

  private static final List<Class<?>> PERMANENT_FAILURES =
      List.of(
          AuthenticationException.class,
          AuthorizationException.class,
          ConfigException.class,
          InvalidConfigurationException.class,
          InvalidRecordException.class,
          RecordTooLargeException.class);

  /** The {@code properties} of the Kafka clients include {@code bootstrap.servers}. */
  public record Destination(
      String outputName, String topic, String transactionalId, Map<String, String> properties) {
    String getCursorTopic() {
      return topic + "-cursors";
    }
  }

  private interface TopicTask {
    void runTask(EventTopic topic) throws IOException, ExecutionException, InterruptedException;
  }

  private final Destination destination;
  private final EventFeed feed;
  private final SourceStore registry;
  private final String name;
  private final String registryKey;
  private final PageSizer pageSizer = new PageSizer();

  /**
   * Once Kafka's clients have accepted the properties, only the resolution of a name can fail them.
   */
  private boolean hasValidProperties;

  private boolean hasLevel5;
  private long backoffMillis = MIN_BACKOFF_MILLIS;

  public EventDelivery(String name, Destination destination, EventFeed feed, SourceStore registry) {
    this.name = name;
    this.destination = destination;
    this.feed = feed;
    this.registry = registry;
    registryKey = EventConsumers.KEY_PREFIX + name;
  }

  /** Returns only if {@code untilCaughtUp}, once it has delivered all visible events. */
  public void deliverEvents(boolean untilCaughtUp) throws IOException, InterruptedException {
    retryTask(topic -> copyPages(topic, recoverCursor(topic), untilCaughtUp));
  }

  /** Makes the next delivery start with the events after {@code batch}. */
  public void resetCursor(long batch) throws IOException, InterruptedException {
    String cursor = feed.readBatchEnd(batch).formatText();
    retryTask(
        topic -> {
          topic.recoverCursor();
          topic.resetCursor(cursor);
        });
    while (!registry.compareAndSet(
        registryKey, registry.readValue(registryKey), EventConsumers.encodeBatch(batch))) {}
  }

  private Optional<EventCursor> recoverCursor(EventTopic topic)
      throws IOException, ExecutionException, InterruptedException {
    // Read first, so that another process cannot have advanced it past the cursor from Kafka.
    ByteString logged = registry.readValue(registryKey);
    Optional<String> stored = topic.recoverCursor();
    Optional<EventCursor> cursor =
        stored.filter(text -> !text.equals(INITIAL_CURSOR)).map(EventCursor::parseText);
    if (stored.isEmpty() && topic.findForeignId().isPresent()) {
      throw new IOException(
          "another cluster has delivered output=%s to topic=%s with transactional_id=%s, and the keys of the events would collide. Choose another topic; if that cluster is retired and the consumers accept repeated keys, use --reset-after-batch"
              .formatted(
                  destination.outputName(), destination.topic(), topic.findForeignId().get()));
    }
    checkNoLostEvent(topic);
    checkNoLaterEvent(topic, cursor);
    if (logged.isEmpty()) {
      topic.commitCursor(stored.orElse(INITIAL_CURSOR));
      registry.compareAndSet(
          registryKey, logged, EventConsumers.encodeBatch(getCompletedBatch(cursor)));
    } else if (stored.isEmpty() || getCompletedBatch(cursor) < EventConsumers.decodeBatch(logged)) {
      throw new IOException(
          "topic=%s lacks the latest cursor of delivery %s, which had reached at least batch=%d. For another Kafka cluster, choose another --name; otherwise find the last event_batch in topic=%s, and use --reset-after-batch"
              .formatted(
                  destination.getCursorTopic(),
                  name,
                  EventConsumers.decodeBatch(logged),
                  destination.topic()));
    }
    return cursor;
  }

  private void checkNoLostEvent(EventTopic topic)
      throws IOException, ExecutionException, InterruptedException {
    Optional<String> lostEvent = topic.findLostEvent();
    if (lostEvent.isPresent()) {
      throw new IOException(
          "topic=%s has lost events that delivery %s had committed, up to %s. Find the last event_batch that is complete in every partition, and use --reset-after-batch"
              .formatted(destination.topic(), name, lostEvent.get()));
    }
  }

  /** The logged cursor lags, so only the events show that Kafka has lost the latest cursors. */
  private void checkNoLaterEvent(EventTopic topic, Optional<EventCursor> cursor)
      throws IOException, ExecutionException, InterruptedException {
    EventPosition position = cursor.map(EventCursor::position).orElse(EventCursor.getBatchEnd(0));
    Optional<EventPosition> last = topic.findLastEventAfterCursor();
    if (last.isPresent() && EventCursor.POSITION_ORDER.compare(last.get(), position) > 0) {
      throw new IOException(
          "topic=%s lacks the latest cursor of delivery %s: it has completed batch=%d, but topic=%s has later events, up to event_batch=%d. Find the last complete event_batch there, and use --reset-after-batch"
              .formatted(
                  destination.getCursorTopic(),
                  name,
                  getCompletedBatch(cursor),
                  destination.topic(),
                  last.get().getBatch()));
    }
  }

  private void copyPages(EventTopic topic, Optional<EventCursor> start, boolean untilCaughtUp)
      throws IOException, ExecutionException, InterruptedException {
    long storedBatch = getCompletedBatch(start);
    LOGGER.info(
        "Delivering the events after batch {} to topic {}", storedBatch, destination.topic());
    long logNanos = System.nanoTime();
    for (EventFeed.Page page = feed.readPage(start, pageSizer.getEventLimit());
        ;
        page = feed.readPage(Optional.of(page.cursor()), pageSizer.getEventLimit())) {
      boolean isFinished = untilCaughtUp && page.isLast();
      if (isFinished
          || page.rows().getRowCount() > 0
          || page.getCompletedBatch() - storedBatch >= MAX_UNSTORED_BATCH_COUNT) {
        commitPage(topic, page);
        storedBatch = page.getCompletedBatch();
      }
      if (isFinished || System.nanoTime() - logNanos > LOG_INTERVAL.toNanos()) {
        logCursor(storedBatch);
        refreshLevel();
        logNanos = System.nanoTime();
      }
      if (isFinished) {
        return;
      } else if (page.isLast()) {
        feed.waitForBatch(page.lastBatch() + 1);
      }
    }
  }

  private void commitPage(EventTopic topic, EventFeed.Page page)
      throws IOException, ExecutionException, InterruptedException {
    long startNanos = System.nanoTime();
    try {
      topic.commitEvents(page.rows(), page.cursor().formatText());
    } catch (KafkaException | ExecutionException failure) {
      pageSizer.recordFailure(page.rows().getRowCount());
      throw failure;
    }
    pageSizer.recordCommit(
        page.rows().getRowCount(), Duration.ofNanos(System.nanoTime() - startNanos));
  }

  private void refreshLevel() {
    hasLevel5 = hasLevel5 || registry.hasLevel5();
  }

  /** The update fails only if another process has just logged its own cursor. */
  private void logCursor(long batch) throws IOException {
    ByteString logged = registry.readValue(registryKey);
    if (logged.isEmpty()) {
      throw new IOException("delivery %s was removed".formatted(name));
    }
    if (EventConsumers.decodeBatch(logged) < batch) {
      registry.compareAndSet(registryKey, logged, EventConsumers.encodeBatch(batch));
    }
  }

  /**
   * Each attempt has a new producer, because a failed commit may still have taken effect. That
   * producer fences any other process of the delivery, so the backoff is random and doubles until a
   * commit: with a fixed delay, two processes can abort all of each other's transactions.
   */
  private void retryTask(TopicTask task) throws IOException, InterruptedException {
    while (true) {
      refreshLevel();
      try (EventTopic topic =
          new EventTopic(destination, () -> hasLevel5, () -> backoffMillis = MIN_BACKOFF_MILLIS)) {
        hasValidProperties = true;
        task.runTask(topic);
        return;
      } catch (KafkaException | ExecutionException failure) {
        String description = KafkaSourceException.describeCauses(failure);
        if (isPermanent(failure)) {
          throw new IOException(description, failure);
        }
        LOGGER.warn("Retrying the delivery to topic {}: {}", destination.topic(), description);
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis, 2 * backoffMillis));
      backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }
  }

  private boolean isPermanent(@Nullable Throwable failure) {
    if (hasValidProperties
        && failure instanceof ConfigException
        && String.valueOf(failure.getMessage())
            .contains(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)) {
      return false;
    }
    return failure != null
        && (PERMANENT_FAILURES.stream().anyMatch(type -> type.isInstance(failure))
            || isPermanent(failure.getCause()));
  }

  private static long getCompletedBatch(Optional<EventCursor> cursor) {
    return cursor.map(EventCursor::position).map(EventCursor::getCompletedBatch).orElse(0L);
  }
}
