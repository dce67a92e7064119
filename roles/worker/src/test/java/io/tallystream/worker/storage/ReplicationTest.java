package io.tallystream.worker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.worker.TestRecords.StoredRow;
import io.tallystream.worker.TestSite;
import io.tallystream.worker.TestWorker;
import io.tallystream.worker.TestWorkers;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicationTest {
  enum PeerFault {
    KILL,
    POWER_LOSS,
    PAUSE,
    DISK_STALL,
    DISK_FULL;

    Consumer<TestWorker> getInjector() {
      return switch (this) {
        case KILL -> worker -> worker.host.killProcess();
        case POWER_LOSS -> worker -> worker.host.cutPower();
        case PAUSE -> worker -> worker.host.setPaused(true);
        case DISK_STALL -> worker -> worker.host.getDisk().stallDisk(60_000);
        case DISK_FULL -> worker -> worker.host.getDisk().setCapacityBytes(1 << 20);
      };
    }
  }

  @Test
  void storesEachBlockOnReceiverAndTwoPeers() {
    TestWorkers cluster = new TestWorkers(1, "abcde", Map.of());
    TestSite site = cluster.connectSite(4);
    site.sendAcknowledgedFrames(5, 10);
    cluster.simulator.runFor(100);
    assertThat(cluster.workers)
        .extracting(TestWorker::readAllRows)
        .containsExactly(
            site.acknowledgedRows,
            site.acknowledgedRows,
            List.of(),
            List.of(),
            site.acknowledgedRows);
  }

  @Test
  void acknowledgesWithOneCopyInSingleCopyCluster() {
    TestWorkers cluster = new TestWorkers(1, "a", Map.of());
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(3, 10);
    assertThat(cluster.getWorker(0).readAllRows()).hasSize(30).isEqualTo(site.acknowledgedRows);
  }

  @ParameterizedTest
  @EnumSource
  void replacesBothPeersWithinHalfSecond(PeerFault fault) {
    TestWorkers cluster = new TestWorkers(1, "abcde", Map.of());
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(3, 10);
    // A third copy still in flight would reveal one peer's fault before the measured frame.
    cluster.simulator.runFor(100);
    cluster.workers.subList(1, 3).forEach(fault.getInjector());
    cluster.simulator.runFor(600);
    assertThat(site.waitForAnswer(site.sendNextFrame(10), 500)).isInstanceOf(Acknowledgement.class);
    cluster.simulator.runFor(100);
    List<StoredRow> lastRows = site.acknowledgedRows.subList(30, 40);
    assertThat(cluster.getWorker(3).readAllRows()).isEqualTo(lastRows);
    assertThat(cluster.getWorker(4).readAllRows()).isEqualTo(lastRows);
  }

  /** The copy in flight may reveal one fault early, and the next frame then reveals the other. */
  @ParameterizedTest
  @EnumSource
  void replacesBothPeersWithinHalfSecondWhileThirdCopyIsInFlight(PeerFault fault) {
    for (int seed = 1; seed <= 20; seed++) {
      TestWorkers cluster = new TestWorkers(seed, "abcde", Map.of());
      TestSite site = cluster.connectSite(0);
      site.sendAcknowledgedFrames(3, 10);
      cluster.workers.subList(1, 3).forEach(fault.getInjector());
      cluster.simulator.runFor(600);
      assertThat(site.waitForAnswer(site.sendNextFrame(10), 500))
          .as("seed=%d", seed)
          .isInstanceOf(Acknowledgement.class);
      List<TestWorker> newPeers = cluster.workers.subList(3, 5);
      assertThat(newPeers)
          .as("seed=%d", seed)
          .anyMatch(peer -> peer.readAllRows().containsAll(site.acknowledgedRows.subList(30, 40)));
      cluster.simulator.runFor(500);
      site.sendAcknowledgedFrames(1, 10);
      cluster.simulator.runFor(100);
      assertThat(newPeers)
          .as("seed=%d", seed)
          .allMatch(peer -> peer.readAllRows().containsAll(site.acknowledgedRows.subList(40, 50)));
    }
  }

  @Test
  void returnsToPreferredPeerOnceItAnswers() {
    TestWorkers cluster = new TestWorkers(1, "abcd", Map.of());
    TestSite site = cluster.connectSite(0);
    cluster.getWorker(1).host.killProcess();
    site.sendAcknowledgedFrames(1, 10);
    cluster.getWorker(1).restartProcess();
    cluster.simulator.runFor(2_000);
    site.sendAcknowledgedFrames(1, 5);
    cluster.simulator.runFor(100);
    assertThat(cluster.getWorker(1).readAllRows())
        .containsAll(site.acknowledgedRows.subList(10, 15));
    assertThat(cluster.getWorker(3).readAllRows()).hasSize(10);
  }

  @Test
  void acknowledgesThroughPeersWhileOwnDiskStalls() {
    TestWorkers cluster = new TestWorkers(1, "abc", Map.of());
    cluster.getWorker(0).host.getDisk().stallDisk(60_000);
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(3, 10);
    assertThat(cluster.getWorker(0).getInventory().getBlocksList()).isEmpty();
    assertThat(cluster.getWorker(1).readAllRows()).isEqualTo(site.acknowledgedRows);
    assertThat(cluster.getWorker(2).readAllRows()).isEqualTo(site.acknowledgedRows);
  }

  @Test
  void defersInputWhileOnlyOwnDomainIsReachable() {
    TestWorkers cluster = new TestWorkers(1, "aaab", Map.of());
    cluster.simulator.getNetwork().blockLink(cluster.getWorker(0).host, cluster.getWorker(3).host);
    TestSite site = cluster.connectSite(0);
    long firstRequestId = site.sendNextFrame(10);
    cluster.simulator.runFor(2_000);
    SiteMessage secondAnswer = site.waitForAnswer(site.sendNextFrame(10), 50);
    assertThat(List.of(secondAnswer, site.waitForAnswer(firstRequestId, 5_000)))
        .allMatch(answer -> answer instanceof RetryLater retry && retry.switchReceiver());

    cluster.simulator.getNetwork().healNetwork();
    cluster.simulator.runFor(3_000);
    site.sendAcknowledgedFrames(1, 10);
    assertThat(cluster.getWorker(3).readAllRows()).containsAll(site.acknowledgedRows);
  }

  @Test
  void haltsWithoutAcknowledgingWhenSyncFails() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.getWorker(1).host.getDisk().setFailureProbabilities(0, 1);
    TestSite site = cluster.connectSite(0);
    assertThat(site.waitForAnswer(site.sendNextFrame(10), 10_000)).isInstanceOf(RetryLater.class);
    assertThat(cluster.getWorker(1).host.isRunning()).isFalse();
  }

  @Test
  void keepsAcknowledgingWhenEveryDiskIsSlowerThanTimeout() {
    TestWorkers cluster = new TestWorkers(1, "abcd", Map.of());
    TestSite site = cluster.connectSite(0);
    for (int frameIndex = 0; frameIndex < 40; frameIndex++) {
      cluster.workers.forEach(worker -> worker.host.getDisk().stallDisk(600));
      assertThat(site.waitForAnswer(site.sendNextFrame(1), 2_000))
          .isInstanceOf(Acknowledgement.class);
      cluster.simulator.runFor(50);
    }
    long replacementCount = cluster.getWorker(0).getMetric("replica_replacements_total");
    assertThat(replacementCount).as("the timeout adapts").isBetween(1L, 10L);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsAcknowledgedRowsInTwoDomainsAfterPowerLossEverywhere(long seed) {
    TestWorkers cluster =
        new TestWorkers(seed, "aabbc", Map.of(StorageSettings.LOG_FILE_BYTES, 4_096));
    cluster.messageFaults.setRandomFaults(0.1, 500);
    RandomGenerator random = cluster.simulator.getRandom();
    List<TestSite> sites = new ArrayList<>();
    for (int workerIndex = 0; workerIndex < cluster.workers.size(); workerIndex++) {
      sites.add(cluster.connectSite(workerIndex));
    }
    for (int step = 200 + random.nextInt(100); step > 0; step--) {
      sites.get(random.nextInt(sites.size())).sendNextFrame(1 + random.nextInt(20));
      TestWorker worker = cluster.getWorker(random.nextInt(cluster.workers.size()));
      worker.host.setPaused(random.nextInt(10) == 0);
      if (random.nextInt(20) == 0) {
        worker.host.getDisk().stallDisk(random.nextInt(400));
      }
      cluster.simulator.runFor(random.nextInt(15));
    }
    cluster.workers.forEach(worker -> worker.host.cutPower());
    cluster.workers.forEach(TestWorker::restartProcess);

    Map<StoredRow, Set<String>> domainsByRow = new HashMap<>();
    for (TestWorker worker : cluster.workers) {
      for (StoredRow row : worker.readAllRows()) {
        domainsByRow.computeIfAbsent(row, key -> new HashSet<>()).add(worker.node.domain());
      }
    }
    assertThat(sites.stream().flatMap(site -> site.acknowledgedRows.stream()))
        .isNotEmpty()
        .allMatch(row -> domainsByRow.getOrDefault(row, Set.of()).size() >= 2);
  }
}
