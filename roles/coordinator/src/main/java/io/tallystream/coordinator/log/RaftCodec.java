package io.tallystream.coordinator.log;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.RaftAppend;
import io.tallystream.protocol.proto.RaftAppendRejected;
import io.tallystream.protocol.proto.RaftChunkRequest;
import io.tallystream.protocol.proto.RaftEntry;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftSnapshotChunk;
import java.util.List;

/** Converts between MicroRaft's model and raft.proto. An operation is a payload or the no-op. */
final class RaftCodec {
  /** The operation of an entry without a payload. */
  enum NoOperation {
    INSTANCE
  }

  /** A snapshot has a chunk per layer of the id index, so this must hold that of any heap. */
  static final int MAX_CHUNK_COUNT = 1 << 22;

  private final RaftModelFactory factory = new DefaultRaftModelFactory();
  private final RaftGroup group;

  RaftCodec(RaftGroup group) {
    this.group = group;
  }

  static int getPayloadBytes(LogEntry entry) {
    return entry.getOperation() instanceof ByteString payload ? payload.size() : 0;
  }

  static RaftEntry encodeEntry(LogEntry entry) {
    RaftEntry.Builder encoded = RaftEntry.newBuilder().setPosition(Positions.getPosition(entry));
    if (entry.getOperation() instanceof ByteString payload) {
      encoded.setPayload(payload);
    }
    return encoded.build();
  }

  LogEntry decodeEntry(RaftEntry entry) {
    return factory
        .createLogEntryBuilder()
        .setTerm(entry.getPosition().getTerm())
        .setIndex(entry.getPosition().getIndex())
        .setOperation(entry.hasPayload() ? entry.getPayload() : NoOperation.INSTANCE)
        .build();
  }

  SnapshotChunk decodeChunk(RaftSnapshotChunk chunk) {
    return factory
        .createSnapshotChunkBuilder()
        .setTerm(chunk.getPosition().getTerm())
        .setIndex(chunk.getPosition().getIndex())
        .setSnapshotChunkIndex(chunk.getChunkIndex())
        .setSnapshotChunkCount(chunk.getChunkCount())
        .setOperation(chunk.getData())
        .setGroupMembersView(group.createMembersView())
        .build();
  }

  /**
   * @param lastIndex the sender's last log index, which a rejection reports
   * @param maxAppendBytes omits the entries of an append past this size, except for its first
   */
  static RaftMessage encodeMessage(
      io.microraft.model.message.RaftMessage message, long lastIndex, long maxAppendBytes) {
    RaftMessage.Builder encoded = RaftMessage.newBuilder().setTerm(message.getTerm());
    if (message instanceof AppendEntriesRequest request) {
      encoded
          .setQuerySequence(request.getQuerySequenceNumber())
          .setFlowSequence(request.getFlowControlSequenceNumber())
          .setAppend(encodeAppend(request, maxAppendBytes));
    } else if (message instanceof AppendEntriesSuccessResponse response) {
      encoded
          .setQuerySequence(response.getQuerySequenceNumber())
          .setFlowSequence(response.getFlowControlSequenceNumber())
          .setAppendAccepted(response.getLastLogIndex());
    } else if (message instanceof AppendEntriesFailureResponse response) {
      encoded
          .setQuerySequence(response.getQuerySequenceNumber())
          .setFlowSequence(response.getFlowControlSequenceNumber())
          .setAppendRejected(
              RaftAppendRejected.newBuilder()
                  .setNextIndex(response.getExpectedNextIndex())
                  .setLastIndex(lastIndex));
    } else if (message instanceof InstallSnapshotRequest request) {
      encoded
          .setQuerySequence(request.getQuerySequenceNumber())
          .setFlowSequence(request.getFlowControlSequenceNumber())
          .setSnapshotChunk(encodeChunk(request));
    } else if (message instanceof InstallSnapshotResponse response) {
      encoded
          .setQuerySequence(response.getQuerySequenceNumber())
          .setFlowSequence(response.getFlowControlSequenceNumber())
          .setChunkRequest(
              RaftChunkRequest.newBuilder()
                  .setSnapshotIndex(response.getSnapshotIndex())
                  .setChunkIndex(response.getRequestedSnapshotChunkIndex()));
    } else if (message instanceof PreVoteRequest request) {
      encoded.setPreVoteRequest(
          Positions.createPosition(request.getLastLogTerm(), request.getLastLogIndex()));
    } else if (message instanceof PreVoteResponse response) {
      encoded.setPreVoteResponse(response.isGranted());
    } else if (message instanceof VoteRequest request) {
      encoded.setVoteRequest(
          Positions.createPosition(request.getLastLogTerm(), request.getLastLogIndex()));
    } else if (message instanceof VoteResponse response) {
      encoded.setVoteResponse(response.isGranted());
    } else {
      throw new IllegalArgumentException("Cannot encode " + message.getClass().getName());
    }
    return encoded.build();
  }

