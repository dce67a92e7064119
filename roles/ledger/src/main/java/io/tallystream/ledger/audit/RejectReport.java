package io.tallystream.ledger.audit;

import io.tallystream.ledger.audit.RejectCounter.SiteRejects;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.RefusedSites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What follows from a shard's open rejects and its budget for them. */
public record RejectReport(
    long openCount, long openBytes, RefusedSites refusedSites, List<Alarm> alarms) {
  private static final int MAX_ALARM_SITE_COUNT = 20;
  private static final String CONFLICT_NEXT_STEP =
      "Make the site use a new stream_id. Compare the records with `tally ledger rejects --site %1$d --reason sequence_conflict`. To bill them, run `tally ledger rejects --site %1$d --reason sequence_conflict --bill-anyway --output conflicts-%1$d-%2$d.csv` and then `tally send conflicts-%1$d-%2$d.csv`. Otherwise run `tally ledger dismiss --site %1$d --reason sequence_conflict --to-batch BATCH`, with the batch that the comparison printed.";
  private static final String FULL_NEXT_STEP =
      "Fix the cause, and export with `tally ledger rejects --site %1$d --output rejects-%1$d-%2$d.csv`. Correct that file and run `tally send rejects-%1$d-%2$d.csv`, or keep it and run `tally ledger dismiss --site %1$d --to-batch BATCH`, with the batch that the export printed.";
  private static final String LOW_NEXT_STEP =
      "Before input is refused, export them with `tally ledger rejects --output rejects-%1$d.csv`. Correct that file and run `tally send rejects-%1$d.csv`, or keep it and run `tally ledger dismiss --site ID --to-batch BATCH` for each site, with the batch that the export printed.";
  private static final AlarmType TOTAL_WOULD_RESTART =
      new AlarmType(
          "total_would_restart",
          "`tally ledger rejects` names the field. If no total depends on it, upgrade the job to declare it with allowOverwrite (an output) or allowReset (a private field). Otherwise make the job continue from its output. Then send the rejects again.");

  static RejectReport createReport(String shardName, List<SiteRejects> sites, long budgetBytes) {
    List<SiteRejects> largestFirst =
        sites.stream().sorted(Comparator.comparingLong(SiteRejects::byteCount).reversed()).toList();
    long openBytes = sites.stream().mapToLong(SiteRejects::byteCount).sum();
    List<SiteRejects> refused = selectRefusedSites(largestFirst, budgetBytes);
    String usage =
        "Open rejects take %d of the %d bytes that ledger_reject_bytes and the disks of the ledger and the coordinators allow on %s"
            .formatted(openBytes, budgetBytes, shardName);
    List<Alarm> alarms = new ArrayList<>();
    for (SiteRejects site : refused.subList(0, Math.min(refused.size(), MAX_ALARM_SITE_COUNT))) {
      alarms.add(
          createSiteAlarm(
              "reject_budget_full",
              FULL_NEXT_STEP,
              site,
              "%s, so the input of %d sites is refused. Site %d has %d open rejects."
                  .formatted(usage, refused.size(), site.siteId(), site.count())));
    }
    if (refused.isEmpty() && openBytes > budgetBytes / 4 * 3) {
      long lastBatch = sites.stream().mapToLong(SiteRejects::lastBatch).max().orElseThrow();
      alarms.add(
          new AlarmType("reject_budget_low", LOW_NEXT_STEP.formatted(lastBatch))
              .createAlarm(
                  shardName,
                  "%s; site %d has the most.".formatted(usage, largestFirst.get(0).siteId())));
    }
    List<SiteRejects> conflicting =
        largestFirst.stream().filter(site -> site.conflictCount() > 0).toList();
    String omissionNote =
        conflicting.size() <= MAX_ALARM_SITE_COUNT
            ? ""
            : " %d sites have such rejects there, and only %d have an alarm."
                .formatted(conflicting.size(), MAX_ALARM_SITE_COUNT);
    conflicting.stream()
        .limit(MAX_ALARM_SITE_COUNT)
        .map(
            site ->
                createSiteAlarm(
                    "sequence_conflict",
                    CONFLICT_NEXT_STEP,
                    site,
                    "Site %d reused record ids: %s has %s with reason sequence_conflict.%s"
                        .formatted(
                            site.siteId(),
                            shardName,
                            formatRejectCount(site.conflictCount()),
                            omissionNote)))
        .forEach(alarms::add);
    long restartCount = sites.stream().mapToLong(SiteRejects::restartCount).sum();
    if (restartCount > 0) {
      alarms.add(
          TOTAL_WOULD_RESTART.createAlarm(
              shardName,
              "The job would restart a total after expireAfter or clearState: %s has %s with reason total_would_restart."
                  .formatted(shardName, formatRejectCount(restartCount))));
    }
    return new RejectReport(
        sites.stream().mapToLong(SiteRejects::count).sum(),
        openBytes,
        RefusedSites.newBuilder()
            .addAllSiteIds(refused.stream().map(SiteRejects::siteId).sorted().toList())
            .build(),
        List.copyOf(alarms));
  }

  /**
   * Returns no site below the budget, and otherwise the largest until the others hold half of the
   * budget. That allowance falls to 0 at twice the budget. A site counts with at most one budget,
   * so that its overshoot refuses no other site.
   */
  private static List<SiteRejects> selectRefusedSites(
      List<SiteRejects> largestFirst, long budgetBytes) {
    long remainingBytes =
        largestFirst.stream().mapToLong(site -> Math.min(site.byteCount(), budgetBytes)).sum();
    if (remainingBytes < budgetBytes) {
      return List.of();
    }
    long allowedBytes = Math.max(0, budgetBytes - remainingBytes / 2);
    int refusedCount = 0;
    while (remainingBytes > allowedBytes) {
      remainingBytes -= Math.min(largestFirst.get(refusedCount++).byteCount(), budgetBytes);
    }
    return largestFirst.subList(0, refusedCount);
  }

  private static String formatRejectCount(long count) {
    return count + (count == 1 ? " open reject" : " open rejects");
  }

  /** The export's file name has the last batch, since an export never overwrites an earlier one. */
  private static Alarm createSiteAlarm(
      String code, String nextStepFormat, SiteRejects site, String cause) {
    return new AlarmType(code, nextStepFormat.formatted(site.siteId(), site.lastBatch()))
        .createAlarm("site " + site.siteId(), cause);
  }
}
