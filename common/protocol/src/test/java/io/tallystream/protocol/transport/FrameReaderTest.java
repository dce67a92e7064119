package io.tallystream.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Checksums;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  private final FlowControl flow = FlowControl.create(new ManualEventLoop(), 8_192, () -> {});

  @Property
  void detectsAnyFlippedBit(
      @ForAll @IntRange(max = 5_000) int byteCount,
      @ForAll int messageSelector,
      @ForAll int bitSelector) {
    TestLink link = new TestLink(flow, flow, false);
    link.writer.addEnvelope(Priority.PUBLICATION, TestLink.createSlice(1, byteCount));
    List<ByteSlice> messages = List.copyOf(link.forward.messages);
    ByteSlice damaged = messages.get(Math.floorMod(messageSelector, messages.size()));
    int bitIndex = Math.floorMod(bitSelector, damaged.length() * Byte.SIZE);

    damaged.array()[damaged.offset() + bitIndex / Byte.SIZE] ^=
        (byte) (1 << (bitIndex % Byte.SIZE));

    assertThatThrownBy(link::receiveBatches).isInstanceOf(MalformedDataException.class);
  }

  @Property(tries = 5_000)
  void arbitraryBytesWithValidChecksumFailOnlyAsMalformed(
      @ForAll @IntRange(max = 5) int type, @ForAll byte[] fields) {
    ByteSlice typeByte = ByteSlice.wrap(new byte[] {(byte) type});
    ByteWriter frame = new ByteWriter(0);
    frame.writeInt(Checksums.computeCrc32c(typeByte, ByteSlice.wrap(fields)));
    frame.writeBytes(typeByte);
    frame.writeBytes(ByteSlice.wrap(fields));
    FrameReader reader = new TestLink(flow, flow, false).reader;
    for (Priority priority : Priority.values()) {
      // A valid header would otherwise allocate up to 2 GB.
      reader.readMessage(
          Frames.encodeChunkHeader(priority, 2, 1, Checksums.computeCrc32c(typeByte)));
      reader.readMessage(typeByte);
    }

    Throwable failure = catchThrowable(() -> reader.readMessage(frame.asSlice()));

    assertThat(failure == null || failure instanceof MalformedDataException)
        .as("%s", failure)
        .isTrue();
  }

  @Test
  void refusesChunkBeyondItsEnvelopeAndMessageBeyondItsChunk() {
    FrameReader reader = new TestLink(flow, flow, false).reader;
    assertThatThrownBy(
            () -> reader.readMessage(Frames.encodeChunkHeader(Priority.CONTROL, 4, 5, 0)))
        .hasMessageContaining("a chunk with 5 of 4 bytes");

    reader.readMessage(Frames.encodeChunkHeader(Priority.QUERY, 4, 2, 0));
    assertThat(reader.findBuffer(2)).isNotNull();
    assertThat(reader.findBuffer(3)).isNull();
    assertThatThrownBy(() -> reader.readMessage(ByteSlice.wrap(new byte[3])))
        .hasMessageContaining("length=3 must be at most the 2 bytes");
  }
}
