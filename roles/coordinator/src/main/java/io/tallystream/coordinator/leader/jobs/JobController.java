package io.tallystream.coordinator.leader.jobs;

import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.ControlCommand;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The leader's side of control commands, job upgrades and the quarantine of poison records. */
public final class JobController {
  private final ControlCommandQueue commands;
  private final ReplanProposer replans;
  private final IdleLoadAborter idleLoads;
  private final Runnable onReplanned;

  public JobController(
      Metadata metadata,
      ControlCommandQueue commands,
      ReplanProposer replans,
      Runnable onReplanned) {
    this.commands = commands;
    this.replans = replans;
    this.onReplanned = onReplanned;
    idleLoads = new IdleLoadAborter(metadata, commands);
  }

  public List<String> listPendingCommands() {
    return commands.listPendingTypes();
  }

  public boolean isPending(String commandId) {
    return commands.isPending(commandId);
  }

  public void submitCommand(ControlCommand command, Consumer<OptionalLong> onResult) {
    commands.submitCommand(command, onResult);
    replanIfDue();
  }

  /** See {@link ControlCommandQueue#cancelIfBlocked}. */
  public List<String> cancelIfBlocked(ControlCommand command, long nowMillis) {
    return commands.cancelIfBlocked(command, nowMillis);
  }

  public void replanIfDue() {
    replans.proposeIfDue(onReplanned);
  }

  public void runBackgroundRound(long nowMillis) {
    commands.completePlanned();
    idleLoads.abortIfDue(nowMillis);
  }

  public void stop() {
    commands.failAll();
  }
}
