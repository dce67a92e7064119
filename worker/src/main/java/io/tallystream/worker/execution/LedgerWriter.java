package io.tallystream.worker.execution;

import io.tallystream.protocol.MessengerSettings;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.CommitRequest;
import io.tallystream.protocol.proto.CommitResponse;
import io.tallystream.protocol.proto.CommitResult;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.SeedRequest;
import io.tallystream.protocol.transport.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends outputs and seeds to the ledger until it confirms them. */
final class LedgerWriter {
  private static final long RESPONSE_TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long SEED_TIMEOUT_MILLIS = 3_000;
  private static final int MAX_BACKOFF_EXPONENT = 2;
  private static final long MAX_REQUEST_BYTES = 4 << 20;

  private record RequestKey(int shardIndex, String node, long viewNumber, long generation) {}

  private record Write(
      PartitionAttempt attempt, UncommittedOutput pending, PartitionOutput output) {}

  private static final class Request {
    final CommitRequest.Builder builder = CommitRequest.newBuilder();
    long byteCount;
  }

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private final int shardCount;

  /**
   * Well below the queue bound at which the messenger would drop commits. It shrinks with the
   * worker count, or the resends of all workers would fill the memory of a slow shard.
   */
  private final long windowBytes;

  private long epoch;

  /** Confirmed outputs of later batches are kept for a failover of their shard. */
  private long copiedBatch = Long.MAX_VALUE;

  LedgerWriter(ExecutorContext context, AttemptSet attempts, ClusterSpec cluster) {
    this.context = context;
    this.attempts = attempts;
    shardCount = cluster.getNodes(Role.LEDGER).size();
    long queueBytes = cluster.getSetting(MessengerSettings.MAX_QUEUED_BYTES);
    long shareBytes = 2 * queueBytes * shardCount / cluster.getNodes(Role.WORKER).size();
    windowBytes = Math.max(1, Math.min(queueBytes / 4, shareBytes));
  }

  /** Writes under {@code newEpoch} from now on, beginning with everything unconfirmed. */
  void setEpoch(long newEpoch) {
    if (epoch != newEpoch) {
      epoch = newEpoch;
      attempts.getAttempts().forEach(attempt -> resendAfter(attempt, 0));
    }
  }

  void setCopiedBatch(long batch) {
    if (copiedBatch != batch) {
      copiedBatch = batch;
      attempts.getAttempts().forEach(attempt -> attempt.dropCopiedOutputs(batch));
    }
  }

  void handleDisconnect(String peer) {
    attempts.getAttempts().stream()
        .filter(attempt -> getHolderName(attempt).equals(peer))
        .forEach(attempt -> resendAfter(attempt, 2 * RETRY_DELAY_MILLIS));
  }

  /**
   * Sends whatever is new or overdue, oldest batch first, while the unanswered bytes stay within
   * the window.
   */
  void sendWrites() {
    long nowMillis = context.getMonotonicMillis();
    long unansweredBytes = 0;
    List<Write> dueWrites = new ArrayList<>();
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      sendSeed(attempt, nowMillis);
      for (UncommittedOutput pending : attempt.outputs) {
        PartitionOutput output = pending.getOutput();
        if (output == null) {
          break;
        }
        if (pending.dueMillis <= nowMillis) {
          dueWrites.add(new Write(attempt, pending, output));
        } else {
          unansweredBytes += output.getSerializedSize();
        }
      }
    }
    dueWrites.sort(Comparator.comparingLong(write -> write.pending().batch));
    Map<RequestKey, Request> requests = new LinkedHashMap<>();
    for (int index = 0; index < dueWrites.size() && unansweredBytes < windowBytes; index++) {
      unansweredBytes += dueWrites.get(index).output().getSerializedSize();
      addWrite(dueWrites.get(index), requests, nowMillis);
    }
    requests.forEach(this::sendRequest);
  }

  private void addWrite(Write write, Map<RequestKey, Request> requests, long nowMillis) {
    UncommittedOutput pending = write.pending();
    pending.dueMillis =
        nowMillis
            + (RESPONSE_TIMEOUT_MILLIS << Math.min(pending.sendCount++, MAX_BACKOFF_EXPONENT));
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
      if (attempt == null || !getHolderName(attempt).equals(shard)) {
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
        case COMMIT_STATUS_STALE_EPOCH -> resendAfter(attempt, RESPONSE_TIMEOUT_MILLIS);
        case COMMIT_STATUS_RETRY, UNRECOGNIZED -> {
          attempt.commitRefused = true;
          resendAfter(attempt, RETRY_DELAY_MILLIS);
        }
      }
    }
  }

  private void resendRefusedWrites(String shard) {
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      if (attempt.commitRefused && getHolderName(attempt).equals(shard)) {
        attempt.commitRefused = false;
        resendAfter(attempt, 0);
      }
    }
  }

  private void confirmWrite(PartitionAttempt attempt, CommitResult result) {
    if (result.getSeed()) {
      attempt.confirmSeed();
    } else {
      attempt.confirmCommit(result.getBatch());
      attempt.dropCopiedOutputs(copiedBatch);
    }
  }

  private void resendAfter(PartitionAttempt attempt, long delayMillis) {
    long dueMillis = context.getMonotonicMillis() + delayMillis;
    attempt.seedDueMillis = Math.min(attempt.seedDueMillis, dueMillis + RESPONSE_TIMEOUT_MILLIS);
    for (UncommittedOutput pending : attempt.outputs) {
      pending.dueMillis = Math.min(pending.dueMillis, dueMillis);
    }
  }

  private void sendSeed(PartitionAttempt attempt, long nowMillis) {
    if (!attempt.getSeedChunks().isEmpty() && attempt.seedDueMillis <= nowMillis) {
      attempt.seedDueMillis = nowMillis + SEED_TIMEOUT_MILLIS;
      for (SeedRequest chunk : attempt.getSeedChunks()) {
        context
            .messenger()
            .sendMessage(
                getHolderName(attempt),
                Priority.SPARE_COPY,
                Envelope.newBuilder()
                    .setSeedRequest(
                        chunk.toBuilder()
                            .setEpoch(epoch + attempt.getTarget().getViewNumber())
                            .setGeneration(attempt.getTarget().getGeneration()))
                    .build());
      }
    }
  }

  private void sendRequest(RequestKey key, Request request) {
    context
        .messenger()
        .sendMessage(
            key.node(),
            Envelope.newBuilder()
                .setCommitRequest(
                    request
                        .builder
                        .setEpoch(epoch + key.viewNumber())
                        .setGeneration(key.generation())));
  }

  private static String getHolderName(PartitionAttempt attempt) {
    return attempt.getTarget().getLedgerNode();
  }
}
