package io.tallystream.cluster;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command of a JVM in which a node runs job code that may not return. */
public final class ChildJvm {
  private ChildJvm() {}

  public static ProcessBuilder createCommand(Class<?> mainClass, long heapBytes) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(ChildJvm::isInheritedOption)
        .forEach(command::add);
    command.addAll(
        List.of(
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-Xmx" + (heapBytes >> 20) + "m",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName()));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    // Their options are among the input arguments, and may name a port that the node has bound.
    List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .forEach(builder.environment()::remove);
    return builder;
  }

  /** The job's calls get the stack, modules and system properties that they have in the worker. */
  public static boolean isInheritedOption(String option) {
    return option.matches(
        "-(Xss|XX:ThreadStackSize=|ea|-add-|-enable-|D(?!tallystream\\.|com\\.sun\\.management\\.)).*");
  }
}
