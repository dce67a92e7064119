package io.tallystream.benchmarks.check;

import java.util.ArrayList;
import java.util.List;

/** The broken promises that a run found. Thread-safe, and keeps only the first descriptions. */
public final class Violations {
  private static final int MAX_DESCRIPTION_COUNT = 20;

  private final List<String> descriptions = new ArrayList<>();

  public synchronized void addViolation(String description) {
    if (descriptions.size() < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    }
  }

  public synchronized List<String> listDescriptions() {
    return List.copyOf(descriptions);
  }
}
