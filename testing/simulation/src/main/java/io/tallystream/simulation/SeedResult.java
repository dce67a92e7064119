package io.tallystream.simulation;

import io.tallystream.simulation.runtime.Simulator;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure the violation, or null if the seed passed
 */
public record SeedResult(
    long seed,
    @Nullable Throwable failure,
    long traceHash,
    long simulatedMillis,
    long eventCount,
    Map<String, Long> coverage) {
  public static SeedResult runSeed(long seed) {
    return runSeed(seed, run -> {}, null);
  }

  String formatHash() {
    return "seed=%d traceHash=%016x".formatted(seed, traceHash);
  }

  /** {@code observer} may add listeners, which must not change the run. */
  static SeedResult runSeed(
      long seed, Consumer<SimulationRun> observer, @Nullable Consumer<String> traceListener) {
    Simulator simulator = new Simulator(seed);
    if (traceListener != null) {
      simulator.setTraceListener(traceListener);
    }
    SimulationRun run = SimulationRun.drawRun(simulator);
    observer.accept(run);
    Throwable failure = null;
    try {
      run.runWithRandomFaults();
    } catch (AssertionError | RuntimeException e) {
      failure = e;
    }
    return new SeedResult(
        seed,
        failure,
        simulator.getTraceHash(),
        simulator.getNowMillis(),
        simulator.getEventCount(),
        run.getCoverage());
  }
}
