package io.tallystream.cluster.context;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shortens the stall that SIGTERM causes. The next start recovers its files as after a crash; see
 * journal/rolling-restart.md.
 */
public final class ShutdownHook implements Runnable {
  /** Counted from the previous batch, and a little more than the default batch interval. */
  private static final long BATCH_TIMEOUT_MILLIS = 1_200;

  /** Lets readers see that batch; otherwise their stall would start one interval earlier. */
  private static final long READER_DELAY_MILLIS = 100;

  /** Bounds the wait for a coordinator's last sync of its log. */
  private static final long FINAL_STATE_TIMEOUT_MILLIS = 1_000;

  /** Lets the coordinator's last message leave before the sockets close. */
  private static final long SEND_DELAY_MILLIS = 50;

  private final ProcessEnvironment environment;
  private volatile @Nullable Coordinator coordinator;
  private volatile @Nullable LedgerReader ledgerReader;

  private ShutdownHook(ProcessEnvironment environment) {
    this.environment = environment;
  }

  public static ShutdownHook registerHook(ProcessEnvironment environment) {
    ShutdownHook hook = new ShutdownHook(environment);
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
    return hook;
  }

  /**
   * Delays the exit until the next batch is visible. Publication pauses while a shard restarts, and
   * this way the restart overlaps the wait for the following batch.
   */
  public void setLedgerReader(LedgerReader reader) {
    ledgerReader = reader;
  }

  /** Delays the exit for {@link Coordinator#prepareExit}. */
  public void setCoordinator(Coordinator running) {
    coordinator = running;
  }

  @Override
  public void run() {
    LedgerReader reader = ledgerReader;
    if (reader != null && !environment.getTermination().isDone()) {
      waitForNextBatch(reader);
    }
    Coordinator running = coordinator;
    if (running != null && !environment.getTermination().isDone()) {
      sendFinalState(running);
    }
    // An exiting JVM waits 300 ms for threads in epoll_wait, and its peers would see a pause.
    environment.closeSockets();
  }

  private void sendFinalState(Coordinator running) {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    EventLoop loop = environment.getEventLoop();
    loop.execute(
        () ->
            running.prepareExit(
                sent ->
                    loop.schedule(sent ? SEND_DELAY_MILLIS : 0, () -> finished.complete(sent))));
    finished.completeOnTimeout(false, FINAL_STATE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  private void waitForNextBatch(LedgerReader reader) {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    environment
        .getEventLoop()
        .execute(
            () ->
                reader.readStatus(
                    status ->
                        reader.waitForBatch(
                            status.visibleBatch() + 1,
                            Math.max(0, BATCH_TIMEOUT_MILLIS - reader.getMillisSincePublish()),
                            () -> false,
                            laterStatus ->
                                environment
                                    .getEventLoop()
                                    .schedule(
                                        laterStatus.visibleBatch() > status.visibleBatch()
                                            ? READER_DELAY_MILLIS
                                            : 0,
                                        () -> finished.complete(true)),
                            failure -> finished.complete(false)),
                    failure -> finished.complete(false)));
    finished
        .completeOnTimeout(false, BATCH_TIMEOUT_MILLIS + READER_DELAY_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }
}
