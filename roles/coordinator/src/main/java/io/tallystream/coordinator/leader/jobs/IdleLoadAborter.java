package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.LookupTableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Frees the workers' memory of the loads that an upgrade has ended or whose command has stopped.
 */
public final class IdleLoadAborter {
  /** Before its last chunk, a load may scan the table and the ledger. */
  private static final long IDLE_TIMEOUT_MILLIS = 600_000;

  private final Metadata metadata;
  private final ControlCommandQueue commands;
  private final Map<LookupTableState, Long> abortMillisByLoad = new HashMap<>();

  public IdleLoadAborter(Metadata metadata, ControlCommandQueue commands) {
    this.metadata = metadata;
    this.commands = commands;
  }

  public void abortIfDue(long nowMillis) {
    JobRegistry registry = metadata.getJobRegistry();
    List<LookupTableState> loads = registry.listIncompleteLoads();
    abortMillisByLoad.keySet().retainAll(loads);
    for (LookupTableState load : loads) {
      long delayMillis = load.getNextChunkIndex() == 0 ? 0 : IDLE_TIMEOUT_MILLIS;
      if (nowMillis >= abortMillisByLoad.computeIfAbsent(load, absent -> nowMillis + delayMillis)) {
        abortMillisByLoad.put(load, nowMillis + IDLE_TIMEOUT_MILLIS);
        commands.submitCommand(
            JobCommands.createLoadAbort(
                load.getTableName(), load.getLoadId(), registry.getVersion().getNumber()),
            batch -> {});
      }
    }
  }
}
