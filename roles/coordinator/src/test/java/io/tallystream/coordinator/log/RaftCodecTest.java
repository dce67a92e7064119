package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RaftAppend;
import io.tallystream.protocol.proto.RaftAppendRejected;
import io.tallystream.protocol.proto.RaftChunkRequest;
import io.tallystream.protocol.proto.RaftEntry;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftSnapshotChunk;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RaftCodecTest {
  private static final long LAST_INDEX = 17;
  private static final RaftPosition POSITION = Positions.createPosition(2, 7);
  private static final RaftMessage APPEND =
      createSequencedMessage()
          .setAppend(
              RaftAppend.newBuilder()
                  .setPrevious(POSITION)
                  .setCommitIndex(6)
                  .addEntries(createEntry(8).setPayload(ByteString.copyFromUtf8("payload")))
                  .addEntries(createEntry(9))
                  .addEntries(createEntry(10).setPayload(ByteString.EMPTY)))
          .build();
  private static final List<RaftMessage> MESSAGES =
      List.of(
          APPEND,
          createSequencedMessage().setAppendAccepted(9).build(),
          createSequencedMessage()
              .setAppendRejected(
                  RaftAppendRejected.newBuilder().setNextIndex(8).setLastIndex(LAST_INDEX))
              .build(),
          createSequencedMessage()
              .setSnapshotChunk(
                  new Snapshot(POSITION, List.of(ByteString.EMPTY, ByteString.EMPTY)).getChunk(1))
              .build(),
          createSequencedMessage()
              .setChunkRequest(RaftChunkRequest.newBuilder().setSnapshotIndex(7).setChunkIndex(1))
              .build(),
          RaftMessage.newBuilder().setTerm(3).setPreVoteRequest(POSITION).build(),
          RaftMessage.newBuilder().setTerm(3).setPreVoteResponse(false).build(),
          RaftMessage.newBuilder().setTerm(3).setVoteRequest(POSITION).build(),
          RaftMessage.newBuilder().setTerm(3).setVoteResponse(true).build());

  private final RaftCodec codec = new RaftCodec(new RaftGroup("a", List.of("a", "b"), 400));

  @Test
  void preservesEveryMessageType() {
    for (RaftMessage message : MESSAGES) {
      RaftCodec.checkMessage(message);
      assertThat(recodeMessage(message, Long.MAX_VALUE)).isEqualTo(message);
    }
  }

  @Test
  void limitsAnAppendToItsFirstEntryAtLeast() {
    assertThat(recodeMessage(APPEND, 1).getAppend().getEntriesList())
        .containsExactly(APPEND.getAppend().getEntries(0));
  }

  /** An index of 12 GB has up to 3 billion intervals, in 200,000 segments of up to 11 layers. */
  @Test
  void acceptsAChunkOfTheLargestSnapshot() {
    Snapshot snapshot = new Snapshot(POSITION, Collections.nCopies(200_000 * 11, ByteString.EMPTY));
    RaftSnapshotChunk chunk = snapshot.getChunk(1);

    assertThatNoException()
        .isThrownBy(
            () -> RaftCodec.checkMessage(createSequencedMessage().setSnapshotChunk(chunk).build()));
    assertThatThrownBy(
            () ->
                RaftCodec.checkMessage(
                    createSequencedMessage()
                        .setSnapshotChunk(
                            chunk.toBuilder().setChunkCount(RaftCodec.MAX_CHUNK_COUNT + 1))
                        .build()))
        .hasMessageContaining("chunk_count");
  }

  @Test
  void rejectsOrDecodesMutatedMessages() {
    Random random = new Random(1);
    int decodedCount = 0;
    int rejectedCount = 0;
    for (int round = 0; round < 100_000; round++) {
      byte[] bytes = MESSAGES.get(random.nextInt(MESSAGES.size())).toByteArray();
      for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      RaftMessage message;
      try {
        message = ByteStrings.parseMessage(RaftMessage.parser(), ByteSlice.wrap(bytes));
        RaftCodec.checkMessage(message);
      } catch (MalformedDataException expected) {
        rejectedCount++;
        continue;
      }
      if (MESSAGES.stream().anyMatch(valid -> valid.getBodyCase() == message.getBodyCase())) {
        RaftMessage recoded = recodeMessage(message, Long.MAX_VALUE);
        RaftCodec.checkMessage(recoded);
        assertThat(recoded.getBodyCase()).isEqualTo(message.getBodyCase());
        decodedCount++;
      }
    }
    assertThat(List.of(decodedCount, rejectedCount)).allMatch(count -> count > 1000);
  }

  private RaftMessage recodeMessage(RaftMessage message, long maxAppendBytes) {
    return RaftCodec.encodeMessage(codec.decodeMessage("b", message), LAST_INDEX, maxAppendBytes);
  }

  private static RaftMessage.Builder createSequencedMessage() {
    return RaftMessage.newBuilder().setTerm(3).setQuerySequence(4).setFlowSequence(5);
  }

  private static RaftEntry.Builder createEntry(long index) {
    return RaftEntry.newBuilder().setPosition(Positions.createPosition(3, index));
  }
}
