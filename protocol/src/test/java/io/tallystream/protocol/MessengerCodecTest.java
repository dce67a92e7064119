package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.protocol.proto.Revocations;
import io.tallystream.runtime.Checksums;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import java.util.List;
import java.util.Random;

class MessengerCodecTest {
  @Property
  void detectsAnyFlippedBit(@ForAll long version, @ForAll int bitSelector) {
    Envelope envelope =
        Envelope.newBuilder().setRevocations(Revocations.newBuilder().setVersion(version)).build();
    ByteSlice encoded = MessengerCodec.encodeMessage(envelope).get(0);
    assertThat(MessengerCodec.decodeMessage(Envelope.parser(), encoded)).isEqualTo(envelope);

    int bitIndex = Math.floorMod(bitSelector, encoded.length() * Byte.SIZE);
    encoded.array()[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

    assertThatThrownBy(() -> MessengerCodec.decodeMessage(Envelope.parser(), encoded))
        .isInstanceOf(MalformedDataException.class);
  }

  @Property(tries = 200)
  void partsFormTheMessageAndShareLargePayloads(
      @ForAll @Size(max = 20) List<@IntRange(max = 40_000) Integer> payloadLengths) {
    Random random = new Random(1);
    List<byte[]> payloads = payloadLengths.stream().map(byte[]::new).toList();
    payloads.forEach(random::nextBytes);
    FetchResponse.Builder response = FetchResponse.newBuilder();
    for (byte[] payload : payloads) {
      response.addItems(ByteStrings.wrapSlice(ByteSlice.wrap(payload)));
    }
    List<ByteSlice> parts = MessengerCodec.encodeMessage(response.build());

    ByteWriter encoded = new ByteWriter(0);
    parts.forEach(encoded::writeBytes);
    assertThat(MessengerCodec.decodeMessage(FetchResponse.parser(), encoded.asSlice()))
        .isEqualTo(response.build());
    for (byte[] payload : payloads) {
      if (payload.length > 20_000) {
        assertThat(parts).map(ByteSlice::array).anySatisfy(array -> assertThat(array).isSameAs(payload));
      }
    }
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
