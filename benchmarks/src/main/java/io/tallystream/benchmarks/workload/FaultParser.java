package io.tallystream.benchmarks.workload;

import io.tallystream.benchmarks.workload.Fault.Action;
import io.tallystream.benchmarks.workload.Fault.Flag;
import io.tallystream.benchmarks.workload.Fault.Target;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Parses one element of a workload's {@code faults}. */
final class FaultParser {
  static final long DEFAULT_SETTLE_MILLIS = 5000;

  private FaultParser() {}

  /** Returns the fault and its repetitions. Without {@code duration_s} it lasts to the end. */
  static List<Fault> parseFault(JsonFields fields, long runMillis) {
    fields.requireFields("at_s", "action");
    long atMillis = fields.getSecondsAsMillis("at_s", 0);
    if (atMillis > runMillis) {
      throw fields.createError("at_s", "at most the phases' duration, " + runMillis / 1000.0);
    }
    Action action = fields.getEnum("action", Action.KILL);
    if (action != Action.DISCONNECT_SITES) {
      fields.requireFields("target");
    }
    Target target = fields.getEnum("target", Target.SITES);
    Set<Flag> flags = parseFlags(fields, action);
    if (action == Action.DISCONNECT_SITES) {
      if (target != Target.SITES && target != Target.ALL) {
        throw fields.createError("target", "sites for action disconnect_sites");
      }
      target = Target.SITES;
    } else if (target == Target.SITES) {
      if (action.damagesDisk()) {
        throw fields.createError("target", "a node, since sites have no data directory");
      }
      // A receiver sees a killed, paused or isolated site as one that stops sending.
      if (action == Action.KILL) {
        flags.add(Flag.SOURCE_RESTART);
      }
      action = Action.DISCONNECT_SITES;
    }
    int defaultCount = target == Target.SITES || target == Target.ALL ? Integer.MAX_VALUE : 1;
    int count = fields.getInt("count", defaultCount, 1, Integer.MAX_VALUE);
    long durationMillis = fields.getSecondsAsMillis("duration_s", runMillis - atMillis);
    long settleMillis = fields.getSecondsAsMillis("settle_s", DEFAULT_SETTLE_MILLIS);
    long maxStallMillis = fields.getLong("max_stall_ms", 0, 1, Long.MAX_VALUE);
    long lookbackMillis =
        switch (action) {
          case ROLLBACK_DISK -> fields.getSecondsAsMillis("rollback_s", 10_000);
          case DISCONNECT_SITES -> fields.getSecondsAsMillis("replay_acked_s", 0);
          default -> 0;
        };
    long repeatMillis = fields.getSecondsAsMillis("repeat_every_s", 0);
    List<Fault> faults = new ArrayList<>();
    do {
      faults.add(
          new Fault(
              atMillis,
              action,
              target,
              count,
              durationMillis,
              settleMillis,
              maxStallMillis,
              lookbackMillis,
              flags));
      atMillis += repeatMillis;
    } while (repeatMillis > 0 && atMillis + durationMillis < runMillis);
    return faults;
  }

  private static Set<Flag> parseFlags(JsonFields fields, Action action) {
    Set<Flag> flags = EnumSet.noneOf(Flag.class);
    for (Flag flag : Flag.values()) {
      boolean applicable =
          switch (flag) {
            case ONE_WAY, KEEP_LEDGER_REACHABLE, KEEP_SITES_REACHABLE -> action == Action.ISOLATE;
            case SOURCE_RESTART -> action == Action.DISCONNECT_SITES;
            case MID_BATCH, AWAIT_REPAIR -> action != Action.DISCONNECT_SITES;
          };
      if (applicable && fields.getBoolean(JsonFields.toJsonName(flag))) {
        flags.add(flag);
      }
    }
    return flags;
  }
}
