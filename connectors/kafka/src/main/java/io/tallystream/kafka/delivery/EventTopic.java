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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes events, and the cursor after them, in one transaction. The cursor is in a compacted topic,
 * because Kafka deletes the offsets of an idle consumer group. After a failure, close this object.
 */
final class EventTopic implements AutoCloseable {
  static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Bounds the messages of other writers that a start reads. */
  private static final Duration END_OFFSETS_INTERVAL = Duration.ofMinutes(1);

  private static final long INITIAL_SCAN_OFFSET_COUNT = 1024;

  private static final Logger LOGGER = LoggerFactory.getLogger(EventTopic.class);
  private static final Pattern KEY_PATTERN =
      Pattern.compile("([0-9]{1,18})/([0-9]{1,9})/(.+)/([0-9]{1,9})");

  private final EventDelivery.Destination destination;
  private final BooleanSupplier hasLevel5;
  private final Runnable onCommit;
  private final TopicPartition cursorPartition;
  private final KafkaProducer<String, String> producer;

  private final Admin admin;
  private final MarkReader markReader;

  /** The message of the cursor that {@link #recoverCursor} has returned. */
  private @Nullable ConsumerRecord<String, String> cursorMessage;

  /** The transactional id of another cluster that delivers an equally named output to the topic. */
  private @Nullable String foreignId;

  private PartitionMarks marks = new PartitionMarks();

  /** False after a reset, and without a cursor or with one of feature level 4. */
  private boolean hasMarks;

  private long endOffsetsDueNanos = System.nanoTime();

  /** The greatest timestamp of a cursor that this object has recovered or written without marks. */
  private long cursorTimestampMillis;

