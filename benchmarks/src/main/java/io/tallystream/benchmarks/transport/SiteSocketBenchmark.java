package io.tallystream.benchmarks.transport;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU per site frame: each connection sends one frame a second, and the receiver
 * acknowledges it 2 ms later, as after a group commit. Run one process with the arguments {@code
 * receiver PORT POLL_INTERVAL_MS} and another with {@code sender PORT POLL_INTERVAL_MS SITE_COUNT}.
 * For TLS, set the system property {@code credential} to a worker's and a gateway's file.
 */
public final class SiteSocketBenchmark {
  private static final int FRAME_BYTES = 800;
  private static final long WARMUP_MILLIS = 25_000;
  private static final long MEASURED_MILLIS = 8_000;

  private final ProcessEnvironment environment;
  private final EventLoop loop;
  private final AtomicLong frameCount = new AtomicLong();
  private final Recorder latencyMicros = new Recorder(2);
  private final List<Runnable> pendingAcknowledgements = new ArrayList<>();
  private long sentCount;

  private SiteSocketBenchmark(@Nullable Credential credential) {
    environment = ProcessEnvironment.createForClient("benchmark", credential);
    loop = environment.getEventLoop();
  }

  public static void main(String[] arguments) throws InterruptedException, IOException {
    String credentialFile = System.getProperty("credential");
    SiteSocketBenchmark benchmark =
        new SiteSocketBenchmark(
            credentialFile == null ? null : Credential.readFile(Path.of(credentialFile)));
    Endpoint endpoint = new Endpoint("127.0.0.1", Integer.parseInt(arguments[1]));
    benchmark.environment.setSitePollIntervalMillis(Long.parseLong(arguments[2]));
    if (arguments[0].equals("receiver")) {
      benchmark.loop.execute(() -> benchmark.startReceiver(endpoint));
    } else {
      benchmark.loop.schedule(
          500, () -> benchmark.startSender(endpoint, Integer.parseInt(arguments[3])));
    }
    benchmark.printFigures(arguments[0]);
  }

  private void printFigures(String role) throws InterruptedException {
    Thread.sleep(WARMUP_MILLIS);
    latencyMicros.reset();
    long startNanos = ProcessCpu.getCpuNanos();
    long startCount = frameCount.get();
    Thread.sleep(MEASURED_MILLIS);
    long frames = frameCount.get() - startCount;
    Histogram latency = latencyMicros.getIntervalHistogram();
    System.out.print(
        String.format(
            "%s frames=%d cpu_us_per_frame=%.1f ack_p50_ms=%.1f ack_p99_ms=%.1f%n",
            role,
            frames,
            (ProcessCpu.getCpuNanos() - startNanos) / 1e3 / frames,
            latency.getValueAtPercentile(50) / 1e3,
            latency.getValueAtPercentile(99) / 1e3));
    Thread.sleep(500); // The other process may still be measuring.
  }

  private void startReceiver(Endpoint endpoint) {
    environment
        .getNetwork()
        .listen(
            endpoint,
            Audience.SITES,
            connection ->
                (MessageHandler)
                    frame -> acknowledgeLater(() -> connection.sendMessage(frame.slice(0, 8))));
  }

  private void acknowledgeLater(Runnable acknowledgement) {
    frameCount.incrementAndGet();
    if (pendingAcknowledgements.isEmpty()) {
      loop.schedule(
          2,
          () -> {
            pendingAcknowledgements.forEach(Runnable::run);
            pendingAcknowledgements.clear();
          });
    }
    pendingAcknowledgements.add(acknowledgement);
  }

  private void startSender(Endpoint endpoint, int siteCount) {
    MessageHandler handler =
        acknowledgement -> {
          frameCount.incrementAndGet();
          long sentNanos = acknowledgement.asByteBuffer().getLong();
          latencyMicros.recordValue((System.nanoTime() - sentNanos) / 1000);
        };
    List<Connection> connections = new ArrayList<>();
    for (int site = 0; site < siteCount; site++) {
      connections.add(environment.getNetwork().connect(endpoint, Audience.SITES, handler));
    }
    Collections.shuffle(connections, new Random(1));
    long startMillis = loop.getMonotonicMillis();
    loop.scheduleRepeating(
        1,
        () -> {
          long dueCount = (loop.getMonotonicMillis() - startMillis) * siteCount / 1000;
          for (; sentCount < dueCount; sentCount++) {
            ByteSlice frame = ByteSlice.wrap(new byte[FRAME_BYTES]);
            frame.asByteBuffer().putLong(System.nanoTime());
            connections.get((int) (sentCount % siteCount)).sendMessage(frame);
          }
        });
  }

  private interface MessageHandler extends ConnectionHandler {
    @Override
    default void handleClose() {}
  }
}