  private static RaftAppend.Builder encodeAppend(AppendEntriesRequest request, long maxBytes) {
    RaftAppend.Builder append =
        RaftAppend.newBuilder()
            .setPrevious(
                Positions.createPosition(
                    request.getPreviousLogTerm(), request.getPreviousLogIndex()))
            .setCommitIndex(request.getCommitIndex());
    long byteCount = 0;
    for (LogEntry entry : request.getLogEntries()) {
      byteCount += getPayloadBytes(entry);
      if (byteCount > maxBytes && append.getEntriesCount() > 0) {
        break;
      }
      append.addEntries(encodeEntry(entry));
    }
    return append;
  }

  private static RaftSnapshotChunk.Builder encodeChunk(InstallSnapshotRequest request) {
    RaftSnapshotChunk.Builder encoded =
        RaftSnapshotChunk.newBuilder()
            .setPosition(
                Positions.createPosition(request.getSnapshotTerm(), request.getSnapshotIndex()))
            .setChunkCount(request.getTotalSnapshotChunkCount());
    SnapshotChunk chunk = request.getSnapshotChunk();
    if (chunk != null) {
      encoded.setChunkIndex(chunk.getSnapshotChunkIndex());
      encoded.setData((ByteString) chunk.getOperation());
    }
    return encoded;
  }

  /** Throws {@link MalformedDataException} if {@code message} is not a valid Raft message. */
  static void checkMessage(RaftMessage message) {
    checkRange("term", message.getTerm(), 0, Integer.MAX_VALUE);
    switch (message.getBodyCase()) {
      case APPEND -> {
        RaftPosition previous = message.getAppend().getPrevious();
        checkPosition(previous, message.getTerm());
        for (RaftEntry entry : message.getAppend().getEntriesList()) {
          long expectedIndex = previous.getIndex() + 1;
          RaftPosition position = entry.getPosition();
          checkRange("entry index", position.getIndex(), expectedIndex, expectedIndex);
          checkRange("entry term", position.getTerm(), previous.getTerm(), message.getTerm());
          previous = position;
        }
      }
      case SNAPSHOT_CHUNK -> {
        RaftSnapshotChunk chunk = message.getSnapshotChunk();
        checkPosition(chunk.getPosition(), message.getTerm());
        checkRange("chunk_count", chunk.getChunkCount(), 1, MAX_CHUNK_COUNT);
        checkRange("chunk_index", chunk.getChunkIndex(), 0, chunk.getChunkCount() - 1);
      }
      case APPEND_REJECTED ->
          checkRange("last_index", message.getAppendRejected().getLastIndex(), 0, 1L << 62);
      case FINAL_STATE -> {
        checkRange("final term", message.getFinalState().getTerm(), 0, message.getTerm());
        checkPosition(message.getFinalState().getLastEntry(), message.getTerm());
      }
      case BODY_NOT_SET -> throw new MalformedDataException("Raft message has no known body");
      default -> {}
    }
  }

  private static void checkPosition(RaftPosition position, int maxTerm) {
    checkRange("position term", position.getTerm(), 0, maxTerm);
    checkRange("position index", position.getIndex(), 0, 1L << 62);
  }

