package io.tallystream.worker.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.RefusedSites;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.worker.admission.AdmissionState;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GapRateLimiterTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long HEAP_BYTES = 400 << 20;
  private static final long KNOWN_SITE_ID = 9;
  private static final GapRateLimiter.NewSiteLimit NO_SITE_LIMIT =
      new GapRateLimiter.NewSiteLimit() {
        @Override
        public @Nullable Deferral checkSites(List<Long> siteIds) {
          return null;
        }

        @Override
        public void recordSites(List<Long> siteIds) {}
      };

  private final AdmissionState admission = new AdmissionState();
  private final GapRateLimiter limiter =
      new GapRateLimiter(
          1_000,
          HEAP_BYTES,
          admission,
          () -> false,
          siteIds -> siteIds.stream().filter(id -> id != KNOWN_SITE_ID).toList(),
          NO_SITE_LIMIT);
  private final GapRateLimiter.StreamCache cache = new GapRateLimiter.StreamCache();

  @Test
  void chargesRandomSequencesAndNamesOnlyTheirSite() {
    assertThat(countAdmitted(7, new Random(1).longs(5_000, 0, Long.MAX_VALUE), 0)).isEqualTo(1_000);
    assertThat(countAdmitted(8, LongStream.range(0, 5_000), 0)).isEqualTo(5_000);
    assertThat(admission.listAlarms(0)).map(Alarm::getSubject).containsExactly("7");
    assertThat(admission.listAlarms(60_000)).isEmpty();
  }

  @Test
  void chargesEveryGapOfRequestInsideTheSpanButNotFillingThem() {
    assertThat(limiter.admitFrames(createFrames(LongStream.of(0, 1_000_000_000)), 0)).isNull();
    List<ValidFrame> gaps = createFrames(LongStream.rangeClosed(1, 3_000).map(index -> 2 * index));
    assertThat(limiter.admitFrames(gaps, 0)).isNotNull();
    assertThat(limiter.admitFrames(gaps, HOUR_MILLIS)).isNull();
    assertThat(countAdmitted(7, LongStream.of(9_000), 3 * HOUR_MILLIS)).isZero();
    assertThat(countAdmitted(7, LongStream.range(0, 6_000), 3 * HOUR_MILLIS)).isEqualTo(6_000);
    assertThat(countAdmitted(7, LongStream.of(9_000), 4 * HOUR_MILLIS)).isOne();
  }

  @Test
  void remembersTheLatestGapsUpToAShareOfTheHeap() {
    List<List<ValidFrame>> files =
        LongStream.range(0, 3)
            .mapToObj(
                streamId ->
                    LongStream.range(0, 100_000)
                        .mapToObj(index -> createFrame(7, streamId, 5 * index))
                        .toList())
            .toList();
    long nowMillis = 0;
    for (List<ValidFrame> file : files) {
      nowMillis += 101 * HOUR_MILLIS;
      assertThat(limiter.admitFrames(file, nowMillis)).isNull();
      // The bucket is in debt, so a single forgotten interval would be deferred.
      assertThat(limiter.admitFrames(file, nowMillis)).isNull();
      assertThat(limiter.admitFrames(file, nowMillis)).isNull();
    }
    assertThat(limiter.admitFrames(files.get(0).subList(0, 1), nowMillis)).isNotNull();
  }

  @Test
  void countsUnorderedRequestAsItsIntervals() {
    assertThat(countAdmitted(7, LongStream.of(Long.MAX_VALUE), 0)).isOne();
    LongStream unordered = LongStream.range(0, 10_000).map(index -> index * 7 % 10_000);
    assertThat(limiter.admitFrames(createFrames(unordered), 0)).isNull();
  }

  @Test
  void leavesEverySiteAMinimumWhileTheClusterIsAtItsLimit() {
    admission.handlePoll(WorkerPoll.newBuilder().setNewIntervalsPerHour(1).build());
    assertThat(countAdmitted(7, LongStream.range(0, 500).map(index -> 2 * index), 0)).isEqualTo(60);
    assertThat(countAdmitted(8, LongStream.of(0), 0)).isOne();
    assertThat(countAdmitted(7, LongStream.of(2_000), 60_000)).isOne();
  }

  @Test
  void limitsAFloodOfNewSiteIdsButNoSiteThatContinuedAStream() {
    assertThat(countAdmitted(7, LongStream.of(0, 1), 0)).isEqualTo(2);
    admission.handlePoll(WorkerPoll.newBuilder().setNewIntervalsPerHour(100_000).build());

    long admittedCount =
        LongStream.range(1_000, 501_000)
            .map(siteId -> countAdmitted(siteId, LongStream.of(0), 0))
            .sum();

    assertThat(admittedCount).isEqualTo(100_000);
    assertThat(countAdmitted(7, LongStream.of(2, 3, 100), 0)).isEqualTo(3);
    assertThat(countAdmitted(8, LongStream.of(0), 0)).isZero();
    assertThat(countAdmitted(KNOWN_SITE_ID, LongStream.of(0), 0)).isOne();
    assertThat(countAdmitted(8, LongStream.of(0), 36)).isOne();
  }

  @Test
  void doesNotExtendCachedIntervalThatWasReplaced() {
    assertThat(countAdmitted(7, LongStream.of(0, 1, 5_000), 0)).isEqualTo(3);
    assertThat(countAdmitted(7, LongStream.range(2, 1_000), 0)).isEqualTo(998);
    assertThat(countAdmitted(7, LongStream.range(0, 999).map(index -> 10_000 + 2 * index), 0))
        .isEqualTo(998);
    // The bucket is empty, so only a frame that touches a tracked interval is admitted.
    assertThat(countAdmitted(7, LongStream.of(1_000), 0)).isOne();
    assertThat(countAdmitted(7, LongStream.of(1_002), 0)).isZero();
  }

  @Test
  void admitsContinuedStreamAfterItsSiteOpenedAndResentManyOthers() {
    assertThat(countAdmitted(7, LongStream.of(0, 1), 0)).isEqualTo(2);
    List<ValidFrame> newIntervals =
        LongStream.range(2, 200_002).mapToObj(streamId -> createFrame(7, streamId, 0)).toList();
    assertThat(limiter.admitFrames(newIntervals, HOUR_MILLIS)).isNull();
    assertThat(limiter.admitFrames(newIntervals.subList(200_000 - 65_536, 200_000), HOUR_MILLIS))
        .isNull();
    assertThat(countAdmitted(7, LongStream.of(2, 3), HOUR_MILLIS)).isEqualTo(2);
    assertThat(countAdmitted(7, LongStream.of(5), HOUR_MILLIS)).isZero();
  }

  @Test
  void admitsBusyStreamWhileOtherSitesContinueManyShortOnes() {
    assertThat(countAdmitted(7, LongStream.range(0, 1_001).map(index -> 2 * index), 0))
        .isEqualTo(1_000);
    for (long step = 0; step < 100_000; step++) {
      assertThat(countAdmitted(8 + step, LongStream.of(0, 1), 0)).isEqualTo(2);
      assertThat(countAdmitted(7, LongStream.of(1_999 + step), 0)).isOne();
    }
  }

  @Test
  void chargesCorrectionsOnlyWhileTheClusterIsAtItsLimit() {
    long streamId = CorrectionIds.toStreamId(1);
    LongPredicate admitsCorrection =
        index -> limiter.admitFrame(createFrame(7, streamId, 2 * index), cache, 0) == null;
    assertThat(LongStream.range(0, 5_000).filter(admitsCorrection).count()).isEqualTo(5_000);
    assertThat(countAdmitted(7, LongStream.of(0), 0)).isOne();

    admission.handlePoll(WorkerPoll.newBuilder().setNewIntervalsPerHour(1).build());
    assertThat(LongStream.range(5_000, 6_000).filter(admitsCorrection).count()).isEqualTo(59);
  }

  @Test
  void exemptsTaggedStreamsOnlyInProportionToOpenRejects() {
    admission.handlePoll(WorkerPoll.newBuilder().setOpenRejectCount(500).build());
    long streamId = CorrectionIds.toStreamId(1);
    LongPredicate admitsCorrection =
        index -> limiter.admitFrame(createFrame(7, streamId, 2 * index), cache, 0) == null;
    assertThat(LongStream.range(0, 500).filter(admitsCorrection).count()).isEqualTo(500);

    admission.handlePoll(WorkerPoll.newBuilder().setOpenRejectCount(0).build());

    assertThat(LongStream.range(500, 9_000).filter(admitsCorrection).count())
        .isEqualTo(3 * 500 + 1_000);
  }

  @Test
  void admitsFewSingleSitesFromTheReserveOfAFullLedger() {
    GapRateLimiter full =
        new GapRateLimiter(
            1_000, HEAP_BYTES, admission, () -> true, siteIds -> siteIds, NO_SITE_LIMIT);
    LongPredicate admitsSite = id -> full.admitFrames(List.of(createFrame(id, 0)), 0) == null;
    assertThat(admitsSite.test(1)).isFalse();

    admission.handlePoll(
        WorkerPoll.newBuilder()
            .setRefusedSites(RefusedSites.newBuilder().setHasSiteReserve(true))
            .build());

    assertThat(full.admitFrames(List.of(createFrame(1, 0), createFrame(2, 0)), 0)).isNotNull();
    assertThat(LongStream.range(0, 1_000).filter(admitsSite).count()).isEqualTo(60);
  }

  private long countAdmitted(long siteId, LongStream sequences, long nowMillis) {
    return sequences
        .filter(
            sequence -> limiter.admitFrame(createFrame(siteId, sequence), cache, nowMillis) == null)
        .count();
  }

  private static List<ValidFrame> createFrames(LongStream sequences) {
    return sequences.mapToObj(sequence -> createFrame(7, sequence)).toList();
  }

  private static ValidFrame createFrame(long siteId, long sequence) {
    return createFrame(siteId, 1, sequence);
  }

  private static ValidFrame createFrame(long siteId, long streamId, long sequence) {
    return new ValidFrame(siteId, streamId, sequence, 1, 0, 0, ByteSlice.EMPTY);
  }
}
