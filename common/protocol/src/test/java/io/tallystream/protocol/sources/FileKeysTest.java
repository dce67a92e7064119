package io.tallystream.protocol.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.SourceUpdate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileKeysTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "file/entry/1",
        "file/summary/1",
        "file/filter/1",
        FileKeys.LATEST_EARLIER_EVENT_TIME
      })
  void refusesAMalformedValueButNotItsDeletion(String key) {
    ByteString malformed = ByteString.fromHex("ffff");

    assertThatThrownBy(() -> createCommand(key, ByteString.EMPTY, malformed))
        .isInstanceOf(MalformedDataException.class);
    assertThat(SourceCommands.isUpdate(createCommand(key, malformed, ByteString.EMPTY))).isTrue();
  }

  private static ControlCommand createCommand(String key, ByteString expected, ByteString value) {
    return SourceCommands.createCommand(
        "1",
        SourceUpdate.newBuilder()
            .addChanges(SourceCommands.createChange(key, expected, value))
            .build());
  }
}
