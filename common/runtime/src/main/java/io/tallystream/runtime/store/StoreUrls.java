package io.tallystream.runtime.store;

import java.util.regex.Pattern;

/** The URL of a store is an absolute path or {@code s3://BUCKET/PREFIX}. */
public final class StoreUrls {
  /** The longest path that Linux takes. */
  private static final int MAX_URL_LENGTH = 4096;

  /** A repeated group that is not possessive takes stack for each repetition. */
  private static final Pattern URL =
      Pattern.compile("/[^\\p{Cntrl}]*|s3://[a-z0-9][a-z0-9.-]{2,62}(/[^/?#\\p{Cntrl}]++)*+/?");

  private StoreUrls() {}

  /**
   * Returns {@code url} without a trailing slash.
   *
   * @throws IllegalArgumentException whose message omits a URL that may contain a credential
   */
  public static String normalizeUrl(String url) {
    if (url.length() > MAX_URL_LENGTH) {
      throw new IllegalArgumentException(
          "the URL has %d characters, expected at most %d".formatted(url.length(), MAX_URL_LENGTH));
    }
    if (!URL.matcher(url).matches()) {
      throw new IllegalArgumentException(
          url.contains("@") || url.contains("?")
              ? "the URL must be an absolute path or s3://BUCKET/PREFIX, without a user or a query; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead"
              : "url=%s must be an absolute path or s3://BUCKET/PREFIX".formatted(url));
    }
    return url.replaceFirst("(?<=.)/+$", "");
  }
}
