package io.tallystream.benchmarks.transport;

import com.google.protobuf.ByteString;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ShuffleMessage;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the CPU of both ends for one message that two messengers pass back and forth. The
 * arguments are {@code CONFIG_FILE MESSAGE_BYTES}; the cluster must be stopped, and its first two
 * workers lend their addresses and credentials.
 */
public final class NodeTrafficBenchmark {
  private static final long WARMUP_MILLIS = 4_000;
  private static final long MEASURED_MILLIS = 3_000;

  private NodeTrafficBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    ClusterConfig config = ClusterConfig.readFile(Path.of(arguments[0]));
    int messageBytes = Integer.parseInt(arguments[1]);
    ShuffleMessage.Builder slice =
        ShuffleMessage.newBuilder().setShuffleBlocks(ByteString.copyFrom(new byte[messageBytes]));
    Envelope envelope = Envelope.newBuilder().setShuffleMessage(slice).build();
    AtomicLong messageCount = new AtomicLong();
    startPeer(config, "worker-0", envelope, messageCount);
    startPeer(config, "worker-1", envelope, messageCount).run();
    Thread.sleep(WARMUP_MILLIS);
    long startNanos = ProcessCpu.getCpuNanos();
    long startCount = messageCount.get();
    Thread.sleep(MEASURED_MILLIS);
    double nanosPerMessage =
        (double) (ProcessCpu.getCpuNanos() - startNanos) / (messageCount.get() - startCount);
    System.out.printf(
        "cpu_us_per_message=%.1f cpu_ns_per_byte=%.2f%n",
        nanosPerMessage / 1e3, nanosPerMessage / messageBytes);
  }

  /** Returns an action that sends the first message. */
  private static Runnable startPeer(
      ClusterConfig config, String name, Envelope envelope, AtomicLong messageCount) {
    ProcessEnvironment environment =
        ProcessEnvironment.createForClient(
            name, config.readCredential(CredentialStore.getPrincipal(config.getNode(name))));
    Messenger messenger =
        environment.callOnEventLoop(() -> NetworkMessenger.start(environment, config.spec(), name));
    Messenger.Handler replier =
        (sender, received) -> {
          messageCount.incrementAndGet();
          messenger.sendMessage(sender, Priority.CONTROL, envelope);
        };
    environment.getEventLoop().execute(() -> messenger.setHandler(envelope.getBodyCase(), replier));
    return () ->
        environment.getEventLoop().execute(() -> replier.handleMessage("worker-0", envelope));
  }
}
