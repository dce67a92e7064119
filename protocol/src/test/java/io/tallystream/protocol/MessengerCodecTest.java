package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Revocations;
import io.tallystream.runtime.Checksums;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MessengerCodecTest {
  @Property
  void detectsAnyFlippedBit(@ForAll long version, @ForAll int bitSelector) {
    Envelope envelope =
        Envelope.newBuilder().setRevocations(Revocations.newBuilder().setVersion(version)).build();
    ByteSlice encoded = MessengerCodec.encodeMessage(envelope);
    assertThat(MessengerCodec.decodeMessage(Envelope.parser(), encoded)).isEqualTo(envelope);

    int bitIndex = Math.floorMod(bitSelector, encoded.length() * Byte.SIZE);
    encoded.array()[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

    assertThatThrownBy(() -> MessengerCodec.decodeMessage(Envelope.parser(), encoded))
        .isInstanceOf(MalformedDataException.class);
  }

  @Property(tries = 5_000)
  void arbitraryBytesWithValidChecksumFailOnlyAsMalformed(@ForAll byte[] payload) {
    ByteWriter message = new ByteWriter(0);
    message.writeInt(Checksums.computeCrc32c(ByteSlice.wrap(payload)));
    message.writeBytes(ByteSlice.wrap(payload));

    Throwable failure =
        catchThrowable(() -> MessengerCodec.decodeMessage(Envelope.parser(), message.asSlice()));

    assertThat(failure == null || failure instanceof MalformedDataException)
        .as("%s", failure)
        .isTrue();
  }
}
