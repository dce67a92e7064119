package io.tallystream.worker.execution;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobJar;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Holds back launches whose job version needs a JAR that this start of the worker has not seen, and
 * asks the leader for it. The leader repeats a launch that is dropped here.
 */
final class JarFetcher {
  private static final int MAX_WAITING_LAUNCH_COUNT = 256;

  private final ExecutorContext context;
  private final Consumer<BatchLaunch> onReady;
  private final Deque<BatchLaunch> waitingLaunches = new ArrayDeque<>();
  private String leader = "";
  private long nextRequestMillis = Long.MIN_VALUE;

  JarFetcher(ExecutorContext context, Consumer<BatchLaunch> onReady) {
    this.context = context;
    this.onReady = onReady;
  }

  /** Passes launches on in their order, because one may rely on the routes of its predecessor. */
  void handleLaunch(String sender, BatchLaunch launch) {
    leader = sender;
    if (waitingLaunches.size() == MAX_WAITING_LAUNCH_COUNT) {
      waitingLaunches.removeFirst();
    }
    waitingLaunches.addLast(launch);
    releaseLaunches();
  }

  /** An answer without content means that no retained plan needs the JAR any more. */
  void handleJar(JobJar jar) {
    if (jar.getContent().isEmpty()) {
      waitingLaunches.removeIf(launch -> getJarHash(launch).equals(jar.getJarHash()));
    } else {
      context.job().addJar(ByteStrings.toSlice(jar.getContent()));
      context
          .getMetric("job_jars_fetched_total", "Job JAR files fetched from a leader.")
          .increment();
    }
    nextRequestMillis = Long.MIN_VALUE;
    releaseLaunches();
  }

  private void releaseLaunches() {
    while (!waitingLaunches.isEmpty()
        && context.job().hasJar(getJarHash(waitingLaunches.getFirst()))) {
      onReady.accept(waitingLaunches.removeFirst());
    }
    if (!waitingLaunches.isEmpty() && context.getMonotonicMillis() >= nextRequestMillis) {
      nextRequestMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS;
      JobJar.Builder request =
          JobJar.newBuilder().setJarHash(getJarHash(waitingLaunches.getFirst()));
      context.messenger().sendMessage(leader, Envelope.newBuilder().setJarRequest(request));
    }
  }

  private static String getJarHash(BatchLaunch launch) {
    return launch.getHeader().getJobVersion().getJarHash();
  }
}
