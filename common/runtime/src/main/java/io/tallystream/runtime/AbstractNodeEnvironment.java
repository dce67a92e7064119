package io.tallystream.runtime;

import java.util.random.RandomGenerator;

/** The parts of an environment that are the same in a process and in the simulator. */
public abstract class AbstractNodeEnvironment implements NodeEnvironment {
  private final RandomGenerator random;
  private final Metrics metrics = new Metrics();

  private final FeatureLevel featureLevel;

  protected AbstractNodeEnvironment(RandomGenerator random) {
    this(random, FeatureLevel.BUILD_LEVEL);
  }

  protected AbstractNodeEnvironment(RandomGenerator random, int supportedLevel) {
    this.random = random;
    featureLevel = new FeatureLevel(supportedLevel);
  }

  @Override
  public final FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public final RandomGenerator getRandom() {
    return random;
  }

  @Override
  public final Metrics getMetrics() {
    return metrics;
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }
}
