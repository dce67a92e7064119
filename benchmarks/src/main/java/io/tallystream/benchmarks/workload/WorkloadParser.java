package io.tallystream.benchmarks.workload;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallystream.benchmarks.workload.Traffic.IdPattern;
import io.tallystream.benchmarks.workload.Traffic.Phase;
import io.tallystream.benchmarks.workload.Traffic.SubscriberOrder;
import io.tallystream.benchmarks.workload.Traffic.Subscribers;
import io.tallystream.benchmarks.workload.Traffic.Transport;
import io.tallystream.benchmarks.workload.Workload.ClusterShape;
import io.tallystream.benchmarks.workload.Workload.LedgerReads;
import io.tallystream.benchmarks.workload.Workload.TotalsModel;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parses workload files. Errors are {@link IllegalArgumentException}s that name the field. */
public final class WorkloadParser {
  private static final int MAX_KEY_COUNT = 1_000_000_000;

  /** The report figures that a workload may limit from above. */
  private static final List<String> LIMIT_NAMES =
      List.of(
          "ack_p99_ms",
          "visible_p50_ms",
          "visible_p99_ms",
          "visible_max_ms",
          "whole_run_visible_p99_ms",
          "max_stall_ms",
          "max_ack_gap_ms",
          "ack_to_visible_max_ms",
          "backlog_clear_s",
          "cpu_cores",
          "peak_rss_bytes",
          "disk_bytes_per_record",
          "network_bytes_per_record",
          "remote_bytes_per_record",
          "lookup_p99_ms");

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private WorkloadParser() {}

  /** Parses {@code json} after merging each object of {@code overrides} into it. */
  public static Workload parseWorkload(String json, List<String> overrides) {
    ObjectNode tree = parseObject(json);
    overrides.forEach(override -> mergeObject(tree, parseObject(override)));
    JsonFields root = new JsonFields(tree, "");
    root.getString("description", "");
    String name = root.getString("name", "unnamed");
    ClusterShape cluster = parseClusterShape(root);
    Traffic traffic = parseTraffic(root);
    TotalsModel totalsModel = root.getEnum("expected_totals", findTotalsModel(cluster.job()));
    List<Fault> faults = new ArrayList<>();
    for (JsonFields fault : root.getObjects("faults")) {
      faults.addAll(FaultParser.parseFault(fault, traffic.getDurationMillis()));
    }
    if (root.hasField("random_faults")) {
      faults.addAll(RandomFaults.drawFaults(root.getObject("random_faults"), traffic));
    }
    faults.sort(Comparator.comparingLong(Fault::atMillis));
    JsonFields reads = root.getObject("ledger_reads");
    LedgerReads ledgerReads =
        new LedgerReads(
            reads.getInt("lookups_per_s", 0, 0, 100_000),
            reads.getSecondsAsMillis("scan_interval_s", 0));
    Map<String, Double> limits = parseLimits(root.getObject("limits"));
    boolean finalProbe = root.getBoolean("final_probe");
    return new Workload(
        name,
        cluster,
        traffic,
        totalsModel,
        faults,
        ledgerReads,
        limits,
        finalProbe,
        root.listUnreadPaths());
  }

