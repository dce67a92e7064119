package io.tallystream.client;

import io.tallystream.api.data.Columns;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One send of a {@link RecordBatch}. An application that is told of a timeout or a failure cannot
 * know whether the records were stored, so its next send of that batch uses the same ids.
 */
final class BatchSend {
  /** A frame whose id is shared by all sends that contain it. */
  private static final class SharedFrame {
    private volatile Frame frame;
    private boolean numbered;

    SharedFrame(Frame frame) {
      this.frame = frame;
    }
  }

  /** The future that the application gets. */
  private static final class Outcome extends CompletableFuture<@Nullable Void> {
    private volatile boolean waitFailed;

    @Override
    public @Nullable Void get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      try {
        return super.get(timeout, unit);
      } catch (InterruptedException | TimeoutException failure) {
        waitFailed = true;
        throw failure;
      }
    }
  }

  private final long siteId;
  private final AtomicLong failedFlushCount;
  private final long initialFailedFlushCount;
  private final List<SharedFrame> frames = new ArrayList<>(1);
  private final Outcome outcome = new Outcome();

  /** Sends that share frames may run on the event loops of two clients. */
  private final Object numberingLock;

  /**
   * Encodes {@code records}. Leading rows that are unchanged since {@code previous} keep their ids
   * if its outcome is in doubt.
   *
   * @param failedFlushCount that of the sending client
   */
  BatchSend(
      long siteId, Columns records, @Nullable BatchSend previous, AtomicLong failedFlushCount) {
    this.siteId = siteId;
    this.failedFlushCount = failedFlushCount;
    initialFailedFlushCount = failedFlushCount.get();
    numberingLock = previous == null ? new Object() : previous.numberingLock;
    int rowIndex = 0;
    if (previous != null && previous.siteId == siteId && previous.isInDoubt()) {
      for (SharedFrame shared : previous.frames) {
        if (!shared.frame.matchesRows(records, rowIndex)) {
          break;
        }
        frames.add(shared);
        rowIndex += shared.frame.recordCount();
      }
    }
    Frame.encodeFrames(siteId, 0, 0, records, rowIndex, records.getRowCount() - rowIndex)
        .forEach(frame -> frames.add(new SharedFrame(frame)));
  }

  /** Returns the frames, whose ids may not be assigned yet. */
  List<Frame> listFrames() {
    return frames.stream().map(shared -> shared.frame).toList();
  }

  /** Returns the application's future, which completes as {@code source} does. */
  CompletableFuture<@Nullable Void> trackOutcome(CompletableFuture<@Nullable Void> source) {
    var unused =
        source.whenComplete(
            (none, failure) -> {
              if (failure == null) {
                outcome.complete(null);
              } else {
                outcome.completeExceptionally(failure);
              }
            });
    return outcome;
  }

  /**
   * Numbers the frames without ids from {@code firstSequence}, and returns the next unused
   * sequence.
   *
   * @param submission takes all frames, or returns false, in which case no id is used
   */
  long submitFrames(long streamId, long firstSequence, Predicate<List<Frame>> submission) {
    synchronized (numberingLock) {
      long nextSequence = firstSequence;
      List<Frame> numberedFrames = new ArrayList<>(frames.size());
      for (SharedFrame shared : frames) {
        Frame frame = shared.frame;
        if (!shared.numbered) {
          frame = new Frame(siteId, streamId, nextSequence, frame.recordCount(), frame.body());
          nextSequence += frame.recordCount();
        }
        numberedFrames.add(frame);
      }
      if (!submission.test(numberedFrames)) {
        return firstSequence;
      }
      for (int index = 0; index < frames.size(); index++) {
        frames.get(index).frame = numberedFrames.get(index);
        frames.get(index).numbered = true;
      }
      return nextSequence;
    }
  }

  private boolean isInDoubt() {
    return outcome.waitFailed
        || outcome.isCompletedExceptionally()
        || failedFlushCount.get() != initialFailedFlushCount;
  }
}
