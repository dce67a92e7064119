package io.tallystream.worker.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Hello;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.Welcome;
import io.tallystream.worker.TestRecords;
import io.tallystream.worker.TestSite;
import io.tallystream.worker.TestWorkers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SiteServerTest {
  private static final DataFrame TRUNCATED_FRAME = new DataFrame(77, 1, 1, 0, 5, ByteSlice.EMPTY);

  @Test
  void refusesInvalidFrameAndKeepsConnection() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    TestSite site = cluster.connectSite(0);
    site.sendMessage(TRUNCATED_FRAME);
    site.sendAcknowledgedFrames(1, 4);
    assertThat(site.answers.get(0))
        .isEqualTo(new Welcome(1, 65_536, 4 << 20, 60, TestRecords.SCHEMA, ""));
    assertThat(((Refusal) site.waitForAnswer(77, 0)).code()).isEqualTo(RefusalCode.INVALID_FRAME);
    assertThat(cluster.getWorker(0).readAllRows()).isEqualTo(site.acknowledgedRows);
  }

  @Test
  void defersOnlyInvalidFrameWhileSchemaIsUnconfirmed() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.getWorker(0).announceSchemaChange();
    TestSite site = cluster.connectSite(0);
    site.sendMessage(TRUNCATED_FRAME);
    site.sendAcknowledgedFrames(1, 4);
    assertThat(site.waitForAnswer(77, 0)).isInstanceOf(RetryLater.class);
    assertThat(cluster.getWorker(0).readAllRows()).isEqualTo(site.acknowledgedRows);
  }

  @Test
  void namesItsClusterInVersion3() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    TestSite site = cluster.openConnection(0);
    site.sendMessage(new Hello(3));
    cluster.simulator.runFor(1_000);
    assertThat(((Welcome) site.answers.get(0)).clusterId()).isNotEmpty();
  }

  @Test
  void listsWorkersAndNamesSiteLimitInVersion2() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of(IngestSettings.MAX_OPENINGS_PER_HOUR, 1));
    TestSite site = cluster.openConnection(0);
    site.sendMessage(new Hello(2));
    site.waitForAnswer(site.sendFrame(1, 0, 1), 1_000);
    site.sendFrame(2, 0, 1);
    cluster.simulator.runFor(1_000);

    assertThat(site.answers).hasSize(4);
    assertThat(((Welcome) site.answers.get(0)).version()).isEqualTo(2);
    SiteMessage.WorkerList list = (SiteMessage.WorkerList) site.answers.get(1);
    assertThat(list.workers()).hasSize(2).startsWith(list.ownEndpoint());
    assertThat(site.answers.get(3)).isInstanceOf(SiteMessage.SiteLimited.class);
  }

  @Test
  void keepsWaitingConnectionsOpenUnderInputLimitAndNotifiesVersion2() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    TestSite version1 = cluster.connectSite(0);
    TestSite version2 = cluster.openConnection(0);
    version2.sendMessage(new Hello(2));
    cluster.simulator.runFor(100);
    cluster.getWorker(0).inputLimiter.renewLimit(10);
    version1.sendAcknowledgedFrames(1, 150);
    long version1Request = version1.sendNextFrame(1);
    long version2Request = version2.sendNextFrame(1);
    TestSite newcomer = cluster.openConnection(0);
    newcomer.sendMessage(new Hello(1));
    for (int second = 0; second < 14; second++) {
      cluster.getWorker(0).inputLimiter.renewLimit(10);
      cluster.simulator.runFor(1_000);
    }
    assertThat(version1.answers).hasSize(2);
    assertThat(version2.answers).filteredOn(SiteMessage.Busy.class::isInstance).hasSize(7);
    assertThat(newcomer.answers).singleElement().isInstanceOf(Welcome.class);

    cluster.simulator.runFor(2_000);
    assertThat(version1.hasAnswer(version1Request)).isTrue();
    assertThat(version2.hasAnswer(version2Request)).isTrue();
  }

  @Test
  void closesConnectionThatBreaksProtocol() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    TestSite withoutHello = cluster.openConnection(0);
    withoutHello.sendNextFrame(1);
    TestSite newerVersion = cluster.openConnection(0);
    newerVersion.sendMessage(new Hello(SiteMessage.LATEST_VERSION + 1));
    TestSite damaged = cluster.connectSite(0);
    byte[] encoded = SiteCodec.encodeMessage(TRUNCATED_FRAME).toByteArray();
    encoded[10] ^= 1;
    damaged.sendBytes(ByteSlice.wrap(encoded));
    damaged.sendNextFrame(1);
    TestSite silent = cluster.openConnection(0);
    cluster.simulator.runFor(11_000);

    assertThat(List.of(withoutHello, newerVersion, damaged))
        .map(site -> ((Refusal) site.waitForAnswer(SiteMessage.CONNECTION_REQUEST_ID, 0)).code())
        .containsExactly(
            RefusalCode.PROTOCOL_ERROR,
            RefusalCode.UNSUPPORTED_VERSION,
            RefusalCode.PROTOCOL_ERROR);
    assertThat(List.of(withoutHello, newerVersion, damaged, silent)).allMatch(TestSite::isClosed);
    assertThat(cluster.getWorker(0).readAllRows()).isEmpty();
    assertThat(cluster.getWorker(0).getMetric("site_connections")).isZero();
  }

  @Test
  void steersConnectionPastLimitToAnotherReceiver() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of(IngestSettings.MAX_SITE_CONNECTIONS, 1));
    cluster.connectSite(0).sendAcknowledgedFrames(1, 1);
    SiteMessage answer =
        cluster.connectSite(0).waitForAnswer(SiteMessage.CONNECTION_REQUEST_ID, 99);
    assertThat(((RetryLater) answer).switchReceiver()).isTrue();
  }

  @Test
  void degradedWorkerAdmitsOnlySiteThatKeepsReturning() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(1, 1);
    cluster.getWorker(0).degraded = true;
    for (int refusalCount = 0; refusalCount < 2; refusalCount++) {
      SiteMessage answer = site.waitForAnswer(site.sendFrame(1, 1, 1), 1_000);
      assertThat(((RetryLater) answer).switchReceiver()).isTrue();
      site = cluster.reconnectSite(0);
    }
    assertThat(site.waitForAnswer(site.sendFrame(1, 1, 1), 1_000))
        .isInstanceOf(SiteMessage.Acknowledgement.class);
  }

  @Test
  void degradedWorkerSendsBusyNoticeBeforeItsWelcome() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.getWorker(0).degraded = true;
    TestSite site = cluster.openConnection(0);
    site.sendMessage(new Hello(2));
    cluster.simulator.runFor(100);

    assertThat(site.answers.get(0)).isInstanceOf(SiteMessage.Busy.class);
    assertThat(site.answers.get(1)).isInstanceOf(Welcome.class);
  }

  @Test
  void groupsFramesIntoBoundedBlocks() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of(IngestSettings.MAX_BLOCK_RECORDS, 100));
    TestSite site = cluster.connectSite(0);
    site.sendNextFrame(150);
    for (int frameIndex = 0; frameIndex < 50; frameIndex++) {
      site.sendNextFrame(10);
    }
    cluster.simulator.runFor(500);
    assertThat(site.acknowledgedRows).hasSize(650);
    List<Integer> recordCounts =
        cluster.getWorker(0).readAllBlocks().stream()
            .map(block -> TestRecords.decodeBlock(block).size())
            .toList();
    assertThat(recordCounts).startsWith(150).hasSizeLessThan(10);
    assertThat(recordCounts.subList(1, recordCounts.size())).allMatch(count -> count <= 100);
  }

  @Test
  void commitsSparseInputAtOnceAndGroupsSteadyInput() {
    TestWorkers cluster =
        new TestWorkers(1, "ab", Map.of(IngestSettings.BLOCK_INTERVAL_MILLIS, 2_000));
    TestSite site = cluster.connectSite(0);
    for (int frameCount = 1; frameCount <= 4; frameCount++) {
      site.sendNextFrame(1);
      cluster.simulator.runFor(100);
      assertThat(cluster.getWorker(0).getMetric("ingest_blocks_total")).isEqualTo(frameCount);
    }
    for (int frameIndex = 0; frameIndex < 100; frameIndex++) {
      site.sendNextFrame(1);
      cluster.simulator.runFor(100);
    }
    assertThat(cluster.getWorker(0).getMetric("ingest_blocks_total")).isEqualTo(4 + 5);
  }

  @Test
  void servesLightSiteDuringFloodWithinMemoryBound() {
    int maxPendingBytes = 400_000;
    TestWorkers cluster =
        new TestWorkers(1, "abc", Map.of(IngestSettings.MAX_PENDING_BYTES, maxPendingBytes));
    cluster.simulator.getNetwork().setSocketBufferBytes(16_384);
    TestSite floodingSite = cluster.connectSite(0);
    TestSite lightSite = cluster.connectSite(0);
    long lastRequestId = 0;
    for (int frameIndex = 0; frameIndex < 1_000; frameIndex++) {
      lastRequestId = floodingSite.sendNextFrame(500);
    }
    cluster.workers.forEach(worker -> worker.host.getDisk().setSlowdownFactor(20));
    for (int frameIndex = 0; frameIndex < 5; frameIndex++) {
      lightSite.sendAcknowledgedFrames(1, 1);
      assertThat(cluster.getWorker(0).getMetric("ingest_pending_bytes"))
          .isLessThan(maxPendingBytes);
    }
    assertThat(floodingSite.hasAnswer(lastRequestId)).isFalse();
    floodingSite.waitForAnswer(lastRequestId, 60_000);
    cluster.simulator.runFor(1_000);
    assertThat(floodingSite.acknowledgedRows.size()).isEqualTo(500_000);
    assertThat(cluster.getWorker(0).getMetric("site_read_suspensions_total")).isPositive();
  }

  @Test
  void defersNewStreamsAndGapsPastLimitButAdmitsGapFilling() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of(IngestSettings.MAX_OPENINGS_PER_HOUR, 3));
    TestSite site = cluster.connectSite(0);
    long[][] streamsAndSequences = {
      {1, 0}, {1, 100}, {2, 0}, {3, 0}, {1, 200}, {1, 50}, {1, 1}, {1, 99}, {1, 101}, {2, 0}
    };
    for (long[] id : streamsAndSequences) {
      site.waitForAnswer(site.sendFrame(id[0], id[1], 1), 1_000);
    }
    long firstRefillMillis = cluster.simulator.getNowMillis() + 3_600_000 / 3;
    assertThat(site.answers.subList(1, 11))
        .map(answer -> answer instanceof Acknowledgement)
        .containsExactly(true, true, true, false, false, false, true, true, true, true);
    cluster.connectSite(0).sendAcknowledgedFrames(1, 1);

    assertThat(((RetryLater) site.answers.get(4)).delayMillis()).isEqualTo(10_000);
    cluster.simulator.runFor(firstRefillMillis - cluster.simulator.getNowMillis());
    assertThat(site.waitForAnswer(site.sendFrame(3, 0, 1), 1_000))
        .isInstanceOf(Acknowledgement.class);
  }

  @Test
  void admitsADeferredStreamAfterTheAdvertisedDelay() {
    int newIntervalCount = 720;
    TestWorkers cluster =
        new TestWorkers(1, "ab", Map.of(IngestSettings.MAX_OPENINGS_PER_HOUR, newIntervalCount));
    TestSite site = cluster.connectSite(0);
    long streamId = 1;
    while (streamId < 3L * newIntervalCount
        && site.waitForAnswer(site.sendFrame(streamId, 0, 1), 1_000) instanceof Acknowledgement) {
      streamId++;
    }
    long delayMillis = ((RetryLater) site.answers.get(site.answers.size() - 1)).delayMillis();
    assertThat(delayMillis).isBetween(1L, 3_600_000L / newIntervalCount);

    cluster.simulator.runFor(delayMillis);
    assertThat(site.waitForAnswer(site.sendFrame(streamId, 0, 1), 1_000))
        .isInstanceOf(Acknowledgement.class);
  }
}
