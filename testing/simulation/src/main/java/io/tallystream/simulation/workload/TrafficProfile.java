package io.tallystream.simulation.workload;

import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.runtime.Simulator;
import java.util.random.RandomGenerator;

/**
 * The kind of traffic of one run. Probabilities apply per frame, except {@code poisonProbability},
 * which applies per record.
 *
 * @param delayProbability that a frame is held back, so that later ones overtake it
 * @param restartProbability that a site starts a new stream; it may then reuse the old one's ids
 * @param overflowing whether one subscriber gets enough volume to overflow its total
 * @param siteLagMillis how far the event times of every second site are behind true time
 * @param wrongTimeProbability that a late record has its event time in epoch seconds
 */
public record TrafficProfile(
    int siteCount,
    int subscriberCount,
    int maxFrameRecords,
    long frameIntervalMillis,
    double resendProbability,
    double delayProbability,
    double restartProbability,
    double poisonProbability,
    boolean overflowing,
    double placeholderProbability,
    double malformedProbability,
    long siteLagMillis,
    double wrongTimeProbability) {
  /** Creates a profile without placeholders or malformed frames. */
  public TrafficProfile(
      int siteCount,
      int subscriberCount,
      int maxFrameRecords,
      long frameIntervalMillis,
      double resendProbability,
      double delayProbability,
      double restartProbability,
      double poisonProbability,
      boolean overflowing) {
    this(
        siteCount,
        subscriberCount,
        maxFrameRecords,
        frameIntervalMillis,
        resendProbability,
        delayProbability,
        restartProbability,
        poisonProbability,
        overflowing,
        0,
        0,
        0,
        0);
  }

  public static TrafficProfile drawProfile(Simulator simulator, ClusterShape shape) {
    long batchIntervalMillis = shape.getBatchIntervalMillis();
    RandomGenerator random = simulator.getRandom();
    return new TrafficProfile(
        random.nextInt(1, 5),
        drawSubscriberCount(simulator, shape.getPartitionCount()),
        (int) simulator.drawLogUniform(1, 24),
        random.nextLong(batchIntervalMillis / 3, batchIntervalMillis + 1),
        drawProbability(random, 0.4),
        drawProbability(random, 0.2),
        drawProbability(random, 0.05),
        drawProbability(random, 0.05),
        simulator.drawChance(0.03),
        drawProbability(random, 0.05),
        drawProbability(random, 0.05),
        simulator.drawChance(0.5) ? simulator.drawLogUniform(100, 40_000) : 0,
        drawProbability(random, 0.1));
  }

  /** From 1,024 keys in a partition on, its final rows are spread over several batches. */
  private static int drawSubscriberCount(Simulator simulator, int partitionCount) {
    if (partitionCount <= 2 && simulator.drawChance(0.15)) {
      return partitionCount * simulator.getRandom().nextInt(1_000, 3_000);
    }
    return (int) simulator.drawLogUniform(1, simulator.drawChance(0.1) ? 2_000 : 60);
  }

  private static double drawProbability(RandomGenerator random, double maximum) {
    return random.nextInt(4) == 0 ? 0 : random.nextDouble(maximum);
  }
}
