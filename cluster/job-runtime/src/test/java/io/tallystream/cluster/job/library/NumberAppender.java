package io.tallystream.cluster.job.library;

/** An immutable class outside the package of the scanned jobs. */
public record NumberAppender(int radix) {
  public void appendValue(StringBuilder target, long value) {
    target.append(Long.toString(value, radix));
  }
}