  /** A cursor gets the header with the marks only if {@code hasLevel5}. */
  EventTopic(EventDelivery.Destination destination, BooleanSupplier hasLevel5, Runnable onCommit) {
    this.hasLevel5 = hasLevel5;
    this.destination = destination;
    this.onCommit = onCommit;
    markReader = new MarkReader(destination.topic(), this::createConsumer);
    cursorPartition = new TopicPartition(destination.getCursorTopic(), 0);
    Map<String, Object> properties = new HashMap<>(destination.properties());
    properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, destination.transactionalId());
    producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    try {
      admin = Admin.create(new HashMap<>(destination.properties()));
    } catch (KafkaException failure) {
      producer.close(Duration.ZERO);
      throw failure;
    }
  }

  /** Fences earlier producers, ends their transaction, and returns the last committed cursor. */
  Optional<String> recoverCursor() throws IOException, ExecutionException, InterruptedException {
    Set<String> topics = admin.listTopics().names().get();
    if (!topics.contains(destination.topic())) {
      throw new IOException(
          "topic=%s does not exist, or this client may not describe it"
              .formatted(destination.topic()));
    }
    int replicaCount = countReplicas(destination.topic());
    if (!topics.contains(cursorPartition.topic())) {
      createCursorTopic(replicaCount);
    } else if (countReplicas(cursorPartition.topic()) < replicaCount) {
      LOGGER.warn(
          "topic={} has fewer than the {} replicas of topic={}, so one stopped broker can stop the delivery; add replicas with kafka-reassign-partitions.sh",
          cursorPartition.topic(),
          replicaCount,
          destination.topic());
    }
    producer.initTransactions();
    cursorMessage = readCursorMessage();
    cursorTimestampMillis = cursorMessage == null ? 0 : cursorMessage.timestamp();
    marks = findStoredMarks().orElseGet(PartitionMarks::new);
    hasMarks = findStoredMarks().isPresent();
    return Optional.ofNullable(cursorMessage).map(ConsumerRecord::value);
  }

  Optional<String> findForeignId() {
    return Optional.ofNullable(foreignId);
  }

  /** Describes an event before the cursor of {@link #recoverCursor} that Kafka has lost, if any. */
  Optional<String> findLostEvent() throws ExecutionException, InterruptedException {
    return marks
        .findTruncatedPartition(readEndOffsets())
        .or(() -> markReader.findReplacedPartition(marks.getEventMarks()))
        .map(
            partition -> {
              PartitionMarks.Mark mark = marks.getMark(partition);
              return "%spartition=%s offset=%s"
                  .formatted(
                      mark.lastOffset() < 0 ? "" : "key=" + mark.lastKey() + " at ",
                      partition,
                      mark.getMinEndOffset() - 1);
            });
  }

  /**
   * Returns the last position among the committed events that were written after the cursor of
   * {@link #recoverCursor}. Older events are ignored, because a reset may precede them on purpose.
   */
  Optional<EventPosition> findLastEventAfterCursor()
      throws ExecutionException, InterruptedException {
    // At feature level 4, only a greater timestamp marks a transaction as later than the cursor.
    long minTimestampMillis =
        cursorMessage != null && findStoredMarks().isEmpty() ? cursorMessage.timestamp() + 1 : 0;
    NavigableSet<EventPosition> positions = new TreeSet<>(EventCursor.POSITION_ORDER);
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      for (Map.Entry<Integer, Long> end : readEndOffsets().entrySet()) {
        TopicPartition partition = new TopicPartition(destination.topic(), end.getKey());
        OffsetAndTimestamp start =
            consumer.offsetsForTimes(Map.of(partition, minTimestampMillis)).get(partition);
        if (start != null) {
          consumer.assign(List.of(partition));
          consumer.seek(
              partition, Math.max(start.offset(), marks.getMark(end.getKey()).endOffset()));
          visitMessages(
              consumer,
              partition,
              end.getValue(),
              message -> {
                if (message.timestamp() >= minTimestampMillis) {
                  parsePosition(message.key()).ifPresent(positions::add);
                  if (positions.size() > 1) {
                    positions.pollFirst();
                  }
                }
              });
        }
      }
    }
    if (!positions.isEmpty() && getOffset(readCursorMessage()) != getOffset(cursorMessage)) {
      throw new ProducerFencedException("another process has committed a later cursor");
    }
    return Optional.ofNullable(positions.pollLast());
  }

  /** {@code events} start with the fields of {@link EventOutput#ID_SCHEMA}. */
  void commitEvents(Columns events, String cursor)
      throws IOException, ExecutionException, InterruptedException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    RowWriter writer = TextFormat.JSON_LINES.openWriter(line, events.getSchema());
    int partitionCount = producer.partitionsFor(destination.topic()).size();
    if (!hasMarks) {
      markLastEvents();
      hasMarks = true;
    }
    Map<Integer, PartitionMarks.Mark> earlierMarks = marks.getEventMarks();
    if (System.nanoTime() - endOffsetsDueNanos >= 0) {
      requireNoLoss(marks.updateEndOffsets(readEndOffsets()));
      requireNoLoss(markReader.findReplacedPartition(earlierMarks).isEmpty());
      endOffsetsDueNanos = System.nanoTime() + END_OFFSETS_INTERVAL.toNanos();
    }
    boolean storesMarks = hasLevel5.getAsBoolean();
    // Null stands for the producer's clock.
    Long timestampMillis = storesMarks ? null : advanceTimestamp();
    List<String> keys = new ArrayList<>();
    List<Future<RecordMetadata>> results = new ArrayList<>();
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
      keys.add(id);
      results.add(
          producer.send(
              new ProducerRecord<>(
                  destination.topic(),
                  (int) (partition % partitionCount),
                  timestampMillis,
                  id,
                  line.toString(StandardCharsets.UTF_8).stripTrailing())));
    }
    producer.flush();
    for (int index = 0; index < results.size(); index++) {
      RecordMetadata result = results.get(index).get();
      // The answer to a repeated request may lack the offset.
      if (result.hasOffset()) {
        requireNoLoss(marks.addEvent(result.partition(), result.offset(), keys.get(index)));
      }
    }
    // The new cursor no longer names these events. Other writers may have refilled their offsets.
    earlierMarks
        .entrySet()
        .removeIf(
            mark -> mark.getValue().lastOffset() == marks.getMark(mark.getKey()).lastOffset());
    requireNoLoss(markReader.findReplacedPartition(earlierMarks).isEmpty());
    ProducerRecord<String, String> message =
        new ProducerRecord<>(
            cursorPartition.topic(), 0, timestampMillis, destination.transactionalId(), cursor);
    if (storesMarks) {
      message
          .headers()
          .add(PartitionMarks.HEADER_NAME, marks.formatText().getBytes(StandardCharsets.UTF_8));
    }
    sendMessage(message);
    producer.commitTransaction();
    onCommit.run();
  }

  void commitCursor(String cursor) throws IOException, ExecutionException, InterruptedException {
    commitEvents(new Columns(EventOutput.ID_SCHEMA, 0), cursor);
  }

  /** Commits {@code cursor}, and accepts whatever the event topic holds or lacks before it. */
  void resetCursor(String cursor) throws IOException, ExecutionException, InterruptedException {
    marks = new PartitionMarks();
    hasMarks = false;
    commitCursor(cursor);
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
    markReader.close();
  }

  /** Without stored marks, a transaction's timestamp must exceed that of the previous cursor. */
  private Long advanceTimestamp() {
    cursorTimestampMillis = Math.max(cursorTimestampMillis + 1, System.currentTimeMillis());
    return cursorTimestampMillis;
  }

  /** The next attempt reads the topic, and names the event. */
  private void requireNoLoss(boolean isIntact) {
    if (!isIntact) {
      throw new KafkaException("topic=%s lacks a delivered event".formatted(destination.topic()));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // commitTransaction throws if any send failed.
  private void sendMessage(ProducerRecord<String, String> message) {
    producer.send(message);
  }

  private TopicDescription describeTopic(String topic)
      throws ExecutionException, InterruptedException {
    return Objects.requireNonNull(
        admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic));
  }

  private int countReplicas(String topic) throws ExecutionException, InterruptedException {
    return describeTopic(topic).partitions().get(0).replicas().size();
  }

  /** The cursor topic is as durable and available as the event topic. */
  private void createCursorTopic(int replicaCount) throws ExecutionException, InterruptedException {
    Map<String, String> settings = new HashMap<>();
    settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);
    settings.put(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(16 << 20));
    ConfigResource eventTopic = new ConfigResource(ConfigResource.Type.TOPIC, destination.topic());
    try {
      Optional.ofNullable(admin.describeConfigs(List.of(eventTopic)).all().get().get(eventTopic))
          .map(config -> config.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG))
          .map(ConfigEntry::value)
          .ifPresent(count -> settings.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, count));
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof AuthorizationException)) {
        throw failure;
      }
      LOGGER.warn(
          "topic={} gets the broker's min.insync.replicas: {}",
          cursorPartition.topic(),
          failure.getMessage());
    }
    admin
        .createTopics(
            List.of(
                new NewTopic(cursorPartition.topic(), 1, (short) replicaCount).configs(settings)))
        .all()
        .get();
  }

  /** Returns the event topic's end offsets by partition. */
  private Map<Integer, Long> readEndOffsets() throws ExecutionException, InterruptedException {
    return readEndOffsets(
        describeTopic(destination.topic()).partitions().stream()
            .map(info -> new TopicPartition(destination.topic(), info.partition()))
            .toList());
  }

  /**
   * Another delivery's open transaction can keep the last stable offset before this one's messages.
   */
  private Map<Integer, Long> readEndOffsets(List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    return admin
        .listOffsets(
            partitions.stream()
                .collect(
                    Collectors.toMap(partition -> partition, partition -> OffsetSpec.latest())),
            new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED))
        .all()
        .get()
        .entrySet()
        .stream()
        .collect(Collectors.toMap(end -> end.getKey().partition(), end -> end.getValue().offset()));
  }

  /** Marks the last event of each partition, because other writers can refill a lost offset. */
  private void markLastEvents() throws ExecutionException, InterruptedException {
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      for (Map.Entry<Integer, Long> end : readEndOffsets().entrySet()) {
        TopicPartition partition = new TopicPartition(destination.topic(), end.getKey());
        consumer.assign(List.of(partition));
        long logStartOffset = consumer.position(partition);
        long endOffset = end.getValue();
        for (long offsetCount = INITIAL_SCAN_OFFSET_COUNT;
            endOffset > logStartOffset && marks.getMark(end.getKey()).lastOffset() < 0;
            offsetCount *= 2) {
          long startOffset = Math.max(logStartOffset, endOffset - offsetCount);
          consumer.seek(partition, startOffset);
          visitMessages(
              consumer,
              partition,
              endOffset,
              message -> {
                if (parsePosition(message.key()).isPresent()) {
                  marks.addEvent(message.partition(), message.offset(), message.key());
                }
              });
          endOffset = startOffset;
        }
      }
    }
  }

  private Optional<PartitionMarks> findStoredMarks() {
    return Optional.ofNullable(cursorMessage)
        .map(message -> message.headers().lastHeader(PartitionMarks.HEADER_NAME))
        .map(Header::value)
        .map(text -> PartitionMarks.parseText(new String(text, StandardCharsets.UTF_8)));
  }

  private static long getOffset(@Nullable ConsumerRecord<String, String> message) {
    return message == null ? -1 : message.offset();
  }

  private @Nullable ConsumerRecord<String, String> readCursorMessage()
      throws ExecutionException, InterruptedException {
    AtomicReference<@Nullable ConsumerRecord<String, String>> latest = new AtomicReference<>();
    String idSuffix = "/" + destination.outputName() + "/" + destination.topic();
    try (KafkaConsumer<String, String> consumer = createConsumer()) {
      consumer.assign(List.of(cursorPartition));
      visitMessages(
          consumer,
          cursorPartition,
          Objects.requireNonNull(readEndOffsets(List.of(cursorPartition)).get(0)),
          message -> {
            if (destination.transactionalId().equals(message.key())) {
              latest.set(message.value() == null ? null : message);
            } else if (message.key() != null && message.key().endsWith(idSuffix)) {
              foreignId = message.key();
            }
          });
    }
    return latest.get();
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
    return createConsumer(Map.of());
  }

  private KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    Map<String, Object> properties = new HashMap<>(destination.properties());
    properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    properties.putAll(overrides);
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
