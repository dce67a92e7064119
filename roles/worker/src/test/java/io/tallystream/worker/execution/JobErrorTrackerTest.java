package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobErrorTrackerTest {
  @Test
  void reportsAnExceptionOfTheEngineButNotOneOfStorage() {
    Simulator simulator = new Simulator(1);
    List<JobErrorTracker> started = new ArrayList<>();
    simulator
        .createHost("worker")
        .startProcess(environment -> started.add(new JobErrorTracker(environment.getEventLoop())));
    simulator.runUntil("the start", 10_000, () -> !started.isEmpty());
    JobErrorTracker tracker = started.get(0);

    tracker.recordFailure(new UncheckedIOException(new IOException("unreadable block")));
    assertThat(tracker.describeRecentError()).isEmpty();

    tracker.recordFailure(
        catchThrowable(() -> JobErrorTracker.callEngine(() -> Long.valueOf("a record's value"))));
    assertThat(tracker.describeRecentError())
        .startsWith("java.lang.NumberFormatException at ")
        .doesNotContain("a record's value");
  }

  @Test
  void omitsTheMessageOfAnErrorFromTheLog() {
    assertThat(JobErrorTracker.describeFailure(new Error("unknown plan of 26201")))
        .startsWith("java.lang.Error at ")
        .doesNotContain("26201");
  }
}
