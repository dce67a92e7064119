package io.tallystream.worker.execution;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StateRequest;
import io.tallystream.protocol.proto.StateResponse;
import io.tallystream.protocol.proto.StateSource;
import io.tallystream.protocol.proto.WarmStateCommand;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the states that this worker would take over a few batches behind their standby, so that a
 * takeover reads only the last changes. Nothing depends on them. Runs on the main event loop.
 */
final class WarmStates {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmStates.class);

  /** A state is updated when it lacks this many batches. */
  private static final int UPDATE_INTERVAL_BATCHES = 8;

  private static final int MAX_CONCURRENT_UPDATES = 2;

  /** One partition's replica, which a task owns while it is {@link #applying}. */
  private static final class WarmState {
    final int partition;
    final StateReplica replica = new StateReplica();
    StateSource source = StateSource.getDefaultInstance();
    long commandMillis;

    /** The last batch that was requested, whether or not it arrived. */
    long requestedBatch = -UPDATE_INTERVAL_BATCHES;

    /** What the replica holds; null if nothing. */
    @Nullable StateSource base;

    boolean updating;
    boolean applying;

    WarmState(int partition) {
      this.partition = partition;
    }
  }

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private final Runnable onApplied;
  private final Map<Integer, WarmState> statesByPartition = new TreeMap<>();
  private int runningCount;

  WarmStates(ExecutorContext context, AttemptSet attempts, Runnable onApplied) {
    this.context = context;
    this.attempts = attempts;
    this.onApplied = onApplied;
  }

  /**
   * A state outlasts its command for a while, since the command ends with the loss that needs it.
   */
  void applyCommands(List<WarmStateCommand> commands) {
    long nowMillis = context.getMonotonicMillis();
    for (WarmStateCommand command : commands) {
      for (int partition : command.getPartitionsList()) {
        WarmState state = statesByPartition.computeIfAbsent(partition, WarmState::new);
        state.source = command.getSource();
        state.commandMillis = nowMillis;
      }
    }
    statesByPartition
        .values()
        .removeIf(
            state ->
                nowMillis - state.commandMillis > Timeouts.LOSS_MILLIS
                    || (context.stateCache().hasSpilledStates()
                        && attempts.findAttempt(state.partition) == null));
    context
        .getMetric(
            "warm_states", "Partitions of other workers whose state this worker keeps ready.")
        .set(statesByPartition.size());
    startUpdates();
  }

  /** Returns whether a task is changing the state of {@code partition}. */
  boolean isApplying(int partition) {
    WarmState state = statesByPartition.get(partition);
    return state != null && state.applying;
  }

  /**
   * Returns what the replica of {@code partition} holds. It stays while the partition has an
   * attempt.
   */
  Optional<StateSource> findBase(int partition) {
    return Optional.ofNullable(statesByPartition.get(partition)).map(state -> state.base);
  }

  /**
   * Removes the state of {@code partition}, and returns its replica if it holds {@code base}, or
   * else an empty one.
   */
  StateReplica takeReplica(int partition, StateSource base) {
    WarmState state = statesByPartition.remove(partition);
    return state != null && !state.applying && base.equals(state.base)
        ? state.replica
        : new StateReplica();
  }

  /** The oldest state goes first, so that none falls behind when the updates are slow. */
  private void startUpdates() {
    statesByPartition.values().stream()
        .filter(
            state ->
                state.source.getBatch() - state.requestedBatch >= UPDATE_INTERVAL_BATCHES
                    && !state.updating
                    && attempts.findAttempt(state.partition) == null)
        .sorted(Comparator.comparingLong(state -> state.requestedBatch))
        .limit((long) MAX_CONCURRENT_UPDATES - runningCount)
        .toList()
        .forEach(this::requestChanges);
  }

  private void requestChanges(WarmState state) {
    StateSource source = state.source;
    StateRequest.Builder request =
        StateRequest.newBuilder().setPartition(state.partition).setSource(source);
    // The first update of each partition comes at another time, and so do all later ones.
    state.requestedBatch =
        source.getBatch()
            - (state.base == null
                ? context.environment().getRandom().nextInt(UPDATE_INTERVAL_BATCHES)
                : 0);
    if (state.base != null) {
      request.setBase(state.base);
    }
    state.updating = true;
    runningCount++;
    sendRequest(state, request.build());
  }

  private void sendRequest(WarmState state, StateRequest request) {
    StateSource source = request.getSource();
    context
        .messenger()
        .getRequests()
        .sendRequest(
            new Requests.Target(source.getNode(), Priority.SPARE_COPY, Requests.Deadline.LONG),
            Envelope.newBuilder().setStateRequest(request),
            response -> applyChanges(state, source, response.getStateResponse()),
            () -> finishUpdate(state));
  }

  private void applyChanges(WarmState state, StateSource source, StateResponse response) {
    if (!response.getFound() || attempts.findAttempt(state.partition) != null) {
      finishUpdate(state);
      return;
    }
    state.applying = true;
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            () -> {
              response
                  .getChunksList()
                  .forEach(chunk -> state.replica.applyChanges(ByteStrings.toSlice(chunk), null));
              return source;
            },
            applied -> {
              state.base = response.hasNextPosition() ? null : applied;
              if (response.hasNextPosition() && attempts.findAttempt(state.partition) == null) {
                state.applying = false;
                sendRequest(
                    state,
                    StateRequest.newBuilder()
                        .setPartition(state.partition)
                        .setSource(source)
                        .setPosition(response.getNextPosition())
                        .build());
              } else {
                finishUpdate(state);
              }
            },
            failure -> {
              LOGGER.warn(
                  "Cannot update the warm state of partition={}: {}",
                  state.partition,
                  JobErrorTracker.describeFailure(failure));
              state.base = null;
              finishUpdate(state);
            });
  }

  private void finishUpdate(WarmState state) {
    boolean awaited = state.applying && attempts.findAttempt(state.partition) != null;
    state.applying = false;
    state.updating = false;
    runningCount--;
    startUpdates();
    if (awaited) {
      onApplied.run();
    }
  }
}
