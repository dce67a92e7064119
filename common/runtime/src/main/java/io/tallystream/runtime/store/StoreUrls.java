package io.tallystream.runtime.store;

import java.util.regex.Pattern;

/** The URL of a store is an absolute path or {@code s3://BUCKET/PREFIX}. */
public final class StoreUrls {
  private static final Pattern URL =
      Pattern.compile("/[^\\p{Cntrl}]*|s3://[a-z0-9][a-z0-9.-]{2,62}(/[^/?#\\p{Cntrl}]+)*/?");

  private StoreUrls() {}

  /**
   * Returns {@code url} without a trailing slash.
   *
   * @throws IllegalArgumentException whose message omits a URL that may contain a credential
   */
  public static String normalizeUrl(String url) {
    if (!URL.matcher(url).matches()) {
      throw new IllegalArgumentException(
          url.contains("@") || url.contains("?")
              ? "the URL must be an absolute path or s3://BUCKET/PREFIX, without a user or a query; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead"
              : "url=%s must be an absolute path or s3://BUCKET/PREFIX".formatted(url));
    }
    return url.replaceFirst("(?<=.)/+$", "");
  }
}
