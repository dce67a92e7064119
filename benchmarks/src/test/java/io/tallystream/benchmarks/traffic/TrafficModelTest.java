package io.tallystream.benchmarks.traffic;

import static io.tallystream.benchmarks.TestWorkloads.createModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tallystream.api.data.Digits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficModelTest {
  private record Usage(int rank, long eventTime, long totalBytes, long uplinkBytes) {}

  @Test
  void sweepsEachSubscriberOnce() {
    TrafficModel model = createModel("{}");
    int[] recordCounts = new int[1000];
    for (int site = 0; site < 20; site++) {
      generateRecords(model, site, 0, model.getSchedule().countRecordsUntil(site, 2000))
          .forEach(usage -> recordCounts[usage.rank()]++);
    }
    assertThat(recordCounts).containsOnly(1);
  }

  @Test
  void generatesSameRecordsForAnyFrameBoundary() {
    TrafficModel model = createModel("{}");
    long recordCount = model.getSchedule().getRecordCount(3);
    List<Usage> parts = new ArrayList<>();
    for (long start = 0; start < recordCount; start += 7) {
      parts.addAll(generateRecords(model, 3, start, Math.min(recordCount, start + 7)));
    }
    assertThat(parts).isEqualTo(generateRecords(model, 3, 0, recordCount));
    assertThat(parts).extracting(Usage::eventTime).isSorted();
    assertThat(parts)
        .isNotEqualTo(generateRecords(createModel("{\"seed\": 2}"), 3, 0, recordCount));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"sites\": 3000, \"frame_interval_ms\": 300}"})
  void mapsEachRecordToFrameThatSendsIt(String overrideJson) {
    TrafficModel model = createModel(overrideJson);
    SendSchedule schedule = model.getSchedule();
    long totalCount = 0;
    for (int site = 0; site < model.getTraffic().siteCount(); site++) {
      List<List<Long>> expectedFrames = new ArrayList<>();
      long start = 0;
      for (int phase = 0; phase < 2; phase++) {
        for (long round = 0; round < schedule.getRoundCount(phase); round++) {
          long end = schedule.getFrameEnd(site, phase, round);
          if (end > start) {
            expectedFrames.add(
                List.of(schedule.getSendMillis(schedule.getSlot(site), phase, round), end - start));
          }
          start = end;
        }
      }
      List<List<Long>> visitedFrames = new ArrayList<>();
      schedule.visitFrames(
          site, 0, start, (time, count) -> visitedFrames.add(List.of(time, count)));
      assertThat(visitedFrames).isEqualTo(expectedFrames);
      totalCount += start;
    }
    assertThat(totalCount).isEqualTo(9000);
  }

  @Test
  void variesAndAgesValues() {
    TrafficModel model =
        createModel(
            """
            {"sites": 1, "uplink_share_sigma": 1, "random_event_times": true, "sweep_usage_days": 15,
             "phases": [{"duration_s": 1, "records_per_s": 1000, "subscriber_order": "sweep"},
                        {"duration_s": 1, "records_per_s": 100000}]}
            """);
    List<Usage> sweep = generateRecords(model, 0, 0, 1000);
    List<Usage> records = generateRecords(model, 0, 1000, 101_000);

    assertThat(sweep.stream().mapToDouble(Usage::totalBytes).sum())
        .isCloseTo(
            15 * 86_400 * records.stream().mapToDouble(Usage::totalBytes).sum(),
            withinPercentage(25));
    double[] shares =
        records.stream()
            .mapToDouble(usage -> usage.uplinkBytes() / (1.0 + usage.totalBytes()))
            .sorted()
            .toArray();
    assertThat(shares[50_000]).isCloseTo(0.15, withinPercentage(15));
    assertThat(shares[84_000]).isCloseTo(0.32, withinPercentage(15));
    long[] times = records.stream().mapToLong(Usage::eventTime).toArray();
    assertThat(times).isNotEqualTo(Arrays.stream(times).sorted().toArray());
    assertThat(Arrays.stream(times).distinct().count()).isEqualTo(1000);
  }

  @Test
  void followsConfiguredDistributions() {
    TrafficModel model =
        createModel(
            """
            {"sites": 1, "subscribers": 90000000, "hot_subscribers": {"count": 10, "share": 0.1},
             "phases": [{"duration_s": 1, "records_per_s": 1000000}]}
            """);
    List<Usage> records = generateRecords(model, 0, 0, 1_000_000);
    // With exponent 0.5, the first 1% of the ranks have 10% of the records that are not hot.
    assertThat(records.stream().filter(usage -> usage.rank() < 10).count())
        .isCloseTo(100_240, withinPercentage(2));
    assertThat(records.stream().filter(usage -> usage.rank() < 900_000).count())
        .isCloseTo(190_000, withinPercentage(2));
    long[] volumes = records.stream().mapToLong(Usage::totalBytes).toArray();
    Arrays.sort(volumes);
    assertThat(volumes[500_000]).isCloseTo(50_000, withinPercentage(2));
    assertThat(volumes[841_345]).isCloseTo(Math.round(50_000 * Math.exp(2.5)), withinPercentage(5));
    assertThat(volumes[999_999]).isLessThanOrEqualTo(8_000_000_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"imsi", "strided", "random"})
  void mapsRanksToValidIdsAndBack(String pattern) {
    SubscriberIds ids =
        createModel("{\"subscriber_id_pattern\": \"" + pattern + "\"}").getSubscriberIds();
    assertThat(IntStream.range(0, 1000))
        .allMatch(rank -> Digits.isValid(ids.getId(rank)) && ids.findRank(ids.getId(rank)) == rank);
    assertThat(ids.findRank(Digits.encodeDigits("42"))).isEqualTo(-1);
  }

  @Test
  void startsNewStreamOnlyAtRestartedSites() {
    TrafficModel model =
        createModel(
            """
            {"faults": [{"at_s": 4, "action": "disconnect_sites", "count": 5, "duration_s": 1,
                         "source_restart": true}]}
            """);
    assertThat(IntStream.range(0, 20))
        .filteredOn(site -> model.getStreamStart(site, 1) < model.getStreamStart(site, 2))
        .hasSize(5)
        .allMatch(
            site ->
                model.getStreamStart(site, 1) == model.getSchedule().countRecordsUntil(site, 5000));
  }

  private static List<Usage> generateRecords(TrafficModel model, int site, long start, long end) {
    List<Usage> records = new ArrayList<>();
    model
        .getGenerator()
        .generateRecords(
            site,
            start,
            end,
            (rank, eventTime, group, uplink, downlink) ->
                records.add(new Usage(rank, eventTime, uplink + downlink, uplink)));
    return records;
  }
}
