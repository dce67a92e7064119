package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.engine.PartitionState;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.execution.PartitionAttempt.Phase;
import io.tallystream.worker.execution.PartitionAttempt.Task;
import io.tallystream.worker.spill.SpillDirectory;
import io.tallystream.worker.spill.StateCache;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionAttemptTest {
  /** An attempt asks its state only for its size. */
  private static final PartitionState STATE =
      (PartitionState)
          Proxy.newProxyInstance(
              PartitionState.class.getClassLoader(),
              new Class<?>[] {PartitionState.class},
              (proxy, method, arguments) -> 4_096L);

  private final PartitionAttempt attempt = createAttempt();

  private static PartitionAttempt createAttempt() {
    Simulator simulator = new Simulator(1);
    List<StateCache> caches = new ArrayList<>();
    simulator
        .createHost("worker")
        .startProcess(
            environment ->
                caches.add(new StateCache(environment, SpillDirectory.openDirectory(environment))));
    simulator.runUntil("the start", 10_000, () -> !caches.isEmpty());
    return new PartitionAttempt(
        AttemptSpec.newBuilder()
            .setPartition(3)
            .setBootstrap(true)
            .setCheckpoint(CheckpointRef.newBuilder().setBatch(7))
            .build(),
        caches.get(0).createState());
  }

  @ParameterizedTest
  @CsvSource({
    "LOADING, '[LOAD]', -1",
    "BOOTSTRAPPING, '[EXPORT_BOOTSTRAP, READ_LOOKUP_TABLE]', -1",
    "RUNNING, '[REDUCE, CHECKPOINT, ISOLATED_RUN, READ_LOOKUP_TABLE]', 7",
    "ENDED, '[]', 7",
  })
  void allowsTasksByPhase(Phase phase, String expectedTasks, long expectedCommittedBatch) {
    Iterator<Runnable> transitions =
        List.<Runnable>of(attempt::markLoaded, attempt::confirmBootstrap, attempt::markEnded)
            .iterator();
    while (attempt.getPhase() != phase) {
      transitions.next().run();
    }
    assertThat(Arrays.stream(Task.values()).filter(attempt::canStartTask).toList())
        .hasToString(expectedTasks);
    assertThat(attempt.getCommittedBatch()).isEqualTo(expectedCommittedBatch);
  }

  @Test
  void refusesSecondTaskUntilFirstHasFinished() {
    attempt.getState().storeState(STATE);
    attempt.markLoaded();
    attempt.startTask(Task.EXPORT_BOOTSTRAP);
    assertThatThrownBy(() -> attempt.startTask(Task.READ_LOOKUP_TABLE))
        .hasMessage(
            "task=READ_LOOKUP_TABLE cannot start for partition=3 with phase=BOOTSTRAPPING and runningTask=EXPORT_BOOTSTRAP");
    attempt.finishTask();
    assertThat(attempt.canStartTask(Task.READ_LOOKUP_TABLE)).isTrue();
    assertThat(attempt.getProgress(false).getStateBytes()).isEqualTo(4_096);
  }

  @Test
  void staysEndedWhenItsLoadFinishes() {
    attempt.startTask(Task.LOAD);
    attempt.markEnded();
    attempt.markLoaded();
    attempt.confirmBootstrap();
    assertThat(attempt.getPhase()).isEqualTo(Phase.ENDED);
  }
}
