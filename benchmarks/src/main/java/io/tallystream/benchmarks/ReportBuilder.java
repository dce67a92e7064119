package io.tallystream.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallystream.benchmarks.fault.FaultOutcome;
import io.tallystream.benchmarks.feed.FeedLog;
import io.tallystream.benchmarks.measure.ProcessSampler;
import io.tallystream.benchmarks.measure.ProgressAnalysis;
import io.tallystream.benchmarks.measure.ProgressAnalysis.Stall;
import io.tallystream.benchmarks.traffic.SendSchedule;
import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.benchmarks.workload.Traffic.Phase;
import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Computes a run's figures and compares them with the workload's limits. */
final class ReportBuilder {
  /** A run is invalid if the feed handled more than 1% of its records later than this. */
  private static final long MAX_FEED_LAG_MILLIS = 250;

  private static final int LISTED_STALL_COUNT = 10;

  private static final String CPU_SECONDS = "process_cpu_seconds_total";
  private static final Map<String, String> BYTE_COUNTERS =
      new TreeMap<>(
          Map.of(
              "disk_bytes_per_record", "storage_written_bytes_total",
              "network_bytes_per_record", "messenger_sent_bytes_total",
              "remote_bytes_per_record", "messenger_remote_bytes_total"));

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Workload workload;
  private final LoadRun.Observations run;
  private final ProgressAnalysis analysis;
  private final List<Stall> stalls;
  private final ObjectNode figures = MAPPER.createObjectNode();
  private final List<String> missedLimits = new ArrayList<>();

  ReportBuilder(Workload workload, LoadRun.Observations run) {
    this.workload = workload;
    this.run = run;
    analysis = new ProgressAnalysis(run.feedLogs(), run.audit().listBatches());
    stalls = filterMeasured(analysis.listVisibilityStalls());
  }

  /** Builds the report; {@code checks} holds the run's reconciliation and then the probe's. */
  Report buildReport(
      List<Reconciliation> checks,
      List<String> violations,
      List<String> ignoredFields,
      Duration startTime) {
    boolean exact = violations.isEmpty() && checks.stream().allMatch(Reconciliation::isExact);
    figures.put("name", workload.name()).put("exact", exact).put("passed", false);
    addCounts(checks);
    addResourceFigures();
    addLatencyFigures();
    addPhases();
    addLongestStalls();
    addFaults();
    figures.put("cluster_start_s", roundFigure(startTime.toMillis() / 1000.0));
    checkLimits();
    List<String> failures = listFailures(checks.get(0));
    figures.put("passed", exact && failures.isEmpty() && missedLimits.isEmpty());
    putValue("violations", violations);
    putValue("failures", failures);
    putValue("missed_limits", missedLimits);
    putValue("ignored_fields", ignoredFields);
    putValue("rejected_writes", run.rejectedWrites());
    Map<String, Long> feedCounters = new TreeMap<>();
    run.feedLogs()
        .forEach(
            log ->
                log.counters()
                    .forEach((name, value) -> feedCounters.merge(name, value, Long::sum)));
    putValue("feed_counters", feedCounters);
    putValue("node_counters", run.metrics().getCounterTotals());
    putValue("timeline", run.metrics().getTimeline());
    return new Report(figures);
  }

  private void addCounts(List<Reconciliation> checks) {
    figures.put("sent_records", run.scheduledRecords());
    figures.put("acknowledged_records", checks.get(0).acknowledgedRecords());
    figures.put("visible_records", run.audit().getVisibleRecords());
    figures.put("lost_records", findMaximum(checks, Reconciliation::lostRecords));
    figures.put(
        "double_counted_records", findMaximum(checks, Reconciliation::doubleCountedRecords));
    figures.put("checked_keys", findMaximum(checks, Reconciliation::checkedKeys));
    figures.put("wrong_keys", findMaximum(checks, Reconciliation::wrongKeys));
    figures.put("probe_records", checks.size() > 1 ? checks.get(1).acknowledgedRecords() : 0);
    figures.put("excluded_duplicates", run.audit().getExcludedRecords());
    figures.put("rejected_records", run.audit().getRejectedRecords());
    figures.put("visible_batch", run.visibleBatch());
    figures.put("unavailable_manifests", run.audit().getUnavailableManifestCount());
  }

