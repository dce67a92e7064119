package io.tallystream.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The level that decides which formats a node writes and which messages it sends. A release that
 * adds either raises {@code max-feature-level.txt}, and uses the addition only from that level on.
 * See journal/feature-level.md. Any thread may read it.
 */
public final class FeatureLevel {
  /** The level of release 0.4, and of every cluster until an upgrade is finalized. */
  public static final int BASE_LEVEL = 4;

  /** The level of every format and message that release 0.4 lacks; see docs/formats.md. */
  public static final int LEVEL_5 = 5;

  /** The highest level that this build supports. */
  public static final int BUILD_LEVEL = readBuildLevel();

  private final int supportedLevel;
  private final List<Runnable> listeners = new ArrayList<>();
  private volatile int activeLevel = BASE_LEVEL;

  public FeatureLevel(int supportedLevel) {
    this.supportedLevel = supportedLevel;
  }

  public int getSupportedLevel() {
    return supportedLevel;
  }

  /** Returns the level in force, which is on this node's disk and never decreases. */
  public int getActiveLevel() {
    return activeLevel;
  }

  /** Returns whether the level in force has reached {@code level}. */
  public boolean isAtLeast(int level) {
    return activeLevel >= level;
  }

  /** Adds a listener for each increase of the active level. Call on the main event loop. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Call on the main event loop, once the data directory has the format {@code level}. */
  public void raiseLevel(int level) {
    if (level > activeLevel) {
      activeLevel = level;
      listeners.forEach(Runnable::run);
    }
  }

  /** Returns why {@code nodeName} must stop, if it does not support {@code clusterLevel}. */
  public Optional<NodeRefusedException> findRefusal(String nodeName, int clusterLevel) {
    return clusterLevel <= supportedLevel
        ? Optional.empty()
        : Optional.of(
            new NodeRefusedException(
                "%s runs a release that supports feature_level=%d at most, but the cluster has feature_level=%d; start it with the release that the other nodes run"
                    .formatted(nodeName, supportedLevel, clusterLevel)));
  }

  private static int readBuildLevel() {
    try (InputStream input = FeatureLevel.class.getResourceAsStream("max-feature-level.txt")) {
      return Integer.parseInt(new String(input.readAllBytes(), StandardCharsets.UTF_8).strip());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
