package io.tallystream.engine;

import io.tallystream.api.job.BatchContext;
import io.tallystream.api.job.Window;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.TimeZoneRules;
import io.tallystream.protocol.time.ZoneRulesCodec;
import java.time.zone.ZoneRules;
import java.util.Optional;

/** Turns headers into the contexts that a job's functions read. Not thread-safe. */
final class BatchContexts {
  private final Optional<Window> window;
  private TimeZoneRules encodedZoneRules = TimeZoneRules.getDefaultInstance();
  private Optional<ZoneRules> zoneRules = Optional.empty();

  BatchContexts(Optional<Window> window) {
    this.window = window;
  }

  BatchContext createContext(BatchHeader header) {
    long watermarkMillis =
        header.hasWatermarkMillis() ? header.getWatermarkMillis() : Long.MIN_VALUE;
    if (!header.hasTimes()) {
      return new BatchContext(header.getBatch(), header.getCutTimeMillis(), watermarkMillis);
    }
    BatchTimes times = header.getTimes();
    if (times.hasReopenedFromMillis() && window.isPresent()) {
      // The least watermark that closes every window that starts before reopened_from_millis.
      long closingMillis = window.get().sizeMillis() + window.get().latenessMillis();
      long raisedMillis =
          times.getLoweredWatermarksList().stream()
              .mapToLong(
                  lowered ->
                      Math.min(
                          lowered.getReopenedFromMillis() - 1 + closingMillis,
                          lowered.getPreviousWatermarkMillis()))
              .max()
              .orElse(times.getReopenedFromMillis() - 1 + closingMillis);
      watermarkMillis = Math.max(watermarkMillis, raisedMillis);
    }
    if (!times.getZoneRules().equals(encodedZoneRules)) {
      encodedZoneRules = times.getZoneRules();
      zoneRules =
          times.hasZoneRules()
              ? Optional.of(ZoneRulesCodec.decodeRules(encodedZoneRules))
              : Optional.empty();
    }
    return new BatchContext(
        header.getBatch(),
        header.getCutTimeMillis(),
        watermarkMillis,
        times.getExpiryTimeMillis() - times.getKeyExpiryPauseMillis(),
        times.getEarliestArrivalMillis(),
        times.getLatestArrivalMillis(),
        zoneRules);
  }
}