  private void addResourceFigures() {
    ProcessSampler processes = run.processes();
    long measuredMillis =
        workload.traffic().phases().stream()
            .filter(phase -> !phase.warmup())
            .mapToLong(Phase::durationMillis)
            .sum();
    long recordCount = analysis.countAcknowledged(run.model()::isMeasured);
    figures.put("records_per_s", Math.round(recordCount * 1000.0 / Math.max(1, measuredMillis)));
    ObjectNode coresByRole = figures.putObject("cpu_cores");
    long cpuMillis = 0;
    // Nodes on other machines report their own use.
    boolean sampled = processes.getPeakRssBytes() > 0;
    for (Role role : Role.values()) {
      String name = ClusterConfig.formatRole(role);
      long roleMillis =
          sampled
              ? processes.getCpuMillis(name)
              : Math.round(1000 * sumIncreases(this::isMeasured, CPU_SECONDS, role));
      coresByRole.put(name, computeRatio((double) roleMillis, measuredMillis));
      cpuMillis += roleMillis;
    }
    figures.put(
        "total_cpu_cores", cpuMillis > 0 ? computeRatio((double) cpuMillis, measuredMillis) : null);
    figures.put(
        "records_per_cpu_s", cpuMillis > 0 ? Long.valueOf(recordCount * 1000 / cpuMillis) : null);
    figures.put(
        "feed_cpu_cores",
        computeRatio((double) processes.getCpuMillis(ProcessSampler.FEED_GROUP), measuredMillis));
    figures.put(
        "checker_cpu_cores",
        computeRatio(
            (double) processes.getCpuMillis(ProcessSampler.CHECKER_GROUP), measuredMillis));
    figures.put("peak_rss_bytes", sampled ? Long.valueOf(processes.getPeakRssBytes()) : null);
    putValue("peak_rss_bytes_by_role", processes.getPeakRssByRole());
    addByteFigures(figures, this::isMeasured, recordCount);
    if (sampled) {
      figures.put(
          "disk_bytes_per_record", computeRatio((double) processes.getWrittenBytes(), recordCount));
    }
  }

  private void addByteFigures(ObjectNode target, IntPredicate includesPhase, long recordCount) {
    BYTE_COUNTERS.forEach(
        (figure, counter) ->
            target.put(
                figure,
                computeRatio(sumIncreases(includesPhase, counter, Role.values()), recordCount)));
  }

  private boolean isMeasured(int phaseIndex) {
    return !workload.traffic().phases().get(phaseIndex).warmup();
  }

  private double sumIncreases(IntPredicate includesPhase, String counter, Role... roles) {
    return IntStream.range(0, workload.traffic().phases().size())
        .filter(includesPhase)
        .mapToDouble(
            phase ->
                Arrays.stream(roles)
                    .mapToDouble(role -> run.metrics().getIncrease(phase, role, counter))
                    .sum())
        .sum();
  }

  private void addLatencyFigures() {
    Histogram ackLatencies = mergeHistograms(FeedLog::ackLatencies);
    putPercentile("ack_p50_ms", ackLatencies, 50);
    putPercentile("ack_p99_ms", ackLatencies, 99);
    putPercentile("visible_p50_ms", run.audit().getSteadyLatencies(), 50);
    putPercentile("visible_p99_ms", run.audit().getSteadyLatencies(), 99);
    putPercentile("whole_run_visible_p99_ms", run.audit().getMeasuredLatencies(), 99);
    putPercentile("visible_max_ms", run.audit().getMeasuredLatencies(), 100);
    figures.put("max_stall_ms", findMaximum(stalls, Stall::getDurationMillis));
    figures.put(
        "ack_to_visible_max_ms",
        findMaximum(filterMeasured(analysis.listAcknowledgedWaits()), Stall::getDurationMillis));
    figures.put(
        "max_ack_gap_ms",
        findMaximum(filterMeasured(analysis.listAcknowledgementGaps()), Stall::getDurationMillis));
    putPercentile("feed_lag_p99_ms", mergeHistograms(FeedLog::sendLags), 99);
    putPercentile("lookup_p99_ms", run.reads().getLookupLatencies(), 99);
    figures.put("ledger_scans", run.reads().getScanCount());
    figures.put("failed_ledger_reads", run.reads().getFailedReadCount());
  }

