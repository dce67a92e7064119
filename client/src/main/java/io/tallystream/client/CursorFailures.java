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

  private boolean cursorRead;
  private long unreceivedCount;
  private @Nullable SendException firstFailure;

  void addFailure(SendException failure, Thread sendingThread) {
    sendingThreads.add(sendingThread);
    cursorRead = false;
    readingThreads.clear();
    if (unreceivedCount == 0) {
      firstFailure = failure;
    }
    unreceivedCount += unreceivedFailures.add(failure) ? 1 : 0;
  }

  void markReceived(SendException failure) {
    unreceivedCount -= unreceivedFailures.remove(failure) ? 1 : 0;
  }

  void markCursorRead(Thread readingThread) {
    cursorRead = true;
    readingThreads.add(readingThread);
    sendingThreads.remove(readingThread);
    if (sendingThreads.isEmpty() || unreceivedCount == 0) {
      clearFailures();
    }
  }

  /**
   * A thread that only logs the cursor does not make another one continue from it, unless that one
   * replaces terminated threads.
   */
  boolean isBlocked(Thread sendingThread) {
    return unreceivedCount > 0
        && !readingThreads.contains(sendingThread)
        && (!cursorRead || sendingThreads.stream().anyMatch(Thread::isAlive));
  }

  @Nullable SendException getFirstFailure() {
    return firstFailure;
  }

  void clearFailures() {
    sendingThreads.clear();
    unreceivedFailures.clear();
    unreceivedCount = 0;
    firstFailure = null;
  }
}
