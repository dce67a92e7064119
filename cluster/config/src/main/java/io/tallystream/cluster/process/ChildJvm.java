package io.tallystream.cluster.process;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** The command of a JVM in which a node runs job code that may not return. */
public final class ChildJvm {
  /** Read when the node starts, because it needs a native library that a JDK update removes. */
  private static final List<String> INHERITED_OPTIONS =
      ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
          .filter(ChildJvm::isInheritedOption)
          .toList();

  private ChildJvm() {}

  /**
   * Makes this JVM start processes without the JDK's jspawnhelper, which an update removes or
   * replaces by an incompatible one. Call it before the first process is started.
   */
  public static void selectLaunchMechanism() {
    // Java 25 deprecates VFORK.
    System.getProperties()
        .putIfAbsent(
            "jdk.lang.Process.launchMechanism",
            Runtime.version().feature() < 25 ? "VFORK" : "FORK");
  }

  public static ProcessBuilder createCommand(Class<?> mainClass, long heapBytes) {
    List<String> command = new ArrayList<>();
    command.add(findLauncher(Path.of(System.getProperty("java.home")), System.getenv()).toString());
    command.addAll(INHERITED_OPTIONS);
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

  /**
   * Returns the launcher in {@code javaHome} or, if an update has removed it, one from JAVA_HOME or
   * PATH. That must have this JVM's feature version, since valid calls could fail on another.
   */
  static Path findLauncher(Path javaHome, Map<String, String> environment) {
    Path launcher = javaHome.resolve("bin/java");
    if (Files.isExecutable(launcher)) {
      return launcher;
    }
    return Stream.concat(
            Stream.ofNullable(environment.get("JAVA_HOME")).map(home -> Path.of(home, "bin")),
            Arrays.stream(environment.getOrDefault("PATH", "").split(":", -1)).map(Path::of))
        .filter(Path::isAbsolute)
        .map(directory -> directory.resolve("java"))
        .filter(ChildJvm::hasSameFeatureVersion)
        .findFirst()
        .orElse(launcher);
  }

  private static boolean hasSameFeatureVersion(Path launcher) {
    Properties release = new Properties();
    try (InputStream input =
        Files.newInputStream(launcher.toRealPath().resolveSibling("../release"))) {
      release.load(input);
    } catch (IOException absent) {
      return false;
    }
    return release
        .getProperty("JAVA_VERSION", "")
        .matches("\"" + Runtime.version().feature() + "\\D.*");
  }

  /** The job's calls get the stack, modules and system properties that they have in the worker. */
  public static boolean isInheritedOption(String option) {
    return option.matches(
        "-(Xss|XX:ThreadStackSize=|ea|-add-|-enable-|D(?!tallystream\\.|com\\.sun\\.management\\.)).*");
  }
}