  private void addPhases() {
    SendSchedule schedule = run.model().getSchedule();
    ArrayNode phases = figures.putArray("phases");
    for (int index = 0; index < schedule.getPhaseCount(); index++) {
      int phaseIndex = index;
      IntPredicate isThisPhase = other -> other == phaseIndex;
      long startMillis = schedule.getPhaseStartMillis(index);
      long endMillis = schedule.getPhaseStartMillis(index + 1);
      Histogram latencies = run.audit().getPhaseLatencies(index);
      ObjectNode phase =
          phases
              .addObject()
              .put(
                  "offered_records_per_s",
                  Math.round(workload.traffic().phases().get(index).getRecordsPerSecond()))
              .put("visible_records_per_s", analysis.computeVisibleRate(startMillis, endMillis))
              .put("visible_p50_ms", findPercentile(latencies, 50))
              .put("visible_p99_ms", findPercentile(latencies, 99))
              .put(
                  "total_cpu_cores",
                  computeRatio(
                      1000 * sumIncreases(isThisPhase, CPU_SECONDS, Role.values()),
                      endMillis - startMillis));
      addByteFigures(
          phase,
          isThisPhase,
          analysis.countAcknowledged(time -> time >= startMillis && time < endMillis));
      phase.set(
          "stage_p50_ms", MAPPER.valueToTree(run.stages().computeMedians(startMillis, endMillis)));
    }
  }

  /** These show the effect of faults and procedures that the benchmark did not apply itself. */
  private void addLongestStalls() {
    ArrayNode longestStalls = figures.putArray("longest_stalls");
    stalls.stream()
        .sorted(Comparator.comparingLong(Stall::getDurationMillis).reversed())
        .limit(LISTED_STALL_COUNT)
        .forEach(
            stall ->
                longestStalls
                    .addObject()
                    .put("at_s", stall.startMillis() / 1000.0)
                    .put("stall_ms", stall.getDurationMillis()));
  }

  private void addFaults() {
    List<FaultOutcome> applied = run.faults().stream().filter(FaultOutcome::applied).toList();
    figures.put(
        "backlog_clear_s",
        findMaximum(applied, outcome -> analysis.getBacklogClearMillis(outcome.endMillis()))
            / 1000.0);
    ArrayNode faults = figures.putArray("faults");
    for (FaultOutcome outcome : run.faults()) {
      ObjectNode fault = faults.addObject();
      fault.put("at_s", outcome.startMillis() / 1000.0).put("fault", outcome.fault().getLabel());
      fault.put("applied", outcome.applied());
      outcome.nodeNames().forEach(fault.putArray("nodes")::add);
      fault.put("duration_s", (outcome.endMillis() - outcome.startMillis()) / 1000.0);
      List<Stall> overlapping =
          stalls.stream().filter(stall -> overlapsFault(stall, outcome)).toList();
      fault.put("max_stall_ms", findMaximum(overlapping, Stall::getDurationMillis));
      fault.put("backlog_clear_s", analysis.getBacklogClearMillis(outcome.endMillis()) / 1000.0);
    }
  }

