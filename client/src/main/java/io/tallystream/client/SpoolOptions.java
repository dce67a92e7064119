package io.tallystream.client;

import java.nio.file.Path;

/**
 * Where a {@link TallyClient} keeps records until they are published.
 *
 * @param directory created if it is missing, and used by one client at a time
 * @param maxBytes the size of the spool's files at which new records wait
 */
public record SpoolOptions(Path directory, long maxBytes) {
  private static final long MIN_BYTES = 4096;

  public SpoolOptions {
    if (maxBytes < MIN_BYTES) {
      throw new IllegalArgumentException(
          "maxBytes=%d must be at least %d".formatted(maxBytes, MIN_BYTES));
    }
  }
}
