package io.tallystream.benchmarks.check;

import static io.tallystream.benchmarks.TestWorkloads.STREAM_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallystream.benchmarks.TestWorkloads;
import io.tallystream.benchmarks.check.BatchManifest.Partition;
import io.tallystream.benchmarks.check.BatchManifest.Run;
import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.BackgroundTasks;
import io.tallystream.benchmarks.traffic.RecordRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The only site sends 500 records at 0 s and 1 s as warm-up, then 1,000 at each of 2 s to 9 s. */
class ManifestAuditTest {
  private final Violations violations = new Violations();
  private final ManifestAudit audit =
      new ManifestAudit(
          TestWorkloads.createModel(
              """
              {"sites": 1, "faults": [{"at_s": 6, "action": "kill", "target": "worker", "settle_s": 2}]}
              """),
          1,
          violations);

  @Test
  void measuresLatencyFromScheduledSendByRecord() {
    addBatch(1, 3100, new Run(0, STREAM_ID, 0, 2100));
    addBatch(2, 5000, new Run(0, STREAM_ID, 3000, 1000), new Run(0, STREAM_ID + 9, 0, 77));
    assertThat(violations.listDescriptions()).isEmpty();
    assertThat(audit.getVisibleRecords()).isEqualTo(3100);
    assertThat(audit.getSteadyLatencies().getTotalCount()).isEqualTo(1100);
    assertThat(audit.getSteadyLatencies().getCountAtValue(1100)).isEqualTo(1000);
    assertThat(audit.getSteadyLatencies().getCountAtValue(100)).isEqualTo(100);
    assertThat(audit.getMeasuredLatencies().getCountAtValue(1000)).isEqualTo(1000);
  }

  @Test
  void detectsRecordInTwoManifests() {
    addBatch(1, 1000, new Run(0, STREAM_ID, 0, 100));
    addBatch(2, 2000, new Run(0, STREAM_ID, 97, 100));
    assertThat(audit.getRepeatedRecords()).isEqualTo(3);
    assertThat(violations.listDescriptions()).singleElement().asString().contains("overlaps");
  }

  @Test
  void detectsAcknowledgedRecordInNoManifest() {
    addBatch(1, 1000, new Run(0, STREAM_ID, 0, 40), new Run(0, STREAM_ID, 41, 80));
    List<RecordRange> acknowledged = List.of(new RecordRange(0, 0, 100));
    assertThat(audit.countMissingRecords(acknowledged)).isEqualTo(1);
    assertThat(audit.listBillableRanges(acknowledged)).containsExactly(new RecordRange(0, 0, 121));
  }

  @Test
  void detectsInventedRecordsAndInconsistentManifest() {
    audit.addManifest(
        new BatchManifest(1, 5, 0, 0, 0, List.of(new Run(0, STREAM_ID, 8999, 2)), List.of()), 0);
    assertThat(violations.listDescriptions())
        .satisfiesExactly(
            text -> assertThat(text).contains("record_count=5"),
            text -> assertThat(text).contains("partitions"),
            text -> assertThat(text).contains("no site sent"));
  }

  @Test
  void detectsVisibleBatchGoingBack() throws IOException {
    AtomicInteger pollCount = new AtomicInteger();
    try (FakeLedger ledger =
            new FakeLedger(
                path ->
                    "{\"visible_batch\": %d, \"rejected_writes\": {}}"
                        .formatted(pollCount.getAndIncrement() % 2 == 0 ? 8 : 7));
        BackgroundTasks tasks = new BackgroundTasks()) {
      LedgerObserver observer =
          new LedgerObserver(
              ledger.createClient(),
              new LedgerClient.Status(7, 1, Map.of()),
              audit,
              violations,
              new RunClock(0));
      tasks.startTask("observer", () -> observer.pollStatus(false));
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () -> violations.listDescriptions().contains("visible_batch went back from 8 to 7"));
    }
  }

  private void addBatch(long batch, long visibleMillis, Run... runs) {
    long recordCount = Stream.of(runs).mapToLong(Run::count).sum();
    audit.addManifest(
        new BatchManifest(batch, recordCount, 0, 0, 0, List.of(runs), List.of(new Partition(0))),
        visibleMillis);
  }
}
