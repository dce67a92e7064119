package io.tallystream.simulation;

import io.tallystream.simulation.capacity.LeaderCapacityCommand;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "simulate",
    showDefaultValues = true,
    subcommands = LeaderCapacityCommand.class,
    description = "Runs a whole cluster under random faults, once per seed. Exit 0 if all pass.")
public final class SimulateCommand implements Callable<Integer> {
  private final PrintWriter output;
  private final CoverageReport report = new CoverageReport();

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of consecutive seeds.")
  private long seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failed seeds.")
  private long maxFailureCount = 20;

  @Option(names = "--coverage", description = "Print how often each fault and counter occurred.")
  private boolean printCoverage;

  @Option(names = "--hashes", description = "Print each seed's trace hash.")
  private boolean printHashes;

  @Option(names = "--trace", description = "Print every fault, log line and message.")
  private boolean printTrace;

  @Option(names = "--help", usageHelp = true, description = "Print this help.")
  boolean helpRequested;

  SimulateCommand(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    PrintWriter output = new CommandLine(CommandLine.Model.CommandSpec.create()).getOut();
    System.exit(new CommandLine(new SimulateCommand(output)).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (printTrace) {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "info");
    }
    long startNanos = System.nanoTime();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    ExecutorService pool = Executors.newCachedThreadPool();
    List<Future<?>> workers = new ArrayList<>();
    for (int index = 0; index < (printTrace ? 1 : threadCount); index++) {
      workers.add(pool.submit(() -> runSeeds(nextSeed)));
    }
    pool.shutdown();
    for (Future<?> worker : workers) {
      worker.get();
    }
    if (printCoverage) {
      report.printTable(output);
    }
    report.printSummary(output, (System.nanoTime() - startNanos) / 1e9);
    return report.getFailureCount() == 0 ? 0 : 1;
  }

  CoverageReport getReport() {
    return report;
  }

  private void runSeeds(AtomicLong nextSeed) {
    for (long seed = nextSeed.getAndIncrement();
        seed - firstSeed < seedCount && report.getFailureCount() < maxFailureCount;
        seed = nextSeed.getAndIncrement()) {
      SeedResult result =
          printTrace
              ? SeedResult.runSeed(seed, SimulateCommand::traceMessages, output::println)
              : SeedResult.runSeed(seed);
      report.addResult(result);
      printResult(result);
    }
  }

  private void printResult(SeedResult result) {
    if (printHashes) {
      output.println(result.formatHash());
    }
    Throwable failure = result.failure();
    if (failure != null) {
      output.printf(
          "FAILED %s%n  replay: bin/simulate --seed %d --trace%n",
          failure.getMessage(), result.seed());
      if (seedCount == 1) {
        failure.printStackTrace(output);
      }
    }
  }

  static void traceMessages(SimulationRun run) {
    run.getCluster()
        .getMessageFaults()
        .addDeliveryListener(
            message ->
                run.getSimulator()
                    .writeTrace(
                        () ->
                            "from %s %s"
                                .formatted(
                                    message.sender(),
                                    MessageFormatter.formatValue(message.envelope()))));
  }
}
