package io.tallystream.benchmarks.feed;

/**
 * The share of the sites that one machine simulates: those whose index modulo {@code count} is
 * {@code index}.
 */
public record FeedPart(int index, int count) {
  public static final FeedPart WHOLE = new FeedPart(0, 1);

  public FeedPart {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "part=%d must be at least 0 and less than parts=%d".formatted(index, count));
    }
  }

  /** Returns share {@code subIndex} of {@code subCount} disjoint shares of this part. */
  FeedPart subdividePart(int subIndex, int subCount) {
    return new FeedPart(index + count * subIndex, count * subCount);
  }

  boolean containsSite(int site) {
    return site % count == index;
  }

  /** Returns how many of {@code siteCount} sites belong to this part. */
  int countSites(int siteCount) {
    return (siteCount - 1 - index + count) / count;
  }
}