  private static ObjectNode parseObject(String json) {
    try {
      if (MAPPER.readTree(json) instanceof ObjectNode object) {
        return object;
      }
      throw new IllegalArgumentException("a workload must be a JSON object");
    } catch (JsonProcessingException exception) {
      String location =
          exception.getLocation() == null ? "" : " at line " + exception.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "invalid JSON%s: %s".formatted(location, exception.getOriginalMessage()), exception);
    }
  }

  private static void mergeObject(ObjectNode target, JsonNode source) {
    for (Map.Entry<String, JsonNode> field : source.properties()) {
      if (field.getValue().isObject() && target.get(field.getKey()) instanceof ObjectNode nested) {
        mergeObject(nested, field.getValue());
      } else {
        target.set(field.getKey(), field.getValue());
      }
    }
  }

  private static TotalsModel findTotalsModel(String job) {
    return switch (job) {
      case "usage-totals" -> TotalsModel.USAGE_TOTALS;
      case "period-totals" -> TotalsModel.PERIOD_TOTALS;
      default -> TotalsModel.NONE;
    };
  }

  private static ClusterShape parseClusterShape(JsonFields root) {
    JsonFields settingFields = root.getObject("settings");
    Map<String, Long> settings = new TreeMap<>();
    for (String name : settingFields.listNames()) {
      settings.put(name, settingFields.getLong(name, 0, Long.MIN_VALUE, Long.MAX_VALUE));
    }
    return new ClusterShape(
        root.getString("job", "usage-totals"),
        root.getInt("workers", 3, 1, 10_000),
        root.getInt("coordinators", 3, 1, 9),
        root.getInt("ledger_shards", 1, 1, 1000),
        root.getInt("partitions", 1000, 1, 1_000_000),
        root.getLong("batch_interval_ms", 1000, 1, 3_600_000),
        root.getBoolean("tls"),
        settings);
  }

  private static Traffic parseTraffic(JsonFields root) {
    root.requireFields("sites", "subscribers", "phases");
    List<Phase> phases =
        root.getObjects("phases").stream().map(WorkloadParser::parsePhase).toList();
    if (phases.isEmpty()) {
      throw root.createError("phases", "a non-empty array");
    }
    return new Traffic(
        root.getLong("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE),
        root.getInt("sites", 1, 1, 1_000_000),
        root.getDouble("site_zipf_exponent", 0, 0, 10),
        parseSubscribers(root),
        root.getLong("frame_interval_ms", 1000, 1, 3_600_000),
        root.getDouble("retransmit_share", 0, 0, 1),
        root.getEnum("transport", Transport.BINARY),
        parseEventTimeStart(root),
        new Traffic.Values(
            root.getDouble("uplink_share_sigma", 0, 0, 10),
            root.getBoolean("random_event_times"),
            root.getDouble("sweep_usage_days", 0, 0, 366)),
        phases);
  }

  private static Subscribers parseSubscribers(JsonFields root) {
    int count = root.getInt("subscribers", 1, 1, MAX_KEY_COUNT);
    JsonFields hot = root.getObject("hot_subscribers");
    int hotCount = hot.getInt("count", 0, 0, count);
    double hotShare = hot.getDouble("share", 0, 0, 1);
    return new Subscribers(
        count,
        root.getDouble("subscriber_zipf_exponent", 0, 0, 10),
        hotCount,
        hotCount == 0 ? 0 : hotShare,
        root.getEnum("subscriber_id_pattern", IdPattern.IMSI),
        root.getInt("rating_groups", 1, 1, MAX_KEY_COUNT / count));
  }

  private static long parseEventTimeStart(JsonFields root) {
    String text = root.getString("event_time_start", "");
    try {
      return text.isEmpty() ? 0 : OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException exception) {
      throw root.createError("event_time_start", "an ISO 8601 timestamp with an offset");
    }
  }

  private static Phase parsePhase(JsonFields phase) {
    phase.requireFields("duration_s", "records_per_s");
    long durationMillis = phase.getSecondsAsMillis("duration_s", 0);
    if (durationMillis == 0) {
      throw phase.createError("duration_s", "at least 0.001");
    }
    return new Phase(
        durationMillis,
        Math.round(phase.getDouble("records_per_s", 0, 0, 1e9) * durationMillis / 1000),
        phase.getEnum("subscriber_order", SubscriberOrder.ZIPF),
        phase.getBoolean("warmup"));
  }

  private static Map<String, Double> parseLimits(JsonFields limitFields) {
    Map<String, Double> limits = new TreeMap<>();
    for (String name : LIMIT_NAMES) {
      if (limitFields.hasField(name)) {
        limits.put(name, limitFields.getDouble(name, 0, 0, Double.MAX_VALUE));
      }
    }
    return limits;
  }
}
