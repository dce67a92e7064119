package io.tallystream.protocol.transport;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ShuffleMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A writer and the peer's reader, with the credits that flow back. */
final class TestLink {
  final QueueConnection forward = new QueueConnection();
  final QueueConnection backward = new QueueConnection();
  final List<Envelope> received = new ArrayList<>();
  final FrameWriter writer;
  final FrameReader reader;
  private final FrameReader creditReader;

  TestLink(FlowControl sender, FlowControl recipient, boolean background) {
    writer = new FrameWriter(sender);
    writer.setConnection(forward);
    reader = new FrameReader(backward, background, recipient.throttle(), byteCount -> {});
    creditReader = new FrameReader(forward, background, sender.throttle(), writer::addCredit);
  }

  static Envelope createSlice(long batch, int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(batch).nextBytes(bytes);
    return Envelope.newBuilder()
        .setShuffleMessage(
            ShuffleMessage.newBuilder()
                .setBatch(batch)
                .setShuffleBlocks(ByteString.copyFrom(bytes)))
        .build();
  }

  /** Reads at least {@code byteCount} bytes if there are as many, and returns the bytes read. */
  long transferBytes(long byteCount) {
    long readBytes = 0;
    while (readBytes < byteCount && !(forward.messages.isEmpty() && backward.messages.isEmpty())) {
      if (!forward.messages.isEmpty()) {
        readBytes += forward.messages.element().length();
        Envelope envelope = reader.readMessage(forward.messages.remove());
        if (envelope != null) {
          received.add(envelope);
        }
      }
      while (!backward.messages.isEmpty()) {
        creditReader.readMessage(backward.messages.remove());
      }
    }
    return readBytes;
  }

  /** Transfers whatever can move, and returns the batches of all received slices. */
  List<Long> receiveBatches() {
    transferBytes(Long.MAX_VALUE);
    return received.stream().map(envelope -> envelope.getShuffleMessage().getBatch()).toList();
  }
}
