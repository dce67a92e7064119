package io.tallystream.kafka.delivery;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.events.EventCursor;
import io.tallystream.protocol.proto.EventPosition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes events, and the cursor after them, in one transaction. The cursor is in a compacted topic,
 * because Kafka deletes the offsets of an idle consumer group. After a failure, close this object.
 */
final class EventTopic implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Pattern KEY_PATTERN =
      Pattern.compile("([0-9]{1,18})/([0-9]{1,9})/(.+)/([0-9]{1,9})");

  private final EventDelivery.Destination destination;
  private final Runnable onCommit;
  private final TopicPartition cursorPartition;
  private final KafkaProducer<String, String> producer;

  /**
   * That of the latest cursor. Every later transaction has a greater one, whatever the clock says.
   */
  private long timestampMillis;

  EventTopic(EventDelivery.Destination destination, Runnable onCommit) {
    this.destination = destination;
    this.onCommit = onCommit;
    cursorPartition = new TopicPartition(destination.getCursorTopic(), 0);
    Map<String, Object> properties = new HashMap<>(destination.properties());
    properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, destination.transactionalId());
    producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  /** Fences earlier producers, ends their transaction, and returns the last committed cursor. */
  Optional<String> recoverCursor() throws IOException, ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(new HashMap<>(destination.properties()))) {
      Set<String> topics = admin.listTopics().names().get();
      if (!topics.contains(destination.topic())) {
        throw new IOException(
            "topic=%s does not exist, or this client may not describe it"
                .formatted(destination.topic()));
      }
      if (!topics.contains(cursorPartition.topic())) {
        NewTopic topic =
            new NewTopic(cursorPartition.topic(), Optional.of(1), Optional.empty())
                .configs(
                    Map.of(
                        TopicConfig.CLEANUP_POLICY_CONFIG,
                        TopicConfig.CLEANUP_POLICY_COMPACT,
                        TopicConfig.SEGMENT_BYTES_CONFIG,
                        Integer.toString(16 << 20)));
        admin.createTopics(List.of(topic)).all().get();
      }
      producer.initTransactions();
      return readCursor(readEndOffset(admin, cursorPartition));
    }
  }

  /**
   * Returns the last position among the committed events that were written after the cursor of
   * {@link #recoverCursor}. Older events are ignored, because a reset may precede them on purpose.
   */
  Optional<EventPosition> findLastEventAfterCursor()
      throws ExecutionException, InterruptedException {
    NavigableSet<EventPosition> positions = new TreeSet<>(EventCursor.POSITION_ORDER);
    try (Admin admin = Admin.create(new HashMap<>(destination.properties()));
        KafkaConsumer<String, String> consumer = createConsumer()) {
      for (PartitionInfo info : producer.partitionsFor(destination.topic())) {
        TopicPartition partition = new TopicPartition(info.topic(), info.partition());
        OffsetAndTimestamp start =
            consumer.offsetsForTimes(Map.of(partition, timestampMillis + 1)).get(partition);
        if (start != null) {
          consumer.assign(List.of(partition));
          consumer.seek(partition, start.offset());
          visitMessages(
              consumer,
              partition,
              readEndOffset(admin, partition),
              message -> {
                if (message.timestamp() > timestampMillis) {
                  parsePosition(message.key()).ifPresent(positions::add);
                  if (positions.size() > 1) {
                    positions.pollFirst();
                  }
                }
              });
        }
      }
      long cursorMillis = timestampMillis;
      if (!positions.isEmpty()) {
        readCursor(readEndOffset(admin, cursorPartition));
      }
      if (timestampMillis != cursorMillis) {
        throw new ProducerFencedException("another process has committed a later cursor");
      }
    }
    return Optional.ofNullable(positions.pollLast());
  }

  /** {@code events} start with the fields of {@link EventOutput#ID_SCHEMA}. */
  void commitEvents(Columns events, String cursor) throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    RowWriter writer = TextFormat.JSON_LINES.openWriter(line, events.getSchema());
    int partitionCount = producer.partitionsFor(destination.topic()).size();
    timestampMillis = Math.max(timestampMillis + 1, System.currentTimeMillis());
    producer.beginTransaction();
    for (int row = 0; row < events.getRowCount(); row++) {
      line.reset();
      writer.writeRow(events, row);
      writer.flush();
      long partition = events.getLong(1, row);
      String id =
          events.getLong(0, row)
              + "/"
              + partition
              + "/"
              + destination.outputName()
              + "/"
              + events.getLong(2, row);
      sendMessage(
          new ProducerRecord<>(
              destination.topic(),
              (int) (partition % partitionCount),
              timestampMillis,
              id,
              line.toString(StandardCharsets.UTF_8).stripTrailing()));
    }
    sendMessage(
        new ProducerRecord<>(
            cursorPartition.topic(), 0, timestampMillis, destination.transactionalId(), cursor));
    producer.commitTransaction();
    onCommit.run();
  }

  void commitCursor(String cursor) throws IOException {
    commitEvents(new Columns(EventOutput.ID_SCHEMA, 0), cursor);
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // commitTransaction throws if any send failed.
  private void sendMessage(ProducerRecord<String, String> message) {
    producer.send(message);
  }

  /**
   * Another delivery's open transaction can keep the last stable offset before this one's messages.
   */
  private static long readEndOffset(Admin admin, TopicPartition partition)
      throws ExecutionException, InterruptedException {
    return admin
        .listOffsets(
            Map.of(partition, OffsetSpec.latest()),
            new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private Optional<String> readCursor(long endOffset) {
    AtomicReference<@Nullable String> cursor = new AtomicReference<>();
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      consumer.assign(List.of(cursorPartition));
      visitMessages(
          consumer,
          cursorPartition,
          endOffset,
          message -> {
            if (destination.transactionalId().equals(message.key())) {
              cursor.set(message.value());
              timestampMillis = message.timestamp();
            }
          });
    }
    return Optional.ofNullable(cursor.get());
  }

  private Optional<EventPosition> parsePosition(@Nullable String key) {
    Matcher parts = KEY_PATTERN.matcher(Objects.requireNonNullElse(key, ""));
    return parts.matches() && parts.group(3).equals(destination.outputName())
        ? Optional.of(
            EventCursor.createPosition(
                Long.parseLong(parts.group(1)),
                Integer.parseInt(parts.group(2)),
                Integer.parseInt(parts.group(4))))
        : Optional.empty();
  }

  private KafkaConsumer<String, String> createConsumer() {
    Map<String, Object> properties = new HashMap<>(destination.properties());
    properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
  }

  private static void visitMessages(
      KafkaConsumer<String, String> consumer,
      TopicPartition partition,
      long endOffset,
      Consumer<ConsumerRecord<String, String>> visitor) {
    long progressNanos = System.nanoTime();
    for (long offset = consumer.position(partition);
        offset < endOffset;
        offset = consumer.position(partition)) {
      consumer.poll(POLL_TIMEOUT).forEach(visitor);
      if (consumer.position(partition) > offset) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > READ_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "%s is not readable up to offset=%d".formatted(partition, endOffset));
      }
    }
  }
}
