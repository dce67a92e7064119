package io.tallystream.engine;

import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.protocol.proto.StateImageHeader;
import java.time.Duration;

/**
 * Which keys have expired in one batch, and what becomes of them.
 *
 * @param nowMillis the time with which updated keys are stamped
 * @param horizonMillis a key whose stamp is at most this has expired
 * @param keepsOutput whether an expired key's output fields stay, so that totals never restart
 */
record Expiry(long nowMillis, long horizonMillis, boolean keepsOutput) {
  /**
   * Returns the expiry of the next batch of {@code state}, and records it there. The horizon never
   * moves back, so a longer time to live revives no key, whether or not a sweep has removed it.
   */
  static Expiry advanceExpiry(StateTables state, Program program, OperatorContext context) {
    Pipeline pipeline = program.pipeline;
    long nowMillis = context.getBatchContext().expiryTimeMillis();
    long timeToLiveMillis = pipeline.timeToLive().map(Duration::toMillis).orElse(0L);
    // A record that was acknowledged before its key's time to live ended must find the key's state.
    long plannedUntilMillis = nowMillis - context.getHeader().getTimes().getExpiryDelayMillis();
    long horizonMillis = computeHorizon(plannedUntilMillis, timeToLiveMillis);
    if (context.getPlanRules() == PlanRules.VERSION_1) {
      return new Expiry(nowMillis, horizonMillis, false);
    }
    if (!pipeline.explicitOutput() && !pipeline.restartsOutput()) {
      // An aggregate's output derives from all of its state, so none of it can be dropped.
      horizonMillis = Long.MIN_VALUE;
      timeToLiveMillis = 0;
    }
    StateImageHeader.Expiry previous = state.expiry;
    // A horizon in the future is left from a clock that an operator has reset.
    if (previous != null && previous.getHorizonMillis() < nowMillis) {
      horizonMillis =
          Math.max(
              horizonMillis,
              Math.max(
                  previous.getHorizonMillis(),
                  computeHorizon(plannedUntilMillis, previous.getTimeToLiveMillis())));
    }
    state.expiry =
        horizonMillis == Long.MIN_VALUE
            ? null
            : StateImageHeader.Expiry.newBuilder()
                .setHorizonMillis(horizonMillis)
                .setTimeToLiveMillis(timeToLiveMillis)
                .build();
    return new Expiry(nowMillis, horizonMillis, !pipeline.restartsOutput());
  }

  boolean isActive() {
    return horizonMillis != Long.MIN_VALUE;
  }

  boolean isExpired(long status) {
    return ((status & StateLayout.HAS_STATE) != 0
            || (StateLayout.isOutputFinal(status) && !keepsOutput))
        && StateLayout.getUpdateMillis(status) <= horizonMillis;
  }

  /**
   * Returns whether a key with this status keeps its row, with only its output, once it expires.
   */
  boolean keepsRow(long status) {
    return keepsOutput && (status & StateLayout.HAS_OUTPUT) != 0;
  }

  private static long computeHorizon(long nowMillis, long timeToLiveMillis) {
    return timeToLiveMillis == 0 ? Long.MIN_VALUE : nowMillis - timeToLiveMillis;
  }
}
