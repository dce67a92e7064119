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

  private long unreceivedCount;
  private @Nullable SendException firstFailure;

  void addFailure(SendException failure) {
    if (unreceivedCount == 0) {
      firstFailure = failure;
    }
    unreceivedCount += unreceivedFailures.add(failure) ? 1 : 0;
  }

  void markReceived(SendException failure) {
    unreceivedCount -= unreceivedFailures.remove(failure) ? 1 : 0;
  }

  boolean hasUnreceivedFailure() {
    return unreceivedCount > 0;
  }

  @Nullable SendException getFirstFailure() {
    return firstFailure;
  }

  void clearFailures() {
    unreceivedFailures.clear();
    unreceivedCount = 0;
    firstFailure = null;
  }
}
