package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.KafkaFixture.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The watermark waits for a group's unread messages. */
class KafkaWatermarkIT extends KafkaTestBase {
  @Test
  void holdsTheWatermarkUntilAnUnreadMessageIsDelivered(@TempDir Path directory) throws Exception {
    try (KafkaFixture fresh = new KafkaFixture(directory);
        KafkaProducer<String, String> producer =
            fresh.broker.createProducer(
                Map.of("transactional.id", "held", "transaction.timeout.ms", 600_000))) {
      fresh.cluster.createCluster();
      fresh.broker.createTopic("held", 1, Map.of());
      fresh.sendRecords("held", "1", 1);
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("held", formatRecord("1", ""))).get();
      fresh.startSource("held");
      fresh.assertRecordCount("1", 1);
      for (int sequence = 0; sequence < 6; sequence++) {
        String ids = "\"site_id\":7,\"stream_id\":1,\"sequence\":%s,".formatted(sequence);
        waitUpToTimeout()
            .until(
                () ->
                    fresh
                            .cluster
                            .postRecords(
                                "worker-0", "application/x-ndjson", formatRecord("2", ids) + "\n")
                            .statusCode()
                        == 200);
        fresh.assertRecordCount("2", sequence + 1L);
      }
      assertThat(hasWatermark(fresh.cluster)).isFalse();

      producer.commitTransaction();
      waitUpToTimeout()
          .until(
              () -> {
                fresh.sendRecords("held", "3", 1);
                return hasWatermark(fresh.cluster);
              });
    }
  }

  @Test
  void holdsNoWatermarkForAGroupOfAnotherCluster(@TempDir Path directory) throws Exception {
    kafka.createAdoptedTopic("foreign", 1, Map.of());
    kafka.sendRecords("foreign", "901", 1);
    kafka.runUntilCaughtUp("foreign", "--group", "foreign").requireSuccess();
    try (ClusterFixture other = new ClusterFixture(directory.resolve("cluster"))) {
      other.createCluster();
      Tally.Result refused =
          Tally.runTally(
              "kafka",
              "-d",
              other.directory,
              "--topic=foreign",
              "--group=foreign",
              "--until-caught-up",
              "--bootstrap-server=" + kafka.broker.address);
      assertThat(refused.errors()).contains("choose another --group");

      AtomicLong sequence = new AtomicLong();
      waitUpToTimeout()
          .until(
              () -> {
                other.postCsvRows(
                    "worker-0",
                    "7,1,%s,2,1767225600000,1,1\n".formatted(sequence.getAndIncrement()));
                return hasWatermark(other);
              });
    }
  }

  @Test
  void makesNoMessageLateWhileASourceWithoutABacklogIsDown(@TempDir Path directory)
      throws Exception {
    try (KafkaFixture fresh = new KafkaFixture(directory)) {
      fresh.cluster.createCluster(
          "--job-jar=" + new ExampleProject(directory).buildJar(false),
          "--job=com.example.WordCountJob",
          "--job-option=watermark_idle_timeout=PT1S",
          "--job-option=watermark_max_lag=PT1S");
      String message = "{\"sent_at\":\"2026-01-05T10:00:00Z\",\"text\":\"early\"}";
      fresh.broker.createTopic("words", 1, Map.of());
      fresh.sendMessages("words", message);
      Process source = fresh.startSource("words");
      fresh.waitForMetric(source, "acknowledged_messages_total", 1);
      waitUpToTimeout().until(() -> fresh.readMetric(source, "lag_offsets") == 0);
      fresh.stopSources();
      fresh.sendMessages("words", message);

      // A leader forgets the report of an unregistered source after 15 s.
      long laterMillis = Instant.parse("2026-01-05T12:00:00Z").toEpochMilli();
      AtomicLong sequence = new AtomicLong();
      Callable<Boolean> advanceWatermark =
          () -> {
            fresh.cluster.postRecords(
                "worker-0",
                "text/csv",
                "site_id,stream_id,sequence,sent_at,text\n7,1,%s,%s,later\n"
                    .formatted(sequence.getAndIncrement(), laterMillis));
            return readTimeStatus(fresh.cluster).path("watermark_millis").asLong() >= laterMillis;
          };
      waitUpToTimeout().during(Duration.ofSeconds(25)).until(() -> !advanceWatermark.call());

      // With a further topic, the source has another hold, which replaces the first.
      fresh.createAdoptedTopic("further", 1, Map.of());
      Tally.Result catchUp = fresh.runUntilCaughtUp("words", "--topic=further");
      catchUp.requireSuccess();

      // The killed source cannot be told from a paused one, so its hold remains.
      Matcher advice = Pattern.compile("tally time release ([0-9a-f-]+)").matcher(catchUp.errors());
      assertThat(advice.find()).isTrue();
      Tally.runTally("time", "release", "-d", fresh.cluster.directory, advice.group(1))
          .requireSuccess();
      waitUpToTimeout().until(advanceWatermark);
      assertThat(fresh.readRejectReasons("")).isEmpty();
      assertThat(
              Tally.runTally("ledger", "export", "-d", fresh.cluster.directory, "--format=csv")
                  .requireSuccess())
          .containsPattern("(?m)^early,.*,2$");
    }
  }

  private static boolean hasWatermark(ClusterFixture cluster) throws IOException {
    return readTimeStatus(cluster).hasNonNull("watermark_millis");
  }

  private static JsonNode readTimeStatus(ClusterFixture cluster) throws IOException {
    String status =
        Tally.runTally("time", "status", "-d", cluster.directory, "--json").requireSuccess();
    return Json.parseJson(status);
  }
}