  private void checkLimits() {
    workload
        .limits()
        .forEach(
            (name, limit) -> {
              JsonNode value = figures.path(name.equals("cpu_cores") ? "total_cpu_cores" : name);
              if (!value.isNumber()) {
                missedLimits.add(name + " has no sample");
              } else if (!name.equals("max_stall_ms") && value.asDouble() > limit) {
                missedLimits.add("%s=%s exceeds %s".formatted(name, value, limit));
              }
            });
    for (Stall stall : stalls) {
      double limit =
          run.faults().stream()
              .filter(
                  outcome -> outcome.fault().maxStallMillis() > 0 && overlapsFault(stall, outcome))
              .mapToDouble(outcome -> outcome.fault().maxStallMillis())
              .max()
              .orElse(workload.limits().getOrDefault("max_stall_ms", Double.MAX_VALUE));
      if (stall.getDurationMillis() > limit) {
        missedLimits.add(
            "max_stall_ms=%d from %s s exceeds %s"
                .formatted(stall.getDurationMillis(), stall.startMillis() / 1000.0, limit));
      }
    }
    long feedLagMillis = figures.path("feed_lag_p99_ms").asLong();
    figures.put("valid", feedLagMillis <= MAX_FEED_LAG_MILLIS);
    if (feedLagMillis > MAX_FEED_LAG_MILLIS) {
      missedLimits.add(
          "the run is invalid: feed_lag_p99_ms=%d exceeds %d"
              .formatted(feedLagMillis, MAX_FEED_LAG_MILLIS));
    }
  }

  private List<String> listFailures(Reconciliation check) {
    List<String> failures = new ArrayList<>(run.unexpectedExits());
    if (check.acknowledgedRecords() < run.scheduledRecords()) {
      failures.add(
          (run.scheduledRecords() - check.acknowledgedRecords())
              + " records were never acknowledged");
    }
    if (run.rejectedWrites().getOrDefault("checksum_conflict", 0L) > 0) {
      failures.add("the ledger rejected writes with a checksum conflict");
    }
    for (FaultOutcome outcome : run.faults()) {
      if (!outcome.applied() && !outcome.fault().hasFlag(Fault.Flag.AWAIT_REPAIR)) {
        failures.add("found no node for the fault " + outcome.fault().getLabel());
      }
    }
    return failures;
  }

  /** A stall that a later fault interrupts belongs to that one, once this fault has been undone. */
  private boolean overlapsFault(Stall stall, FaultOutcome outcome) {
    boolean superseded =
        stall.startMillis() > outcome.endMillis()
            && run.faults().stream()
                .anyMatch(
                    later ->
                        later.applied()
                            && later.startMillis() > outcome.endMillis()
                            && later.startMillis() < stall.endMillis());
    return outcome.applied()
        && !superseded
        && stall.overlaps(
            outcome.startMillis(), outcome.endMillis() + outcome.fault().settleMillis());
  }

  /** Keeps the stalls after the warm-up, and of one that spans its end, the later part. */
  private List<Stall> filterMeasured(List<Stall> candidates) {
    long firstMillis = run.model().getFirstMeasuredMillis();
    return candidates.stream()
        .filter(stall -> stall.endMillis() > firstMillis)
        .map(stall -> new Stall(Math.max(firstMillis, stall.startMillis()), stall.endMillis()))
        .toList();
  }

  private Histogram mergeHistograms(Function<FeedLog, byte[]> selector) {
    Histogram merged = FeedLog.createHistogram();
    run.feedLogs().forEach(log -> merged.add(FeedLog.decodeHistogram(selector.apply(log))));
    return merged;
  }

  private void putPercentile(String name, Histogram histogram, double percentile) {
    figures.put(name, findPercentile(histogram, percentile));
  }

  private static @Nullable Long findPercentile(Histogram histogram, double percentile) {
    return histogram.getTotalCount() == 0
        ? null
        : Long.valueOf(histogram.getValueAtPercentile(percentile));
  }

  private void putValue(String name, Object value) {
    figures.set(name, MAPPER.valueToTree(value));
  }

  private static <T> long findMaximum(List<T> values, ToLongFunction<T> getter) {
    return values.stream().mapToLong(getter).max().orElse(0);
  }

  private static @Nullable Double computeRatio(double dividend, long divisor) {
    return divisor == 0 ? null : Double.valueOf(roundFigure(dividend / divisor));
  }

  private static double roundFigure(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
