package io.tallystream.protocol;

/** The highest recent sample, which is kept until a higher one arrives or it expires. */
public final class RecentPeak {
  private final long retentionMillis;
  private long peak;
  private long peakMillis;

  public RecentPeak(long retentionMillis) {
    this.retentionMillis = retentionMillis;
  }

  public void addSample(long sample, long nowMillis) {
    if (sample >= getPeak(nowMillis)) {
      peak = sample;
      peakMillis = nowMillis;
    }
  }

  public long getPeak(long nowMillis) {
    return nowMillis - peakMillis <= retentionMillis ? peak : 0;
  }
}
