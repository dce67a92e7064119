package io.tallystream.kafka.delivery;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes events, and the cursor after them, in one transaction. The cursor is in a compacted topic,
 * because Kafka deletes the offsets of an idle consumer group. After a failure, close this object.
 */
final class EventTopic implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final EventDelivery.Destination destination;
  private final TopicPartition cursorPartition;
  private final KafkaProducer<String, String> producer;

  EventTopic(EventDelivery.Destination destination) {
    this.destination = destination;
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
      // Another delivery's open transaction can keep the last stable offset before this cursor.
      return readCursor(
          admin
              .listOffsets(
                  Map.of(cursorPartition, OffsetSpec.latest()),
                  new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED))
              .partitionResult(cursorPartition)
              .get()
              .offset());
    }
  }

  /** {@code events} start with the fields of {@link EventOutput#ID_SCHEMA}. */
  void commitEvents(Columns events, String cursor) throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    RowWriter writer = TextFormat.JSON_LINES.openWriter(line, events.getSchema());
    int partitionCount = producer.partitionsFor(destination.topic()).size();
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
              id,
              line.toString(StandardCharsets.UTF_8).stripTrailing()));
    }
    sendMessage(
        new ProducerRecord<>(cursorPartition.topic(), 0, destination.transactionalId(), cursor));
    producer.commitTransaction();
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

  private Optional<String> readCursor(long endOffset) {
    Map<String, Object> properties = new HashMap<>(destination.properties());
    properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(cursorPartition));
      Optional<String> cursor = Optional.empty();
      long startNanos = System.nanoTime();
      while (consumer.position(cursorPartition) < endOffset) {
        if (System.nanoTime() - startNanos > READ_TIMEOUT.toNanos()) {
          throw new TimeoutException(
              "%s is not readable up to offset=%d".formatted(cursorPartition, endOffset));
        }
        for (ConsumerRecord<String, String> message : consumer.poll(POLL_TIMEOUT)) {
          if (destination.transactionalId().equals(message.key())) {
            cursor = Optional.ofNullable(message.value());
          }
        }
      }
      return cursor;
    }
  }
}
