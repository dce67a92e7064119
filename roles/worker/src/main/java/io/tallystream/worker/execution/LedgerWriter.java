package io.tallystream.worker.execution;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.BootstrapRequest;
import io.tallystream.protocol.proto.CommitRequest;
import io.tallystream.protocol.proto.CommitResponse;
import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends outputs and bootstraps to the ledger until it confirms them. */
final class LedgerWriter {
  /** The due time of a write whose request awaits its response. */
  private static final long IN_FLIGHT = Long.MAX_VALUE;

  private static final long MAX_REQUEST_BYTES = 4 << 20;

  private record RequestKey(int shardIndex, String node, long viewNumber, long generation) {}

  private record Write(
      PartitionAttempt attempt, UncommittedOutput pending, PartitionOutput output, int sendCount) {}

  private static final class Request {
    final CommitRequest.Builder builder = CommitRequest.newBuilder();
    final List<Write> writes = new ArrayList<>();
    long byteCount;
  }

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private final Runnable onAnswer;
  private final int shardCount;

  /**
   * The unconfirmed bytes. It shrinks with the worker count, or the commits of all workers would
   * fill the memory of a slow shard.
   */
  private final long windowBytes;

  private long epoch;

  /** Confirmed outputs of later batches are kept for a failover of their shard. */
  private long standbyBatch = Long.MAX_VALUE;

  /** {@code onAnswer} runs when {@link #sendWrites} or the attempts may have more to do. */
  LedgerWriter(ExecutorContext context, AttemptSet attempts, Runnable onAnswer) {
    ClusterSpec cluster = context.cluster();
    this.onAnswer = onAnswer;
    context.messenger().addCreditListener(onAnswer);
    this.context = context;
    this.attempts = attempts;
    shardCount = cluster.getShardCount();
    long queueBytes = cluster.getSetting(MessengerSettings.MAX_QUEUED_BYTES);
    long shareBytes =
        2
            * queueBytes
            * cluster.getNodes(Role.LEDGER).size()
            / cluster.getNodes(Role.WORKER).size();
    windowBytes = Math.max(1, Math.min(queueBytes / 4, shareBytes));
  }

  /** Writes under {@code newEpoch} from now on, beginning with everything unconfirmed. */
  void setEpoch(long newEpoch) {
    if (epoch != newEpoch) {
      epoch = newEpoch;
      attempts.getAttempts().forEach(PartitionAttempt::resendWrites);
    }
  }

  void setStandbyBatch(long batch) {
    if (standbyBatch != batch) {
      standbyBatch = batch;
      attempts.getAttempts().forEach(attempt -> attempt.dropCopiedOutputs(batch));
    }
  }

