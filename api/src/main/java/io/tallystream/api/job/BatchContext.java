package io.tallystream.api.job;

import java.time.zone.ZoneRules;
import java.util.Optional;

/**
 * The values of a batch's plan that functions may depend on.
 *
 * @param planTimeMillis the time at which the batch was cut; it decreases only when an operator
 *     resets a plan time that is in the future
 * @param watermarkMillis the event time that the slowest active stream reached in earlier batches;
 *     {@link Long#MIN_VALUE} before the first record
 * @param expiryTimeMillis the clock of state expiry, which stops during a backlog or an outage;
 *     only its differences have a meaning
 * @param earliestArrivalMillis a lower bound on the time at which the batch's records were offered
 *     to the cluster; measure a record's age from it, so that a backlog makes no record too old
 * @param latestArrivalMillis an upper bound on that time
 * @param zoneRules the logged rules of the job's {@link TimeOptions#TIME_ZONE} option
 */
public record BatchContext(
    long batch,
    long planTimeMillis,
    long watermarkMillis,
    long expiryTimeMillis,
    long earliestArrivalMillis,
    long latestArrivalMillis,
    Optional<ZoneRules> zoneRules) {
  /** Creates the context of a batch whose other times all equal {@code planTimeMillis}. */
  public BatchContext(long batch, long planTimeMillis, long watermarkMillis) {
    this(
        batch,
        planTimeMillis,
        watermarkMillis,
        planTimeMillis,
        planTimeMillis,
        planTimeMillis,
        Optional.empty());
  }
}
