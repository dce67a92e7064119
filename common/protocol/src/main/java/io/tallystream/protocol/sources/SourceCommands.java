package io.tallystream.protocol.sources;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.events.EventConsumers;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.kafka.KafkaEntries;
import java.util.HashSet;
import java.util.Set;

/** The control commands that change the source registry. */
public final class SourceCommands {
  /** The type of a command whose payload is a {@link SourceUpdate}. */
  public static final String UPDATE = "source_update";

  public static final int MAX_KEY_LENGTH = 512;
  public static final int MAX_VALUE_BYTES = 256 << 10;
  public static final int MAX_UPDATE_BYTES = 2 << 20;

  private SourceCommands() {}

  public static SourceUpdate.Change createChange(
      String key, ByteString expectedValue, ByteString value) {
    return SourceUpdate.Change.newBuilder()
        .setKey(key)
        .setExpectedValue(expectedValue)
        .setValue(value)
        .build();
  }

  /**
   * Returns the command for {@code update}. A retry with the same {@code requestId} gets the first
   * attempt's result.
   *
   * @throws MalformedDataException if the update exceeds a limit or repeats a key
   */
  public static ControlCommand createCommand(String requestId, SourceUpdate update) {
    checkRange("request id length", requestId.length(), 1, MAX_KEY_LENGTH);
    checkRange("update size", update.getSerializedSize(), 1, MAX_UPDATE_BYTES);
    Set<String> keys = new HashSet<>();
    for (SourceUpdate.Change change : update.getChangesList()) {
      checkRange("key length", change.getKey().length(), 1, MAX_KEY_LENGTH);
      checkRange("value size", change.getValue().size(), 0, MAX_VALUE_BYTES);
      FileKeys.checkEntry(change.getKey(), change.getValue());
      KafkaEntries.checkEntry(change.getKey(), change.getValue());
      EventConsumers.checkEntry(change.getKey(), change.getValue());
      ClosedIds.checkEntry(change.getKey(), change.getValue());
      if (!keys.add(change.getKey())) {
        throw new MalformedDataException("the update repeats key=" + change.getKey());
      }
    }
    for (SourceUpdate.UnusedIds ids : update.getUnusedIdsList()) {
      checkRange("site_id", ids.getSiteId(), 0, Long.MAX_VALUE);
      checkRange("stream_id", ids.getStreamId(), 0, Long.MAX_VALUE);
      checkRange("first_sequence", ids.getFirstSequence(), 0, Long.MAX_VALUE);
    }
    return ControlCommand.newBuilder()
        .setId(UPDATE + "/" + requestId)
        .setType(UPDATE)
        .setPayload(update.toByteString())
        .build();
  }

  public static boolean isUpdate(ControlCommand command) {
    return command.getType().equals(UPDATE);
  }

  public static SourceUpdate parseUpdate(ControlCommand command) {
    return ByteStrings.parseMessage(
        SourceUpdate.parser(), ByteStrings.toSlice(command.getPayload()));
  }

  private static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new MalformedDataException(
          "%s=%d must be between %d and %d".formatted(name, value, minimum, maximum));
    }
  }
}
