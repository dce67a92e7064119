package io.tallystream.engine;

import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.StateImageHeader;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Which keys have expired in one batch, and what becomes of them.
 *
 * @param nowMillis the time with which updated keys are stamped
 * @param horizonMillis a key whose stamp is at most this has expired
 * @param restartHorizonMillis a key whose stamp is at most this loses its output fields too
 * @param defaultStampMillis the stamp of a key that {@link StateLayout#lacksUpdateTime lacks} one
 */
record Expiry(
    long nowMillis,
    long horizonMillis,
    long restartHorizonMillis,
    OptionalLong defaultStampMillis) {
  static final Expiry NONE = new Expiry(0, Long.MIN_VALUE, Long.MIN_VALUE, OptionalLong.empty());

  /**
   * Returns the expiry of the next batch of {@code state}, and records it there. The horizon never
   * moves back, so a longer time to live revives no key, whether or not a sweep has removed it.
   */
  static Expiry advanceExpiry(StateTables state, Program program, OperatorContext context) {
    Pipeline pipeline = program.pipeline;
    long nowMillis = context.getBatchContext().expiryTimeMillis();
    long timeToLiveMillis = pipeline.timeToLive().map(Duration::toMillis).orElse(0L);
    long plannedUntilMillis = getPlannedUntilMillis(context);
    long horizonMillis = computeHorizon(plannedUntilMillis, timeToLiveMillis);
    if (context.getPlanRules() == PlanRules.VERSION_1) {
      return new Expiry(nowMillis, horizonMillis, horizonMillis, OptionalLong.empty());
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
    StateImageHeader.Expiry.Builder next =
        StateImageHeader.Expiry.newBuilder()
            .setHorizonMillis(horizonMillis)
            .setTimeToLiveMillis(timeToLiveMillis);
    long restartHorizonMillis = pipeline.restartsOutput() ? horizonMillis : Long.MIN_VALUE;
    OptionalLong defaultStampMillis = OptionalLong.empty();
    // Only with explicit output can the horizon be that of an earlier version's expireAfter.
    if (pipeline.restartsOutput()
        && pipeline.explicitOutput()
        && context.getPlanRules().isAtLeast(PlanRules.VERSION_3)) {
      next.setRestart(advanceRestart(previous, nowMillis, plannedUntilMillis, timeToLiveMillis));
      restartHorizonMillis = next.getRestart().getHorizonMillis();
      defaultStampMillis = OptionalLong.of(next.getRestart().getSinceMillis());
    }
    if (dependsOnSite(program, context.getHeader())) {
      if (previous != null && previous.getHorizonMillis() < nowMillis) {
        next.addAllSnapshots(listSnapshots(previous, pipeline));
      }
      if (next.getSnapshotsCount() == 0
          || (previous != null && previous.getTimeToLiveMillis() != timeToLiveMillis)) {
        next.addSnapshots(
            StateImageHeader.ExpirySnapshot.newBuilder()
                .setTimeMillis(nowMillis)
                .setHorizonMillis(horizonMillis)
                .setRestartHorizonMillis(restartHorizonMillis));
      }
    }
    state.expiry = horizonMillis == Long.MIN_VALUE ? null : next.build();
    return new Expiry(nowMillis, horizonMillis, restartHorizonMillis, defaultStampMillis);
  }

  /** The horizons of the last batch without waiting sites are lower bounds at every time. */
  private static List<StateImageHeader.ExpirySnapshot> listSnapshots(
      StateImageHeader.Expiry previous, Pipeline pipeline) {
    if (previous.getSnapshotsCount() > 0) {
      return previous.getSnapshotsList();
    }
    long implicitRestartMillis =
        pipeline.explicitOutput() ? Long.MIN_VALUE : previous.getHorizonMillis();
    return List.of(
        StateImageHeader.ExpirySnapshot.newBuilder()
            .setHorizonMillis(previous.getHorizonMillis())
            .setRestartHorizonMillis(
                previous.hasRestart()
                    ? previous.getRestart().getHorizonMillis()
                    : implicitRestartMillis)
            .build());
  }

  private static StateImageHeader.Restart.Builder advanceRestart(
      StateImageHeader.@Nullable Expiry previous,
      long nowMillis,
      long plannedUntilMillis,
      long timeToLiveMillis) {
    long horizonMillis = computeHorizon(plannedUntilMillis, timeToLiveMillis);
    if (previous == null || !previous.hasRestart() || previous.getHorizonMillis() >= nowMillis) {
      return StateImageHeader.Restart.newBuilder()
          .setSinceMillis(nowMillis)
          .setHorizonMillis(horizonMillis);
    }
    long previousHorizonMillis =
        Math.max(
            previous.getRestart().getHorizonMillis(),
            computeHorizon(plannedUntilMillis, previous.getTimeToLiveMillis()));
    return previous.getRestart().toBuilder()
        .setHorizonMillis(Math.max(horizonMillis, previousHorizonMillis));
  }

  /** Returns whether the expiry that a record sees in this batch depends on its site. */
  static boolean dependsOnSite(Program program, BatchHeader header) {
    return program.layout.hasStatus && header.getTimes().getWaitingSitesCount() > 0;
  }

  /**
   * Returns this expiry as of the earlier expiry time {@code timeMillis}. The horizons are constant
   * for a while after an upgrade to a longer time to live, so the snapshots in {@code state} bound
   * them from below.
   */
  Expiry rewindTime(long timeMillis, StateTables state) {
    Expiry rewound = subtractElapsedTime(timeMillis);
    if (state.expiry == null) {
      return rewound;
    }
    for (StateImageHeader.ExpirySnapshot snapshot : state.expiry.getSnapshotsList()) {
      Expiry bound =
          new Expiry(
                  snapshot.getTimeMillis(),
                  snapshot.getHorizonMillis(),
                  snapshot.getRestartHorizonMillis(),
                  defaultStampMillis)
              .subtractElapsedTime(timeMillis);
      rewound =
          new Expiry(
              rewound.nowMillis,
              Math.max(rewound.horizonMillis, bound.horizonMillis),
              Math.max(rewound.restartHorizonMillis, bound.restartHorizonMillis),
              defaultStampMillis);
    }
    return rewound;
  }

  private Expiry subtractElapsedTime(long timeMillis) {
    long delayMillis = Math.max(0, nowMillis - timeMillis);
    return new Expiry(
        nowMillis - delayMillis,
        isActive() ? horizonMillis - delayMillis : horizonMillis,
        restartHorizonMillis == Long.MIN_VALUE
            ? restartHorizonMillis
            : restartHorizonMillis - delayMillis,
        defaultStampMillis);
  }

  boolean isActive() {
    return horizonMillis != Long.MIN_VALUE;
  }

  boolean isExpired(long status) {
    return ((status & StateLayout.HAS_STATE) != 0
            && StateLayout.getUpdateMillis(status) <= horizonMillis)
        || isRestarted(status);
  }

  /**
   * Returns whether a key with this status keeps its row, with only its output, once it expires.
   */
  boolean keepsRow(long status) {
    return (status & StateLayout.HAS_OUTPUT) != 0 && !isRestarted(status);
  }

  boolean isRestarted(long status) {
    if (defaultStampMillis.isPresent() && StateLayout.hasOnlyOutput(status)) {
      long stampMillis =
          StateLayout.lacksUpdateTime(status)
              ? defaultStampMillis.getAsLong()
              : StateLayout.getUpdateMillis(status);
      return stampMillis <= restartHorizonMillis;
    }
    return ((status & StateLayout.HAS_STATE) != 0
            || StateLayout.isOutputFinal(status)
            || StateLayout.isLossMarker(status))
        && StateLayout.getUpdateMillis(status) <= restartHorizonMillis;
  }

  /**
   * A record that was acknowledged before its key's time to live ended must find the key's state.
   */
  static long getPlannedUntilMillis(OperatorContext context) {
    return context.getBatchContext().expiryTimeMillis()
        - context.getHeader().getTimes().getExpiryDelayMillis();
  }

  static long computeHorizon(long nowMillis, long timeToLiveMillis) {
    return timeToLiveMillis == 0 ? Long.MIN_VALUE : nowMillis - timeToLiveMillis;
  }
}
