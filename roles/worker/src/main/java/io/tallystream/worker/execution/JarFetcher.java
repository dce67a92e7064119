package io.tallystream.worker.execution;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.JobJar;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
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
  private boolean requesting;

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
  private void handleJar(JobJar jar) {
    if (jar.getContent().isEmpty()) {
      waitingLaunches.removeIf(launch -> getJarHash(launch).equals(jar.getJarHash()));
    } else {
      context.job().addJar(ByteStrings.toSlice(jar.getContent()));
      context
          .getMetric("job_jars_fetched_total", "Job JAR files fetched from a leader.")
          .increment();
    }
    requesting = false;
    releaseLaunches();
  }

  private void releaseLaunches() {
    while (!waitingLaunches.isEmpty()
        && context.job().hasJar(getJarHash(waitingLaunches.getFirst()))) {
      onReady.accept(waitingLaunches.removeFirst());
    }
    if (!waitingLaunches.isEmpty() && !requesting) {
      requesting = true;
      JobJar.Builder request =
          JobJar.newBuilder().setJarHash(getJarHash(waitingLaunches.getFirst()));
      context
          .messenger()
          .getRequests()
          .sendRequest(
              new Requests.Target(leader, Priority.PUBLICATION, Requests.Deadline.SHORT),
              Envelope.newBuilder().setJarRequest(request),
              response -> handleJar(response.getJarResponse()),
              () -> requesting = false);
    }
  }

  private static String getJarHash(BatchLaunch launch) {
    return launch.getHeader().getJobVersion().getJarHash();
  }
}