  private static void checkRange(String field, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new MalformedDataException(
          "%s=%d must be between %d and %d".formatted(field, value, minimum, maximum));
    }
  }

  /**
   * Decodes a message that passed {@link #checkMessage} and is no probe, ping or their response.
   */
  io.microraft.model.message.RaftMessage decodeMessage(String senderName, RaftMessage message) {
    RaftEndpoint sender = new RaftGroup.Member(senderName);
    return switch (message.getBodyCase()) {
      case APPEND -> decodeAppend(sender, message);
      case SNAPSHOT_CHUNK -> decodeSnapshotRequest(sender, message);
      case APPEND_ACCEPTED ->
          factory
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(RaftGroup.GROUP_ID)
              .setSender(sender)
              .setTerm(message.getTerm())
              .setQuerySequenceNumber(message.getQuerySequence())
              .setFlowControlSequenceNumber(message.getFlowSequence())
              .setLastLogIndex(message.getAppendAccepted())
              .build();
      case APPEND_REJECTED ->
          factory
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(RaftGroup.GROUP_ID)
              .setSender(sender)
              .setTerm(message.getTerm())
              .setQuerySequenceNumber(message.getQuerySequence())
              .setFlowControlSequenceNumber(message.getFlowSequence())
              .setExpectedNextIndex(message.getAppendRejected().getNextIndex())
              .build();
      case CHUNK_REQUEST ->
          factory
              .createInstallSnapshotResponseBuilder()
              .setGroupId(RaftGroup.GROUP_ID)
              .setSender(sender)
              .setTerm(message.getTerm())
              .setQuerySequenceNumber(message.getQuerySequence())
              .setFlowControlSequenceNumber(message.getFlowSequence())
              .setSnapshotIndex(message.getChunkRequest().getSnapshotIndex())
              .setRequestedSnapshotChunkIndex(message.getChunkRequest().getChunkIndex())
              .build();
      case PRE_VOTE_REQUEST ->
          factory
              .createPreVoteRequestBuilder()
              .setGroupId(RaftGroup.GROUP_ID)
              .setSender(sender)
              .setTerm(message.getTerm())
              .setLastLogTerm(message.getPreVoteRequest().getTerm())
              .setLastLogIndex(message.getPreVoteRequest().getIndex())
              .build();
      case PRE_VOTE_RESPONSE ->
          factory
              .createPreVoteResponseBuilder()
              .setGroupId(RaftGroup.GROUP_ID)
              .setSender(sender)
              .setTerm(message.getTerm())
              .setGranted(message.getPreVoteResponse())
              .build();
      case VOTE_REQUEST ->
          factory
              .createVoteRequestBuilder()
              .setGroupId(RaftGroup.GROUP_ID)
              .setSender(sender)
              .setTerm(message.getTerm())
              .setLastLogTerm(message.getVoteRequest().getTerm())
              .setLastLogIndex(message.getVoteRequest().getIndex())
              .setSticky(true)
              .build();
      case VOTE_RESPONSE ->
          factory
              .createVoteResponseBuilder()
              .setGroupId(RaftGroup.GROUP_ID)
              .setSender(sender)
              .setTerm(message.getTerm())
              .setGranted(message.getVoteResponse())
              .build();
      default -> throw new IllegalArgumentException("Cannot decode " + message.getBodyCase());
    };
  }

  private AppendEntriesRequest decodeAppend(RaftEndpoint sender, RaftMessage message) {
    RaftAppend append = message.getAppend();
    return factory
        .createAppendEntriesRequestBuilder()
        .setGroupId(RaftGroup.GROUP_ID)
        .setSender(sender)
        .setTerm(message.getTerm())
        .setQuerySequenceNumber(message.getQuerySequence())
        .setFlowControlSequenceNumber(message.getFlowSequence())
        .setPreviousLogTerm(append.getPrevious().getTerm())
        .setPreviousLogIndex(append.getPrevious().getIndex())
        .setCommitIndex(append.getCommitIndex())
        .setLogEntries(append.getEntriesList().stream().map(this::decodeEntry).toList())
        .build();
  }

  private InstallSnapshotRequest decodeSnapshotRequest(RaftEndpoint sender, RaftMessage message) {
    RaftSnapshotChunk chunk = message.getSnapshotChunk();
    return factory
        .createInstallSnapshotRequestBuilder()
        .setGroupId(RaftGroup.GROUP_ID)
        .setSender(sender)
        .setTerm(message.getTerm())
        .setQuerySequenceNumber(message.getQuerySequence())
        .setFlowControlSequenceNumber(message.getFlowSequence())
        .setSenderLeader(true)
        .setSnapshotTerm(chunk.getPosition().getTerm())
        .setSnapshotIndex(chunk.getPosition().getIndex())
        .setTotalSnapshotChunkCount(chunk.getChunkCount())
        .setSnapshotChunk(chunk.hasData() ? decodeChunk(chunk) : null)
        .setSnapshottedMembers(List.of(sender))
        .setGroupMembersView(group.createMembersView())
        .build();
  }
}
