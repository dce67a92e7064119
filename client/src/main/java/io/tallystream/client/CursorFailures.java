package io.tallystream.client;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The failed sends with a cursor since the last accepted one, whose records a later cursor would
 * pass.
 */
final class CursorFailures {
  /** Weak, because an application that has dropped a future can never receive its failure. */
  private final Set<SendException> unreceivedFailures =
      Collections.newSetFromMap(new WeakHashMap<>());

  /** Those that have not read the cursor since one of their sends failed. */
  private final Set<Thread> sendingThreads = Collections.newSetFromMap(new WeakHashMap<>());

  /** Those that have read the cursor since the last failure. */
  private final Set<Thread> readingThreads = Collections.newSetFromMap(new WeakHashMap<>());

  /** The size of {@link #sendingThreads}, including threads that were garbage-collected. */
  private long sendingThreadCount;

  private long unreceivedCount;
  private @Nullable SendException firstFailure;

  void addFailure(SendException failure, Thread sendingThread) {
    if (unreceivedCount == 0) {
      clearFailures();
      firstFailure = failure;
    }
    sendingThreadCount += sendingThreads.add(sendingThread) ? 1 : 0;
    readingThreads.clear();
    unreceivedCount += unreceivedFailures.add(failure) ? 1 : 0;
  }

  void markReceived(SendException failure) {
    unreceivedCount -= unreceivedFailures.remove(failure) ? 1 : 0;
  }

  void markCursorRead(Thread readingThread) {
    readingThreads.add(readingThread);
    sendingThreadCount -= sendingThreads.remove(readingThread) ? 1 : 0;
    if (sendingThreadCount == 0 || unreceivedCount == 0) {
      clearFailures();
    }
  }

  /** A thread that only logs the cursor does not make another one continue from it. */
  boolean isBlocked(Thread sendingThread) {
    return unreceivedCount > 0 && !readingThreads.contains(sendingThread);
  }

  @Nullable SendException getFirstFailure() {
    return firstFailure;
  }

  void clearFailures() {
    sendingThreads.clear();
    sendingThreadCount = 0;
    unreceivedFailures.clear();
    unreceivedCount = 0;
    firstFailure = null;
  }
}