  /**
   * Sends whatever is new or was refused, oldest batch first, while the window and the link have
   * room.
   */
  void sendWrites() {
    long nowMillis = context.getMonotonicMillis();
    long unansweredBytes = 0;
    List<Write> dueWrites = new ArrayList<>();
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      sendBootstrap(attempt, nowMillis);
      for (UncommittedOutput pending : attempt.outputs) {
        PartitionOutput output = pending.getOutput();
        if (output == null) {
          break;
        }
        if (pending.dueMillis > nowMillis) {
          unansweredBytes += output.getSerializedSize();
        } else if (context.messenger().hasCredit(getPrimaryName(attempt), Priority.PUBLICATION)) {
          dueWrites.add(new Write(attempt, pending, output, pending.sendCount + 1));
        }
      }
    }
    dueWrites.sort(Comparator.comparingLong(write -> write.pending().batch));
    Map<RequestKey, Request> requests = new LinkedHashMap<>();
    for (int index = 0; index < dueWrites.size() && unansweredBytes < windowBytes; index++) {
      unansweredBytes += dueWrites.get(index).output().getSerializedSize();
      addWrite(dueWrites.get(index), requests);
    }
    requests.forEach(this::sendRequest);
  }

  private void addWrite(Write write, Map<RequestKey, Request> requests) {
    write.pending().dueMillis = IN_FLIGHT;
    write.pending().sendCount = write.sendCount();
    AttemptSpec target = write.attempt().getTarget();
    RequestKey key =
        new RequestKey(
            ClusterSpec.getShardIndex(write.attempt().partition, shardCount),
            target.getLedgerNode(),
            target.getViewNumber(),
            target.getGeneration());
    Request request = requests.computeIfAbsent(key, unused -> new Request());
    request.builder.addCommits(
        PartitionCommit.newBuilder()
            .setAttempt(write.attempt().spec.getAttempt())
            .setOutput(write.output()));
    request.writes.add(write);
    request.byteCount += write.output().getSerializedSize();
    if (request.byteCount >= MAX_REQUEST_BYTES) {
      requests.remove(key);
      sendRequest(key, request);
    }
  }

  void handleResponse(String shard, CommitResponse response) {
    if (response.getHasCapacity()) {
      resendRefusedWrites(shard);
    }
    for (CommitResult result : response.getResultsList()) {
      PartitionAttempt attempt = attempts.findAttempt(result.getPartition(), result.getAttempt());
      if (attempt == null || !getPrimaryName(attempt).equals(shard)) {
        continue;
      }
      if (response.getMinOmittedRowCount() > 0) {
        attempt.minOmittedRowCount = response.getMinOmittedRowCount();
      }
      switch (result.getStatus()) {
        case COMMIT_STATUS_COMMITTED, COMMIT_STATUS_DUPLICATE -> confirmWrite(attempt, result);
        case COMMIT_STATUS_CHECKSUM_CONFLICT ->
            attempts.failAttempt(
                attempt, "the ledger holds different output for batch=" + result.getBatch());
        case COMMIT_STATUS_STALE_EPOCH -> resendAfter(attempt, result, Timeouts.RETRY_MILLIS);
        case COMMIT_STATUS_RETRY, UNRECOGNIZED -> {
          attempt.commitRefused = true;
          resendAfter(attempt, result, Timeouts.POLL_MILLIS);
        }
      }
    }
    onAnswer.run();
  }

  private void resendRefusedWrites(String shard) {
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      if (attempt.commitRefused && getPrimaryName(attempt).equals(shard)) {
        attempt.commitRefused = false;
        attempt.outputs.stream()
            .filter(pending -> pending.getOutput() != null && pending.dueMillis != IN_FLIGHT)
            .forEach(pending -> pending.dueMillis = Long.MIN_VALUE);
      }
    }
  }

  private void confirmWrite(PartitionAttempt attempt, CommitResult result) {
    if (result.getBootstrap()) {
      attempt.confirmBootstrap();
    } else {
      attempt.confirmCommit(result.getBatch());
      attempt.dropCopiedOutputs(standbyBatch);
    }
  }

  private void resendAfter(PartitionAttempt attempt, CommitResult result, long delayMillis) {
    long dueMillis = context.getMonotonicMillis() + delayMillis;
    if (result.getBootstrap()) {
      attempt.bootstrapCall.cancelRequest();
      attempt.bootstrapDueMillis = dueMillis;
    }
    for (UncommittedOutput pending : attempt.outputs) {
      if (pending.batch == result.getBatch()) {
        pending.dueMillis = Math.min(pending.dueMillis, dueMillis);
      }
    }
  }

  private void sendBootstrap(PartitionAttempt attempt, long nowMillis) {
    if (!attempt.getBootstrapChunks().isEmpty()
        && attempt.bootstrapDueMillis <= nowMillis
        && context.messenger().hasCredit(getPrimaryName(attempt), Priority.SPARE_COPY)) {
      attempt.bootstrapDueMillis = IN_FLIGHT;
      sendBootstrapChunk(attempt, 0);
    }
  }

  /** Each response asks for the next chunk, until one has a result. */
  private void sendBootstrapChunk(PartitionAttempt attempt, int chunkIndex) {
    if (attempt.getPhase() != PartitionAttempt.Phase.BOOTSTRAPPING
        || chunkIndex == attempt.getBootstrapChunks().size()) {
      // A shard that restarts forgets the earlier chunks.
      attempt.bootstrapDueMillis = Long.MIN_VALUE;
      return;
    }
    String shard = getPrimaryName(attempt);
    BootstrapRequest.Builder chunk =
        attempt.getBootstrapChunks().get(chunkIndex).toBuilder()
            .setEpoch(epoch + attempt.getTarget().getViewNumber())
            .setGeneration(attempt.getTarget().getGeneration())
            .setSchemaNumber(context.schemas().getPolledNumber());
    attempt.bootstrapCall =
        context
            .messenger()
            .getRequests()
            .sendRequest(
                new Requests.Target(shard, Priority.SPARE_COPY, Requests.Deadline.LONG),
                Envelope.newBuilder().setBootstrapRequest(chunk),
                response -> {
                  if (response.getCommitResponse().getResultsCount() == 0) {
                    sendBootstrapChunk(attempt, chunkIndex + 1);
                  } else {
                    handleResponse(shard, response.getCommitResponse());
                  }
                },
                () -> attempt.bootstrapDueMillis = Long.MIN_VALUE);
  }

  private void sendRequest(RequestKey key, Request request) {
    request.builder.setEpoch(epoch + key.viewNumber()).setGeneration(key.generation());
    context
        .messenger()
        .getRequests()
        .sendRequest(
            new Requests.Target(key.node(), Priority.PUBLICATION, Requests.Deadline.LONG),
            Envelope.newBuilder().setCommitRequest(request.builder),
            response -> handleResponse(key.node(), response.getCommitResponse()),
            () -> handleFailure(request));
  }

  /** Makes the writes of {@code request} due, except those that a later request carries. */
  private void handleFailure(Request request) {
    for (Write write : request.writes) {
      if (write.pending().sendCount == write.sendCount()) {
        write.pending().dueMillis = Long.MIN_VALUE;
      }
    }
    onAnswer.run();
  }

  private static String getPrimaryName(PartitionAttempt attempt) {
    return attempt.getTarget().getLedgerNode();
  }
}
