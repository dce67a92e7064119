package io.tallystream.simulation.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Predicts the batch in which each final key of one partition leaves the state. Keys are in
 * insertion order, and the last key takes the index of a removed one. A sweep visits a bounded
 * number of them per batch, from the highest index down.
 */
final class KeySweep {
  private static final int MIN_SWEEP_KEYS = 1_024;
  private static final int SWEEP_SHARE_DIVISOR = 64;

  private final List<List<Object>> keys = new ArrayList<>();
  private final Set<List<Object>> touchedKeys = new HashSet<>();
  private long sweepTrigger;
  private int remainingKeyCount;

  void touchKey(List<Object> key, boolean isNew) {
    touchedKeys.add(key);
    if (isNew) {
      keys.add(key);
    }
  }

  boolean isSweeping() {
    return remainingKeyCount > 0;
  }

  /**
   * Ends a batch, and returns the keys that leave in it.
   *
   * @param trigger a value that changes whenever untouched keys may have become final; initially 0
   */
  List<List<Object>> removeFinalKeys(long trigger, Predicate<List<Object>> isFinal) {
    List<List<Object>> removedKeys = new ArrayList<>();
    removeKeys(0, keys.size(), key -> touchedKeys.contains(key) && isFinal.test(key), removedKeys);
    if (!isSweeping() && trigger != sweepTrigger) {
      sweepTrigger = trigger;
      remainingKeyCount = keys.size();
    }
    int end = Math.min(remainingKeyCount, keys.size());
    int budget = Math.max(MIN_SWEEP_KEYS, keys.size() / SWEEP_SHARE_DIVISOR + touchedKeys.size());
    remainingKeyCount = Math.max(0, end - budget);
    removeKeys(remainingKeyCount, end, isFinal, removedKeys);
    touchedKeys.clear();
    // This does not depend on the order of the keys, so it finds a flaw that the engine shares.
    if (!isSweeping() && trigger == sweepTrigger && keys.stream().anyMatch(isFinal)) {
      throw new AssertionError("The sweep for trigger=%d left a final key".formatted(trigger));
    }
    return removedKeys;
  }

  private void removeKeys(
      int start, int end, Predicate<List<Object>> filter, List<List<Object>> removedKeys) {
    for (int index = end - 1; index >= start; index--) {
      if (filter.test(keys.get(index))) {
        removedKeys.add(keys.set(index, keys.get(keys.size() - 1)));
        keys.remove(keys.size() - 1);
      }
    }
  }
}
