package io.tallystream.client;

import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * The frames that a client's spool keeps because the cluster refused them. They are sent again at
 * each start. Thread-safe; the methods block, so no callback of the client may call them.
 */
public final class RefusedFrames {
  private final ProcessEnvironment environment;
  private final Spool spool;

  RefusedFrames(ProcessEnvironment environment, Spool spool) {
    this.environment = environment;
    this.spool = spool;
  }

  /** Passes each later refusal to {@code listener}, on the client's thread. It must not block. */
  public void setListener(Consumer<RefusedFrame> listener) {
    environment.callOnEventLoop(
        () -> {
          spool.setRefusalListener(listener);
          return true;
        });
  }

  /**
   * Passes each frame to {@code visitor}, on the spool's thread, which stores nothing meanwhile.
   * After a restart, a frame may appear twice.
   */
  public void visitFrames(Consumer<RefusedFrame> visitor) {
    awaitSpoolCall(environment, () -> spool.visitRefusedFrames(visitor));
  }

  /** Deletes the frames that the last call of {@link #visitFrames} passed on, unless it threw. */
  public void removeVisitedFrames() {
    awaitSpoolCall(environment, spool::removeVisitedFrames);
  }

  /** Reconnects with the current credential file, and starts to send the frames again. */
  public void resendFrames() {
    awaitSpoolCall(environment, spool::resendRefusedFrames);
  }

  /** Runs {@code call} on the event loop, and waits for its outcome or the client's end. */
  static void awaitSpoolCall(ProcessEnvironment environment, Callable<CompletableFuture<?>> call) {
    environment.checkMayBlock();
    CompletableFuture<?> outcome = environment.callOnEventLoop(call);
    try {
      CompletableFuture.anyOf(outcome, environment.getTermination()).join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw new UncheckedIOException(cause);
      }
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
    if (!outcome.isDone()) {
      throw new SendException("the client was closed");
    }
  }
}
