package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.http.HttpServer;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses JVM options for the nodes that share one machine; see journal/jvm-options.md.
 *
 * @param localNodes the nodes on this machine
 */
record JvmSizing(MachineLimits machine, List<NodeSpec> localNodes) {
  private static final long MIB = 1 << 20;

  /** From this many workers on one machine, a JVM's fixed costs outweigh its code's speed. */
  private static final int LEAN_WORKER_COUNT = 40;

  /** Below the limit of compressed object pointers. */
  private static final long MAX_HEAP_BYTES = 30_000 * MIB;

  private static final long MIN_HEAP_BYTES = 256 * MIB;
  private static final long MAX_COORDINATOR_HEAP_BYTES = 4096 * MIB;
  private static final long MIN_RESIDENT_BYTES_PER_NODE = 64 * MIB;
  private static final int MIN_THREADS_PER_NODE = 22;

  /** Two lanes in each direction. */
  private static final int CONNECTIONS_PER_PEER = 4;

  private static final int RESERVED_DESCRIPTORS = 256;

  /** The HTTP connections and the site connections that a node admits whatever its limit. */
  private static final int CLIENT_DESCRIPTORS = HttpServer.MAX_CONNECTIONS + 512;

  /** Code, metadata, thread stacks and socket buffers. */
  private static final long NON_HEAP_BYTES_PER_NODE = 256 * MIB;

  private static final Pattern MAX_HEAP_OPTION =
      Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(\\d{1,12})([kmgKMG]?)");

  private static final Pattern COLLECTOR_OPTION =
      Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");

  boolean isLean(Role role) {
    return role == Role.WORKER && countNodes(Role.WORKER) >= LEAN_WORKER_COUNT;
  }

