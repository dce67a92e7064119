package io.tallystream.protocol.transport;

import static io.tallystream.protocol.transport.TestLink.createSlice;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.protocol.proto.LinkProbe;
import io.tallystream.protocol.proto.ShuffleMessage;
import io.tallystream.protocol.proto.StorageMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
  private static final int WINDOW_BYTES = 64 << 10;

  private final ManualEventLoop eventLoop = new ManualEventLoop();
  private int creditNoticeCount;
  private final FlowControl sender =
      FlowControl.create(eventLoop, WINDOW_BYTES, () -> creditNoticeCount++);
  private final FlowControl recipient = FlowControl.create(eventLoop, WINDOW_BYTES, () -> {});
  private final TestLink link = new TestLink(sender, recipient, false);

  @Property(tries = 200)
  void deliversEveryEnvelopeInOrderWithinItsPriority(@ForAll long seed) {
    Random random = new Random(seed);
    TestLink fresh = new TestLink(sender, recipient, false);
    List<Priority> priorities =
        List.of(Priority.CONTROL, Priority.REPLICATION, Priority.PUBLICATION);
    List<Envelope> expected = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      FetchResponse.Builder items = FetchResponse.newBuilder().setChunkCount(random.nextInt(3));
      for (int count = random.nextInt(40); count > 0; count--) {
        items.addItems(
            createSlice(count, random.nextInt(1 << random.nextInt(16)))
                .getShuffleMessage()
                .getShuffleBlocks());
      }
      expected.add(
          Envelope.newBuilder()
              .setStorage(StorageMessage.newBuilder().setFetchResponse(items))
              .build());
      fresh.writer.addEnvelope(priorities.get(items.getChunkCount()), expected.get(index));
      fresh.transferBytes(random.nextInt(WINDOW_BYTES));
    }
    fresh.transferBytes(Long.MAX_VALUE);

    for (int index = 0; index < priorities.size(); index++) {
      assertThat(selectByChunkCount(fresh.received, index))
          .isEqualTo(selectByChunkCount(expected, index));
    }
  }

  @Test
  void sendsOneWindowToPeerThatDoesNotRead() {
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(1, 20 * WINDOW_BYTES));

    assertThat(link.forward.getQueuedBytes()).isBetween((long) WINDOW_BYTES, WINDOW_BYTES + 1_000L);
    assertThat(link.receiveBatches()).containsExactly(1L);
  }

  @Test
  void sendsControlFirstThenReplicationThenOldestBatch() {
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(7, 20 * WINDOW_BYTES));
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(9, 10));
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(8, 10));
    link.writer.addEnvelope(Priority.REPLICATION, createSlice(101, 10));
    link.writer.addEnvelope(Priority.CONTROL, createSlice(102, 2 * WINDOW_BYTES));

    assertThat(link.receiveBatches()).containsExactly(102L, 101L, 7L, 8L, 9L);
  }

  @Test
  void queuesLinkProbeBehindEveryBatch() {
    Envelope probe = Envelope.newBuilder().setLinkProbe(LinkProbe.getDefaultInstance()).build();
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(7, 2 * WINDOW_BYTES));
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(8, 10));
    link.writer.addEnvelope(Priority.PUBLICATION, probe);
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(9, 10));

    assertThat(link.receiveBatches()).containsExactly(7L, 8L, 0L, 9L);
  }

  @Test
  void givesEveryLowerPriorityItsShare() {
    TestLink background = new TestLink(sender, recipient, true);
    background.writer.addEnvelope(Priority.SPARE_COPY, createSlice(1, 20 * WINDOW_BYTES));
    background.writer.addEnvelope(Priority.CHECKPOINT, createSlice(2, 20 * WINDOW_BYTES));
    background.writer.addEnvelope(Priority.QUERY, createSlice(3, 4 * WINDOW_BYTES));

    assertThat(background.receiveBatches()).containsExactly(3L, 1L, 2L);
  }

  @Test
  void passesLargeFieldWithoutCopy() {
    byte[] payload = new byte[WINDOW_BYTES / 2];
    ShuffleMessage.Builder slice =
        ShuffleMessage.newBuilder().setShuffleBlocks(UnsafeByteOperations.unsafeWrap(payload));

    link.writer.addEnvelope(
        Priority.PUBLICATION, Envelope.newBuilder().setShuffleMessage(slice).build());

    assertThat(
            link.forward.messages.stream()
                .filter(message -> message.array() == payload)
                .mapToInt(ByteSlice::length)
                .sum())
        .isGreaterThanOrEqualTo(payload.length - 1_024);
  }

  @Test
  void deniesCreditUntilPeerHasRead() {
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(1, 2 * WINDOW_BYTES));
    assertThat(link.writer.hasCredit(Priority.PUBLICATION)).isFalse();
    assertThat(creditNoticeCount).isZero();

    link.receiveBatches();

    assertThat(creditNoticeCount).isOne();
    assertThat(link.writer.hasCredit(Priority.PUBLICATION)).isTrue();
    assertThat(eventLoop.getTimerCount()).isZero();
  }

  @Test
  void reportsSilentPeerUntilItReadsAgain() {
    link.writer.addEnvelope(Priority.PUBLICATION, createSlice(1, 20 * WINDOW_BYTES));
    assertThat(link.writer.hasCredit(Priority.PUBLICATION)).isFalse();
    for (int step = 0; step < 10; step++) {
      eventLoop.advanceTime(400);
      assertThat(link.writer.isPeerSilent()).isFalse();
      link.transferBytes(WINDOW_BYTES / 2);
    }

    eventLoop.advanceTime(1_000);
    assertThat(link.writer.isPeerSilent()).isTrue();
    assertThat(creditNoticeCount).isOne();

    assertThat(link.receiveBatches()).containsExactly(1L);
    assertThat(link.writer.isPeerSilent()).isFalse();
  }

  @Test
  void restartsIncompleteEnvelopeOnNewConnection() {
    Envelope expected = createSlice(1, 3 * WINDOW_BYTES);
    TestLink replacement = new TestLink(sender, recipient, false);
    link.writer.addEnvelope(Priority.PUBLICATION, expected);

    link.writer.setConnection(replacement.forward);
    while (!replacement.forward.messages.isEmpty()) {
      link.writer.addCredit((int) replacement.transferBytes(WINDOW_BYTES));
    }

    assertThat(replacement.received).containsExactly(expected);
    link.forward.messages.forEach(link.reader::readMessage);
    recipient.throttle().recordPublication(WINDOW_BYTES);
    recipient.throttle().recordBackground(WINDOW_BYTES);
    assertThat(recipient.throttle().allowsBackground()).isTrue();
  }

  private static List<Envelope> selectByChunkCount(List<Envelope> envelopes, int chunkCount) {
    return envelopes.stream()
        .filter(envelope -> envelope.getStorage().getFetchResponse().getChunkCount() == chunkCount)
        .toList();
  }
}
