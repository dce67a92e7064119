package io.tallystream.protocol.events;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;

/**
 * The consumers' entries in the source registry. The value is the last batch whose events the
 * consumer no longer needs, in decimal.
 */
public final class EventConsumers {
  /** Is followed by the consumer's name. */
  public static final String KEY_PREFIX = "events/consumers/";

  private EventConsumers() {}

  public static ByteString encodeBatch(long batch) {
    return ByteString.copyFromUtf8(Long.toString(batch));
  }

  public static long decodeBatch(ByteString value) {
    return Long.parseLong(value.toStringUtf8());
  }

  /** Throws if {@code key} is a consumer's, and the planner could not decode {@code value}. */
  public static void checkEntry(String key, ByteString value) {
    if (key.startsWith(KEY_PREFIX) && !value.toStringUtf8().matches("[0-9]{0,18}")) {
      throw new MalformedDataException("key=%s needs a batch number".formatted(key));
    }
  }
}
