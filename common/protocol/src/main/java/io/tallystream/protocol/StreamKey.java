package io.tallystream.protocol;

import org.jspecify.annotations.Nullable;

/** Names a stream. */
public record StreamKey(long siteId, long streamId) {
  // The generated methods go through method handles, which only the C2 compiler inlines.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamKey key && siteId == key.siteId && streamId == key.streamId;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(siteId * 0x9E3779B97F4A7C15L + streamId);
  }
}
