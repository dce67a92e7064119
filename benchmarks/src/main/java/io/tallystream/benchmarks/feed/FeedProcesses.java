package io.tallystream.benchmarks.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallystream.benchmarks.system.ClusterUnderTest;
import io.tallystream.benchmarks.system.Commands;
import io.tallystream.benchmarks.traffic.RunPlan;
import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Endpoint;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Starts the feed's processes and collects their output. */
public final class FeedProcesses implements FeedOutput, AutoCloseable {
  static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** A site holds a second descriptor during a failover or a probe; the limit is 20,000. */
  private static final double SITES_PER_PROCESS = 9000;

  private static final double RECORDS_PER_PROCESS_SECOND = 3_000_000;
  private static final double FRAMES_PER_PROCESS_SECOND = 12_000;
  private static final double HTTP_COST_FACTOR = 8;
  private static final List<String> JVM_OPTIONS =
      List.of("-XX:+UseSerialGC", "-Xmn96m", "-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData");
  private static final long POLL_MILLIS = 20;

  private static final class Child {
    final Process process;
    volatile @Nullable FeedMessage lastMessage;
    volatile boolean outputEnded;

    Child(Process process) {
      this.process = process;
    }
  }

  private final List<Child> children = new CopyOnWriteArrayList<>();

  /** Returns the number of single-threaded processes that {@code part} of {@code traffic} needs. */
  private static int computeProcessCount(Traffic traffic, FeedPart part) {
    double recordsPerSecond = traffic.getPeakRecordsPerSecond();
    double framesPerSecond =
        Math.min(recordsPerSecond, traffic.siteCount() * 1000.0 / traffic.frameIntervalMillis());
    double load =
        Math.max(
            recordsPerSecond / RECORDS_PER_PROCESS_SECOND,
            framesPerSecond / FRAMES_PER_PROCESS_SECOND);
    if (traffic.transport() == Traffic.Transport.HTTP) {
      load *= HTTP_COST_FACTOR;
    }
    return (int) Math.ceil(Math.max(load, traffic.siteCount() / SITES_PER_PROCESS) / part.count());
  }

  static String encodeJson(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Starts the processes of {@code part}, and returns when their sites are connected.
   *
   * @param requestedCount the number of processes, or 0 to derive it from the traffic
   * @param cpus a CPU list for {@code taskset}, or the empty string
   */
  public void connectSites(
      RunPlan plan, FeedPart part, ClusterUnderTest cluster, int requestedCount, String cpus)
      throws IOException, InterruptedException {
    Traffic traffic = plan.traffic();
    boolean http = traffic.transport() == Traffic.Transport.HTTP;
    List<Endpoint> receivers =
        cluster.listEndpoints(
            Role.WORKER, http ? NodeSpec::getHttpEndpoint : NodeSpec::getSiteEndpoint);
    // Linux shares the CPUs equally between sessions, and each node has its own.
    List<String> command = new ArrayList<>(Commands.createSessionPrefix());
    command.addAll(Commands.createPinningPrefix(cpus));
    command.addAll(Commands.createJavaCommand(FeedMain.class, JVM_OPTIONS));
    int processCount =
        Math.min(
            requestedCount > 0 ? requestedCount : computeProcessCount(traffic, part),
            part.countSites(traffic.siteCount()));
    for (int index = 0; index < processCount; index++) {
      Child child =
          new Child(
              new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
      children.add(child);
      Thread reader = new Thread(() -> readMessages(child), "feed-output-" + index);
      reader.setDaemon(true);
      reader.start();
      writeLine(
          child,
          encodeJson(
              new FeedConfig(
                  plan,
                  receivers,
                  cluster.findGatewayFile(),
                  part.subdividePart(index, processCount))));
    }
    while (children.stream().anyMatch(child -> child.lastMessage == null)) {
      checkProcesses();
      Thread.sleep(POLL_MILLIS);
    }
  }

  public void startSending(long startEpochMillis) throws IOException {
    for (Child child : children) {
      writeLine(child, Long.toString(startEpochMillis));
    }
  }

  public List<Long> listPids() {
    return children.stream().map(child -> child.process.pid()).toList();
  }

  @Override
  public OptionalLong findScheduledRecords() {
    return OptionalLong.of(sumMessages(FeedMessage::scheduledRecords));
  }

  @Override
  public OptionalLong findAcknowledgedRecords() {
    return OptionalLong.of(sumMessages(FeedMessage::acknowledgedRecords));
  }

  @Override
  public boolean isFinished() throws IOException {
    checkProcesses();
    return listLogs().size() == children.size();
  }

  @Override
  public List<FeedLog> listLogs() {
    List<FeedLog> logs = new ArrayList<>();
    for (Child child : children) {
      FeedMessage message = child.lastMessage;
      if (message != null && message.log() != null) {
        logs.add(message.log());
      }
    }
    return logs;
  }

  @Override
  public void close() {
    // For an exited process, onExit() would wait for whichever process has reused its PID.
    children.stream()
        .map(child -> child.process)
        .filter(Process::isAlive)
        .map(process -> process.destroyForcibly().onExit())
        .toList()
        .forEach(CompletableFuture::join);
  }

  private long sumMessages(ToLongFunction<FeedMessage> getter) {
    long sum = 0;
    for (Child child : children) {
      FeedMessage message = child.lastMessage;
      sum += message == null ? 0 : getter.applyAsLong(message);
    }
    return sum;
  }

  private void checkProcesses() throws IOException {
    for (Child child : children) {
      if (child.outputEnded) {
        throw new IOException(
            "feed process pid=%d failed; its error output is above".formatted(child.process.pid()));
      }
    }
  }

  private static void writeLine(Child child, String line) throws IOException {
    child.process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    child.process.getOutputStream().flush();
  }

  private static void readMessages(Child child) {
    try (BufferedReader reader = child.process.inputReader(UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.startsWith("{")) {
          child.lastMessage = MAPPER.readValue(line, FeedMessage.class);
        } else {
          // The JVM writes its own warnings to standard output.
          System.err.println(line);
        }
      }
    } catch (IOException exception) {
      if (child.process.isAlive() && exception instanceof JsonProcessingException) {
        System.err.println("Cannot parse feed output: " + exception.getMessage());
      }
    } finally {
      child.outputEnded = true;
    }
  }
}
