package io.tallystream.benchmarks.workload;

import java.util.Locale;
import java.util.Set;

/**
 * One scheduled fault. Times count from the start of the first phase.
 *
 * @param count the number of nodes or sites, capped at the number that exist
 * @param maxStallMillis the limit on stalls that overlap the fault, or 0 for the workload's limit
 * @param lookbackMillis the age of the restored disk, or the span of replayed records
 */
public record Fault(
    long atMillis,
    Action action,
    Target target,
    int count,
    long durationMillis,
    long settleMillis,
    long maxStallMillis,
    long lookbackMillis,
    Set<Flag> flags) {

  /** What happens to the target. */
  public enum Action {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE_DISK,
    ROLLBACK_DISK,
    CORRUPT_DISK,
    DISCONNECT_SITES;

    public boolean damagesDisk() {
      return this == WIPE_DISK || this == ROLLBACK_DISK || this == CORRUPT_DISK;
    }
  }

  /** Which processes a fault applies to. */
  public enum Target {
    LEADER,
    COORDINATOR,
    WORKER,
    LEDGER,
    SITES,
    ALL
  }

  /** The boolean fields of a fault. */
  public enum Flag {
    /** The isolated node still receives. */
    ONE_WAY,
    KEEP_LEDGER_REACHABLE,
    KEEP_SITES_REACHABLE,
    /** Reconnecting sites number their new records from 0 under a new stream id. */
    SOURCE_RESTART,
    /** The fault is delayed until a batch is planned and not yet visible. */
    MID_BATCH,
    /** The fault is skipped unless earlier faults are over and the cluster is fully replicated. */
    AWAIT_REPAIR
  }

  public long getEndMillis() {
    return atMillis + durationMillis;
  }

  public boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }

  /** Returns a description such as {@code kill worker}. */
  public String getLabel() {
    return (action + " " + target).toLowerCase(Locale.ROOT);
  }
}
