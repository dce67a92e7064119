package io.tallystream.worker.admission;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The leader's latest commands on the id index, and the sites that they limit. */
public final class AdmissionState {
  private static final AlarmType SITE_LIMITED =
      new AlarmType(
          "site_openings_limited",
          "Make the site number its records consecutively in a few streams, or raise the limit.");

  /** The leader keeps an alarm for a while after its last report. */
  private static final long ALARM_MILLIS = Timeouts.RESTART_MILLIS;

  private static final int MAX_ALARM_COUNT = 20;

  private record LimitedSite(String reason, long deferralMillis) {}

  private final Map<Long, LimitedSite> limitedSites = new LinkedHashMap<>();
  private final CorrectionAllowance correctionAllowance = new CorrectionAllowance();
  private long newIntervalsPerHour;
  private boolean hasSiteReserve;

  public void handlePoll(WorkerPoll poll) {
    newIntervalsPerHour = poll.getNewIntervalsPerHour();
    if (poll.hasOpenRejectCount()) {
      correctionAllowance.setOpenRejectCount(poll.getOpenRejectCount());
    }
    if (poll.hasRefusedSites()) {
      hasSiteReserve = poll.getRefusedSites().getHasSiteReserve();
    }
  }

  public CorrectionAllowance getCorrectionAllowance() {
    return correctionAllowance;
  }

  /** Returns whether a ledger that refuses new sites still has room for a few. */
  public boolean hasSiteReserve() {
    return hasSiteReserve;
  }

  /** Returns the streams and gaps per hour that all sites may open here, or 0 for no limit. */
  public long getNewIntervalsPerHour() {
    return newIntervalsPerHour;
  }

  public void recordLimitedSite(long siteId, String reason, long nowMillis) {
    if (limitedSites.size() < MAX_ALARM_COUNT || limitedSites.containsKey(siteId)) {
      limitedSites.put(siteId, new LimitedSite(reason, nowMillis));
    }
  }

  public List<Alarm> listAlarms(long nowMillis) {
    limitedSites.values().removeIf(site -> nowMillis - site.deferralMillis() > ALARM_MILLIS);
    return limitedSites.entrySet().stream()
        .map(
            site ->
                SITE_LIMITED.createAlarm(
                    site.getKey().toString(),
                    "Input is deferred: %s.".formatted(site.getValue().reason())))
        .toList();
  }
}
