package io.tallystream.worker.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Setting;
import io.tallystream.worker.TestSite;
import io.tallystream.worker.TestWorkers;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitTimerTest {
  private static final int SITE_COUNT = 400;
  private static final int MEASURED_MILLIS = 3_000;

  /** Sites that send in turn, without waiting for answers. */
  private static final class Feed {
    final TestWorkers cluster;
    final List<TestSite> sites;
    int frameCount;

    Feed(Map<Setting, Integer> settings) {
      cluster = new TestWorkers(1, "ab", settings);
      sites = Stream.generate(() -> cluster.connectSite(0)).limit(SITE_COUNT).toList();
    }

    /** Sends for {@code MEASURED_MILLIS}, and returns the mean time between blocks. */
    long measureBlockMillis(int frameGapMillis, Runnable afterEachFrame) {
      long firstBlockCount = cluster.getWorker(0).getMetric("ingest_blocks_total");
      for (int millis = 0; millis < MEASURED_MILLIS; millis += frameGapMillis) {
        sites.get(frameCount++ % SITE_COUNT).sendNextFrame(1);
        cluster.simulator.runFor(frameGapMillis);
        afterEachFrame.run();
      }
      return MEASURED_MILLIS
          / (cluster.getWorker(0).getMetric("ingest_blocks_total") - firstBlockCount);
    }

    long measureSteadyBlockMillis(int frameGapMillis) {
      measureBlockMillis(frameGapMillis, () -> {});
      return measureBlockMillis(frameGapMillis, () -> {});
    }
  }

  @Test
  void usesLongIntervalOnlyAtHighFrameRate() {
    Feed feed = new Feed(Map.of());
    assertThat(feed.measureSteadyBlockMillis(4)).isBetween(29L, 31L);
    assertThat(feed.measureSteadyBlockMillis(1)).isBetween(58L, 62L);
    assertThat(feed.measureSteadyBlockMillis(4)).isBetween(29L, 31L);
  }

  @Test
  void usesShortIntervalAgainAbove8000FramesPerSecond() {
    Feed feed = new Feed(Map.of());
    List<TestSite> sites = Stream.generate(() -> feed.cluster.connectSite(0)).limit(2_000).toList();
    Runnable sendEightMore =
        () -> {
          for (int index = 0; index < 8; index++) {
            sites.get((8 * feed.frameCount + index) % sites.size()).sendNextFrame(1);
          }
        };
    feed.measureBlockMillis(1, sendEightMore);
    assertThat(feed.measureBlockMillis(1, sendEightMore)).isBetween(29L, 31L);
  }

  @Test
  void keepsConfiguredIntervalAtHighFrameRate() {
    Feed feed = new Feed(Map.of(IngestSettings.BLOCK_INTERVAL_MILLIS, 30));
    assertThat(feed.measureSteadyBlockMillis(1)).isBetween(29L, 31L);
  }

  @Test
  void usesShortIntervalWhileOneSenderWaitsForAnswers() {
    Feed feed = new Feed(Map.of());
    feed.measureSteadyBlockMillis(1);
    TestSite synchronousSite = feed.cluster.connectSite(0);
    long[] requestId = {synchronousSite.sendNextFrame(1)};
    Runnable sendAfterAnswer =
        () -> {
          if (synchronousSite.hasAnswer(requestId[0])) {
            requestId[0] = synchronousSite.sendNextFrame(1);
          }
        };
    assertThat(feed.measureBlockMillis(1, sendAfterAnswer)).isBetween(29L, 33L);
    assertThat(feed.measureBlockMillis(1, sendAfterAnswer)).isBetween(29L, 31L);
    assertThat(feed.measureSteadyBlockMillis(1)).isBetween(58L, 62L);
  }

  @Test
  void commitsSparseInputAtOnceAfterHighFrameRate() {
    Feed feed = new Feed(Map.of());
    feed.measureSteadyBlockMillis(1);
    for (TestSite site : feed.sites.subList(0, 10)) {
      feed.cluster.simulator.runFor(510);
      long blockCount = feed.cluster.getWorker(0).getMetric("ingest_blocks_total");
      site.sendNextFrame(1);
      feed.cluster.simulator.runFor(10);
      assertThat(feed.cluster.getWorker(0).getMetric("ingest_blocks_total"))
          .isEqualTo(blockCount + 1);
    }
  }
}
