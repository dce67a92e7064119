package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.runtime.Simulator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Concurrent sends of files without ids. {@code -Dfile.seeds=N} sets the number of runs. */
class FileRegistryTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("file.seeds", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void billsOnlyRegisteredRowsUnderRandomFaults(long seed) {
    SimulationRun run = SimulationRun.drawRun(new Simulator(seed));
    run.getWorkload().startFileSenders();
    run.runWithRandomFaults(
        () -> {
          // A short run may end before two updates have competed.
          run.getWorkload().setProducing(true);
          run.waitUntil(
              "a conflict of two updates",
              () -> run.getCoverage().containsKey("file_update_conflict"));
          run.finishRun();
        });

    assertThat(run.getCoverage())
        .containsKeys("file_registered", "file_update_conflict", "file_refused", "file_resent");
  }
}
