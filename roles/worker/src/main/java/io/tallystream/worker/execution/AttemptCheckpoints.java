package io.tallystream.worker.execution;

import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.CheckpointCommand;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.worker.storage.CheckpointImage;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One attempt's requested checkpoint, from the request until it is stored. */
final class AttemptCheckpoints {
  /** Empty if no checkpoint is requested. */
  private List<String> replicas = List.of();

  private List<String> ledgerNodes = List.of();

  /** An image that is stored once its batch is published with this attempt's output. */
  private @Nullable CheckpointImage image;

  private BooleanSupplier replicating = () -> false;

  void requestCheckpoint(CheckpointCommand command) {
    replicas = command.getReplicasList();
    ledgerNodes = command.getLedgerNodesList();
  }

  boolean isPending() {
    return !replicas.isEmpty();
  }

  /** Unlike {@link #isPending}, this includes the transfer to the replicas. */
  boolean isInProgress() {
    return isPending() || replicating.getAsBoolean();
  }

  boolean needsImage() {
    return isPending() && image == null;
  }

  /** Returns the task that writes the image of an idle {@code attempt}. */
  Callable<CheckpointImage> createImageTask(ExecutorContext context, PartitionAttempt attempt) {
    long batch = attempt.getAppliedBatch();
    CheckpointRef checkpoint =
        CheckpointRef.newBuilder()
            .setPartition(attempt.partition)
            .setBatch(batch)
            .setImageId(
                TimelineMarks.createImageId(
                    attempt.getBranchId(), context.environment().getRandom().nextInt()))
            .build();
    return () -> new CheckpointImage(checkpoint, 0, attempt.getState().readImage());
  }

  /** Returns the size of the image that awaits its batch's publication. */
  long getImageBytes() {
    return image == null ? 0 : image.getByteCount();
  }

  void setImage(CheckpointImage written) {
    image = written;
  }

  /**
   * Stores the image if its batch is at most {@code confirmedBatch}, which is published and matches
   * the attempt's output. So no stored checkpoint holds state that the ledger may still discard.
   */
  void storeIfConfirmed(ExecutorContext context, ImageSender sender, long confirmedBatch) {
    CheckpointImage written = image;
    if (written != null && written.checkpoint().getBatch() <= confirmedBatch) {
      if (written.checkpoint().getBatch() > 0) {
        storeImage(context, written);
        ledgerNodes.forEach(node -> sender.offerImage(node, written));
      }
      image = null;
      replicas = List.of();
    }
  }

  private void storeImage(ExecutorContext context, CheckpointImage written) {
    context.storage().storeCheckpoint(written, replicas);
    CheckpointRef checkpoint = written.checkpoint();
    replicating = () -> context.storage().isReplicating(checkpoint);
    context
        .getMetric(
            "checkpoints_taken_total", "Checkpoints that this worker sent to their replicas.")
        .increment();
  }
}
