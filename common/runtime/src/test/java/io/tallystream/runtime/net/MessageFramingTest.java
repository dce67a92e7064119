package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class MessageFramingTest {
  @Property
  void messagesSurviveAnySplitOfTheStream(
      @ForAll @Size(max = 20) List<byte[]> messages,
      @ForAll @IntRange(min = 4, max = 100) int writeSize,
      @ForAll @IntRange(min = 1, max = 100) int readSize) {
    MessageQueue queue = new MessageQueue();
    messages.forEach(message -> queue.addMessage(ByteSlice.wrap(message)));
    MessageDecoder decoder = new MessageDecoder(1 << 20, 8, null);
    List<byte[]> decoded = new ArrayList<>();

    while (queue.getByteCount() > 0) {
      ByteBuffer written = ByteBuffer.allocate(writeSize);
      queue.drainTo(written);
      for (int start = 0; start < written.position(); start += readSize) {
        ByteBuffer input = written.slice(start, Math.min(readSize, written.position() - start));
        while (input.hasRemaining()) {
          ByteSlice message = decoder.decodeMessage(input);
          if (message != null) {
            decoded.add(message.toByteArray());
          }
        }
      }
    }

    assertThat(decoded).containsExactlyElementsOf(messages);
    assertThat(decoder.getBufferedBytes()).isZero();
  }

  @Property(tries = 5_000)
  void arbitraryInputAllocatesInProportionToItsSize(@ForAll byte[] bytes) {
    MessageDecoder decoder = new MessageDecoder(1 << 30, 8, null);
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      while (input.hasRemaining()) {
        decoder.decodeMessage(input);
      }
    } catch (MalformedDataException oversized) {
      assertThat(oversized).hasMessageContaining("must be at most");
    }
    assertThat(decoder.getBufferedBytes()).isLessThanOrEqualTo(8 + 4 * bytes.length);
  }
}
