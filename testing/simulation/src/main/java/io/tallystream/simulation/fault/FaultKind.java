package io.tallystream.simulation.fault;

/** The faults that a seed chooses from. */
enum FaultKind {
  KILL(4),
  POWER_LOSS(4),
  POWER_LOSS_EVERYWHERE(1),
  CRASH_IN_TASK(4),
  CRASH_IN_RECOVERY(2),
  PAUSE(4),
  ISOLATION(3),
  ONE_WAY_ISOLATION(2),
  ISOLATION_EXCEPT_FROM_LEDGER(1),
  BROKEN_LINK(2),
  SLOW_LINK(1),
  NARROW_LINK(2),
  LARGE_PACKET_LOSS(2),
  CONNECTION_RESET(2),
  UNRELIABLE_MESSAGES(2),
  WITHHELD_MESSAGES(3),
  STRAGGLER(2),
  BUSY_EVENT_LOOP(2),
  CLOCK_JUMP(1),
  SLOW_DISK(1),
  NARROW_DISK(1),
  STALLED_DISK(2),
  FAILING_DISK(2),
  FULL_DISK(1),
  DISK_DAMAGE(6),
  RESIZE(2),
  LEDGER_OR_COORDINATOR_CHANGE(2),
  UPGRADE(1),
  DISAGREEING_FILE(1),
  INGEST_LIMITS(1),
  SITE_RESTART(1),
  SITE_ISOLATION(1);

  private final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }

  /** Returns the relative frequency in a run that enables this kind. */
  int getWeight() {
    return weight;
  }
}