  /** Returns the options that precede {@code userOptions}, and fit a heap limit among those. */
  List<String> createOptions(Role role, List<String> userOptions) {
    long heapMebibytes = findMaxHeapBytes(userOptions).orElse(computeHeapBytes(role)) / MIB;
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + heapMebibytes + "m");
    // A worker survives a function of its job that exhausts the heap, and otherwise halts itself.
    if (role != Role.WORKER) {
      options.add("-XX:+ExitOnOutOfMemoryError");
    }
    options.add("-Dio.netty.leakDetection.level=disabled");
    // The statistics take a sampling thread, and their file blocks safepoints on a busy disk.
    options.add("-XX:-UsePerfData");
    options.add("-XX:CICompilerCount=" + (isLean(role) ? 1 : 2));
    if (isLean(role)) {
      // The serial collector grows the heap only in full collections.
      long shareMebibytes = machine.memoryBytes() / 4 / MIB / countNodes(role);
      long initialMebibytes =
          Math.min(heapMebibytes, Math.max(32, Math.min(MIN_HEAP_BYTES / MIB, shareMebibytes)));
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-XX:TieredStopAtLevel=1",
              "-XX:ActiveProcessorCount=1",
              // A relocated class data archive is a private copy in every process.
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:ArchiveRelocationMode=0",
              // Periodic JVM work would wake two more threads several times a second.
              "-XX:GuaranteedSafepointInterval=0",
              "-XX:AsyncDeflationInterval=0",
              // Most methods run a few times a second, and would stay interpreted for minutes.
              "-XX:CompileThresholdScaling=0.25",
              "-Xms" + initialMebibytes + "m",
              "-Xmn" + initialMebibytes / 4 + "m",
              "-XX:ReservedCodeCacheSize=32m"));
    } else {
      options.addAll(
          List.of(
              "-XX:+UseG1GC",
              "-XX:ActiveProcessorCount=" + machine.coreCount(),
              "-Xms" + Math.min(heapMebibytes, role == Role.COORDINATOR ? 256 : 512) + "m",
              // The young generation takes the heap's free space, up to a limit. Fresh pages are
              // then first touched by allocation, not inside a collection's pause.
              "-XX:NewSize="
                  + Math.min(heapMebibytes / 4, role == Role.COORDINATOR ? 96 : 256)
                  + "m",
              "-XX:MaxNewSize="
                  + Math.min(heapMebibytes / 4, role == Role.COORDINATOR ? 96 : 1024)
                  + "m",
              // Few old objects change, so the young pause scans dirty cards more cheaply than a
              // thread would.
              "-XX:G1ConcRefinementThreads=0",
              // Less inlining halves the C2 compiler's CPU time.
              "-XX:FreqInlineSize=150",
              "-XX:InlineSmallCode=1000",
              "-XX:MaxInlineLevel=9",
              // Code that runs a few times a second would stay interpreted for a minute.
              "-XX:Tier0InvokeNotifyFreqLog=5",
              "-XX:Tier3InvocationThreshold=40",
              "-XX:Tier3MinInvocationThreshold=20",
              "-XX:Tier3CompileThreshold=400",
              "-XX:ParallelGCThreads=" + Math.min(4, machine.coreCount()),
              "-XX:ConcGCThreads=1"));
      // G1 would otherwise answer short-lived garbage by growing the heap by gigabytes.
      options.add("-XX:GCTimeRatio=1");
      // Memory that the heap returns is faulted in again inside a later collection's pause.
      options.add("-XX:MaxHeapFreeRatio=100");
    }
    if (System.getProperty("os.name").equals("Linux")) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (selectsCollector(userOptions)) {
      options.removeIf(COLLECTOR_OPTION.asMatchPredicate());
    }
    return options;
  }

  /** A JVM refuses two collector options. It also reads options from two environment variables. */
  private static boolean selectsCollector(List<String> userOptions) {
    Stream<String> inheritedOptions =
        Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS")
            .map(name -> System.getenv().getOrDefault(name, ""));
    return Stream.concat(userOptions.stream(), inheritedOptions)
        .anyMatch(COLLECTOR_OPTION.asPredicate());
  }

  /** Throws a {@link ClusterException} that names the limit, if one is too low for the nodes. */
  void checkLimits(int clusterNodeCount) {
    int nodeCount = localNodes.size();
    checkLimit(
        "the open file limit (ulimit -Hn)",
        machine.descriptorLimit(),
        (long) CONNECTIONS_PER_PEER * clusterNodeCount + RESERVED_DESCRIPTORS + CLIENT_DESCRIPTORS);
    checkLimit(
        "the thread limit (kernel.pid_max, kernel.threads-max or the cgroup's pids.max)",
        machine.threadLimit(),
        (long) MIN_THREADS_PER_NODE * nodeCount);
    checkLimit(
        "the memory in MiB",
        machine.memoryBytes() / MIB,
        MIN_RESIDENT_BYTES_PER_NODE * nodeCount / MIB);
  }

  private void checkLimit(String description, long limit, long required) {
    if (limit < required) {
      throw new ClusterException(
          "%s is %d, but %d nodes on this machine need at least %d"
              .formatted(description, limit, localNodes.size(), required));
    }
  }

  private static OptionalLong findMaxHeapBytes(List<String> options) {
    return options.stream()
        .map(MAX_HEAP_OPTION::matcher)
        .filter(Matcher::matches)
        .mapToLong(
            match ->
                Long.parseLong(match.group(1))
                    << (10 * " kmg".indexOf(match.group(2).toLowerCase(Locale.ROOT))))
        .reduce((earlier, later) -> later);
  }

  /**
   * The roles present share, by weight, 85% of the memory, or down to half on a small machine. A
   * maximum is not committed up front.
   */
  private long computeHeapBytes(Role role) {
    int totalWeight =
        localNodes.stream().map(NodeSpec::role).distinct().mapToInt(JvmSizing::getHeapWeight).sum();
    long memoryBytes = machine.memoryBytes();
    long nonHeapBytes = Math.min(memoryBytes / 2, NON_HEAP_BYTES_PER_NODE * localNodes.size());
    long shareBytes =
        Math.min(memoryBytes / 100 * 85, memoryBytes - nonHeapBytes)
            * getHeapWeight(role)
            / totalWeight
            / countNodes(role);
    long maxBytes = role == Role.COORDINATOR ? MAX_COORDINATOR_HEAP_BYTES : MAX_HEAP_BYTES;
    return Math.max(MIN_HEAP_BYTES, Math.min(maxBytes, shareBytes));
  }

  private static int getHeapWeight(Role role) {
    return switch (role) {
      case WORKER -> 14;
      case LEDGER -> 4;
      case COORDINATOR -> 2;
    };
  }

  private long countNodes(Role role) {
    return localNodes.stream().filter(node -> node.role() == role).count();
  }
}
