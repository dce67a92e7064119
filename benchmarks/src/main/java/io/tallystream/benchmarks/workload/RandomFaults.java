package io.tallystream.benchmarks.workload;

import io.tallystream.benchmarks.workload.Fault.Action;
import io.tallystream.benchmarks.workload.Fault.Flag;
import io.tallystream.benchmarks.workload.Fault.Target;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Draws a fault schedule from the workload's seed. Crashes, pauses and partitions may overlap. Disk
 * damage applies to one node and only after repair has finished, as the fault model requires.
 */
final class RandomFaults {
  private static final List<Action> WEIGHTED_ACTIONS =
      List.of(
          Action.KILL,
          Action.KILL,
          Action.KILL,
          Action.PAUSE,
          Action.PAUSE,
          Action.ISOLATE,
          Action.ISOLATE,
          Action.WIPE_DISK,
          Action.ROLLBACK_DISK,
          Action.CORRUPT_DISK,
          Action.DISCONNECT_SITES);
  private static final List<Target> WEIGHTED_TARGETS =
      List.of(
          Target.WORKER,
          Target.WORKER,
          Target.WORKER,
          Target.LEADER,
          Target.LEADER,
          Target.COORDINATOR,
          Target.LEDGER);
  private static final int ALL_NODES_ONE_IN = 15;
  private static final long MAX_LOOKBACK_MILLIS = 10_000;

  private RandomFaults() {}

  static List<Fault> drawFaults(JsonFields fields, Traffic traffic) {
    long startMillis = fields.getSecondsAsMillis("start_s", 0);
    long meanGapMillis = Math.max(100, fields.getSecondsAsMillis("mean_gap_s", 20_000));
    long maxDurationMillis = fields.getSecondsAsMillis("max_duration_s", 10_000);
    List<Action> actions = new ArrayList<>(WEIGHTED_ACTIONS);
    for (Action action : Action.values()) {
      if (fields.getBoolean("skip_" + JsonFields.toJsonName(action))) {
        actions.removeIf(action::equals);
      }
    }
    Random random = new Random(traffic.seed());
    List<Fault> faults = new ArrayList<>();
    long atMillis = startMillis;
    while (!actions.isEmpty() && atMillis + maxDurationMillis < traffic.getDurationMillis()) {
      Action action = actions.get(random.nextInt(actions.size()));
      long durationMillis = random.nextLong(maxDurationMillis + 1);
      faults.add(drawFault(random, action, atMillis, durationMillis, traffic.siteCount()));
      atMillis += random.nextLong(2 * meanGapMillis);
    }
    return faults;
  }

  private static Fault drawFault(
      Random random, Action action, long atMillis, long durationMillis, int siteCount) {
    Target target = WEIGHTED_TARGETS.get(random.nextInt(WEIGHTED_TARGETS.size()));
    int count = 1;
    Set<Flag> flags = EnumSet.noneOf(Flag.class);
    List<Flag> optionalFlags = List.of(Flag.MID_BATCH);
    if (action.damagesDisk()) {
      flags.add(Flag.AWAIT_REPAIR);
    } else if (action == Action.DISCONNECT_SITES) {
      target = Target.SITES;
      count = 1 + random.nextInt(siteCount);
      optionalFlags = List.of(Flag.SOURCE_RESTART);
    } else if (action == Action.ISOLATE) {
      optionalFlags =
          List.of(
              Flag.MID_BATCH, Flag.ONE_WAY, Flag.KEEP_LEDGER_REACHABLE, Flag.KEEP_SITES_REACHABLE);
    } else if (random.nextInt(ALL_NODES_ONE_IN) == 0) {
      target = Target.ALL;
      count = Integer.MAX_VALUE;
    } else if (random.nextInt(4) == 0) {
      count = 2;
    }
    for (Flag flag : optionalFlags) {
      if (random.nextBoolean()) {
        flags.add(flag);
      }
    }
    boolean hasLookback = action == Action.ROLLBACK_DISK || action == Action.DISCONNECT_SITES;
    return new Fault(
        atMillis,
        action,
        target,
        count,
        durationMillis,
        FaultParser.DEFAULT_SETTLE_MILLIS,
        0,
        hasLookback ? random.nextLong(MAX_LOOKBACK_MILLIS) : 0,
        flags);
  }
}
