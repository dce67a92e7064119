package io.tallystream.runtime.net;

import io.tallystream.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Spreads the TLS handshakes of sites over time. One takes as long as about twenty frames, so the
 * sites of a failed worker, served in arrival order, would delay the connected sites until those
 * time out and reconnect too (journal/security.md).
 */
final class HandshakeScheduler {
  private static final long SLICE_NANOS = 4_000_000;
  private static final long PAUSE_MILLIS = 1;

  private final EventLoop eventLoop;
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
  private boolean sliceScheduled;

  HandshakeScheduler(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Queues {@code step}. A {@code continuation} goes first, so that begun work is not wasted. */
  void submitStep(Runnable step, boolean continuation) {
    if (continuation) {
      steps.addFirst(step);
    } else {
      steps.addLast(step);
    }
    if (!sliceScheduled) {
      sliceScheduled = true;
      eventLoop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long startNanos = System.nanoTime();
    while (!steps.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS) {
      steps.remove().run();
    }
    sliceScheduled = !steps.isEmpty();
    if (sliceScheduled) {
      eventLoop.schedule(PAUSE_MILLIS, this::runSlice);
    }
  }
}
