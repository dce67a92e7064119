package io.tallystream.benchmarks.measure;

import io.tallystream.benchmarks.feed.RunClock;
import io.tallystream.benchmarks.system.Commands;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Records nodes with Java Flight Recorder from the end of the warm-up to the end of the load. */
public final class Profiler {
  /** Makes samples name the inlined method that was running. */
  public static final List<String> JVM_OPTIONS =
      List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:+DebugNonSafepoints");

  private static final int NODES_PER_ROLE = 3;

  private Profiler() {}

  /** Starts recordings that write {@code NAME.jfr} in {@code outputDirectory} when they end. */
  public static void startRecordings(
      LocalCluster cluster, TrafficModel model, RunClock clock, Path outputDirectory)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(outputDirectory).toAbsolutePath();
    clock.sleepUntil(model.getFirstMeasuredMillis());
    for (Role role : Role.values()) {
      for (NodeSpec node :
          cluster.getConfig().spec().getNodes(role).stream().limit(NODES_PER_ROLE).toList()) {
        Optional<ProcessHandle> process = cluster.findProcess(node.name());
        long seconds = (model.getTraffic().getDurationMillis() - clock.getMillis()) / 1000 - 1;
        if (process.isPresent() && seconds > 0) {
          Commands.runCommand(
              List.of(
                  Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                  Long.toString(process.get().pid()),
                  "JFR.start",
                  "settings=profile",
                  "duration=" + seconds + "s",
                  "filename=\"" + directory.resolve(node.name() + ".jfr") + "\""),
              "");
        }
      }
    }
  }
}
