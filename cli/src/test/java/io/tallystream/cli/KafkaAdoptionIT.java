package io.tallystream.cli;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A source reads exactly the offsets that {@code tally kafka adopt} has admitted. */
class KafkaAdoptionIT extends KafkaTestBase {
  @Test
  void decodesNoMessageThatRelease01HasRead() throws Exception {
    kafka.broker.createTopic("upgraded", 1, Map.of());
    kafka.sendMessages(
        "upgraded",
        formatIdentified("1", 7, 1, 0) + "\nEND",
        "\0\0\0\0\7" + formatIdentified("1", 7, 1, 1),
        formatIdentified("1", 7, 1, 2));
    setOffset(
        "upgraded",
        new OffsetAndMetadata(2, "tallystream-1 " + kafka.broker.readTopicId("upgraded") + " 0 2"));
    kafka.adoptTopic("upgraded", "--group=upgraded", "--from-committed").requireSuccess();

    readTopic("upgraded").requireSuccess();
    kafka.runUntilCaughtUp("upgraded", "--group", "new", "--missing-ids", "stop").requireSuccess();
    kafka.assertRecordCount("1", 1);
    assertThat(kafka.readRejectReasons("topic=upgraded")).isEmpty();
    assertThat(
            kafka.adoptTopic("upgraded", "--group=upgraded", "--from-committed").requireSuccess())
        .contains("already adopted");
  }

  /** An operator had set the group to 100, which a commit of version 2 does not record. */
  @Test
  void billsNoCopyAfterAnOffsetOfVersion2HasExpired() throws Exception {
    kafka.broker.createTopic("copies", 1, Map.of());
    kafka.sendRecords("copies", "4", 112);
    String metadata =
        "tallystream-2 %s kafka %s 110 -1 0"
            .formatted(
                kafka.cluster.openCluster().getConfig().spec().clusterId(),
                kafka.broker.readTopicId("copies"));
    setOffset("copies", new OffsetAndMetadata(110, metadata));
    kafka.adoptTopic("copies", "--group=copies", "--from-committed").requireSuccess();
    kafka.broker.admin.deleteConsumerGroups(List.of("copies")).all().get();

    readTopic("copies").requireSuccess();
    kafka.assertRecordCount("4", 2);
  }

  @Test
  void reportsOnlyAdmittedOffsetsAsExpired() throws Exception {
    kafka.broker.createTopic("expired", 1, Map.of());
    kafka.sendRecords("expired", "2", 10);
    kafka.adoptTopic("expired", "--offsets=0=5").requireSuccess();
    kafka
        .broker
        .admin
        .deleteRecords(Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(7)))
        .all()
        .get();

    assertThat(readTopic("expired").errors()).contains("Kafka deleted offsets 5 to 6");
    kafka.assertRecordCount("2", 3);
  }

  @Test
  void reportsATruncationBelowTheAdmittedOffsets() throws Exception {
    kafka.broker.createTopic("truncated", 1, Map.of());
    kafka.sendRecords("truncated", "3", 3);
    long syncedBytes = Files.size(getSegment("truncated"));
    kafka.sendRecords("truncated", "3", 4);
    kafka.adoptTopic("truncated", "--offsets=0=6").requireSuccess();
    readTopic("truncated").requireSuccess();
    kafka.broker.killBroker();
    try (FileChannel file = FileChannel.open(getSegment("truncated"), WRITE)) {
      file.truncate(syncedBytes);
    }
    kafka.broker.startBroker();
    kafka.sendRecords("truncated", "3", 2);

    Tally.Result result = readTopic("truncated");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.errors())
        .contains("new messages at offsets 3 to 5", "is stopped at offset=6");
    kafka.assertRecordCount("3", 1);

    kafka
        .adoptTopic(
            "truncated",
            "--offsets=0=3",
            "--replaces=" + kafka.broker.readTopicId("truncated"),
            "--end-offsets=0=7")
        .requireSuccess();
    readTopic("truncated");
    kafka.assertRecordCount("3", 3);
  }

  @Test
  void returnsToOffsetsThatAreAdmittedAfterTheGroupHasPassedThem() throws Exception {
    kafka.broker.createTopic("lowered", 1, Map.of());
    kafka.sendRecords("lowered", "6", 10);
    kafka.adoptTopic("lowered", "--offsets=0=6").requireSuccess();
    readTopic("lowered").requireSuccess();
    kafka.assertRecordCount("6", 4);

    String replacesOption = "--replaces=" + kafka.broker.readTopicId("lowered");
    kafka
        .adoptTopic("lowered", "--offsets=0=2", replacesOption, "--end-offsets=0=10")
        .requireSuccess();
    readTopic("lowered").requireSuccess();
    kafka.assertRecordCount("6", 8);
  }

  @Test
  void readsAPartitionThatIsAddedWhileTheSourceRuns() throws Exception {
    kafka.createAdoptedTopic("extended", 1, Map.of());
    kafka.sendRecords("extended", "5", 1);
    kafka.startSource("extended", "--group", "extended", "--consumers=1");
    kafka.assertRecordCount("5", 1);

    kafka
        .broker
        .admin
        .createPartitions(Map.of("extended", NewPartitions.increaseTo(2)))
        .all()
        .get();
    try (KafkaProducer<String, String> producer = kafka.broker.createProducer(Map.of())) {
      producer
          .send(new ProducerRecord<>("extended", 1, "", KafkaFixture.formatRecord("5", "")))
          .get();
    }
    kafka.assertRecordCount("5", 2);
  }

  @Test
  void refusesIncompleteOrImpossibleOffsets() throws Exception {
    kafka.broker.createTopic("invalid", 2, Map.of());
    assertRefusal(kafka.adoptTopic("invalid"), ExitCode.USAGE, "pass --from-beginning");
    assertRefusal(
        kafka.adoptTopic("invalid", "--offsets=0=0,0=1"), ExitCode.USAGE, "repeats partition=0");
    assertRefusal(
        kafka.adoptTopic("invalid", "--offsets=0=0"), ExitCode.FAILURE, "partitions 0 to 1");
    assertRefusal(
        kafka.adoptTopic("invalid", "--offsets=0=0,1=1"), ExitCode.FAILURE, "past end_offset=0");
    assertRefusal(
        Tally.runTally("kafka", "-d", kafka.cluster.directory), ExitCode.USAGE, "Missing required");
  }

  private static void assertRefusal(Tally.Result result, int exitCode, String message) {
    assertThat(result.errors()).contains(message);
    assertThat(result.exitCode()).isEqualTo(exitCode);
  }
}
