package io.tallystream.worker.ingest;

/**
 * Recognizes a connection whose rate depends on its answers. A round is the frames between two
 * answers. A gateway's rounds also follow answers closely, but their sizes vary.
 */
final class SynchronousSenderDetector {
  private static final int MIN_DEPENDENT_ROUND_COUNT = 3;
  private static final long NO_ANSWER = Long.MIN_VALUE;

  /** The time of the latest answer, if no frame has followed it. */
  private long answerMillis = NO_ANSWER;

  private int frameCount;
  private int previousFrameCount;
  private int dependentRoundCount;

  void recordAnswer(long nowMillis) {
    answerMillis = nowMillis;
  }

  /**
   * Returns whether the frame starts another of several equal rounds that each follow an answer.
   */
  boolean recordFrame(long nowMillis, long blockIntervalMillis) {
    if (answerMillis == NO_ANSWER) {
      frameCount++;
      return false;
    }
    // The frame may have waited in its socket for a whole interval.
    boolean dependent =
        nowMillis - answerMillis <= blockIntervalMillis * 5 / 4 && frameCount == previousFrameCount;
    dependentRoundCount =
        dependent ? Math.min(MIN_DEPENDENT_ROUND_COUNT, dependentRoundCount + 1) : 0;
    answerMillis = NO_ANSWER;
    previousFrameCount = frameCount;
    frameCount = 1;
    return dependentRoundCount == MIN_DEPENDENT_ROUND_COUNT;
  }
}
