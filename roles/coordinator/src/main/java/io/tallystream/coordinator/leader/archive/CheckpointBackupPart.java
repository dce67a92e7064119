package io.tallystream.coordinator.leader.archive;

import io.tallystream.api.data.StageLayout;
import io.tallystream.coordinator.leader.state.CheckpointDirectory;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BackupFile;
import io.tallystream.protocol.proto.CheckpointPage;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The latest stored checkpoint of each partition in turn. The archive has the lineage of any of
 * them, so a backup pins none and delays no release.
 */
final class CheckpointBackupPart implements BackupPart {
  private final ArchiveContext context;
  private final List<Long> checkpointBatches = new ArrayList<>();

  /**
   * Null between partitions, and after a failure. A starting worker deletes an incomplete image.
   */
  private CheckpointDirectory.@Nullable Copy source;

  private FetchRequest request = FetchRequest.getDefaultInstance();
  private int selectionCount;

  CheckpointBackupPart(ArchiveContext context) {
    this.context = context;
  }

  /** Returns the latest batch of a copied checkpoint, or 0. */
  long getLatestBatch() {
    return checkpointBatches.stream().mapToLong(Long::longValue).max().orElse(0);
  }

  @Override
  public boolean isComplete() {
    return checkpointBatches.size() == context.state().cluster.partitionCount();
  }

  @Override
  public void fetchPage(
      BackupFile.Builder file, IntConsumer onAddedBytes, Consumer<String> onFailure) {
    int partition = checkpointBatches.size();
    if (source == null) {
      selectSource(partition);
    }
    CheckpointDirectory.Copy copy = source;
    Runnable onUnavailable =
        () -> {
          source = null;
          onFailure.accept("no worker has sent the checkpoint of partition " + partition);
        };
    if (copy == null) {
      onUnavailable.run();
      return;
    }
    context
        .requests()
        .sendRequest(
            new Requests.Target(copy.replica().name, Priority.CHECKPOINT, Requests.Deadline.SHORT),
            Envelope.newBuilder().setArchiveFetch(request),
            response -> {
              FetchResponse content = response.getStorage().getFetchResponse();
              if (content.getItemsCount() == 0) {
                onUnavailable.run();
              } else {
                addPage(copy, content, file);
                onAddedBytes.accept(content.getSerializedSize());
              }
            },
            onUnavailable);
  }

  @Override
  public void describeFiles(List<ArchivedFile> files, BackupDescriptor.Builder descriptor) {
    descriptor.addAllCheckpointFiles(files).addAllCheckpointBatches(checkpointBatches);
  }

  private void selectSource(int partition) {
    CheckpointDirectory checkpoints = context.state().checkpoints;
    StageLayout stages = context.state().getStageLayout();
    // Only a released checkpoint is certain to be no later than those of the following stages.
    long maxBatch =
        stages.getStageIndex(partition) < stages.stageCount() - 1
            ? 0
            : context.metadata().getArchive().getPosition().getBatch();
    long batch =
        Math.max(
            checkpoints.findReplicatedBatch(partition, maxBatch, 1),
            context.metadata().getPlans().getReleasedCheckpointBatch(partition));
    List<CheckpointDirectory.Copy> copies =
        checkpoints.getCopies(partition).stream()
            .filter(copy -> copy.getBatch() == batch && copy.replica().isLive())
            .toList();
    if (!copies.isEmpty()) {
      source = copies.get(Math.floorMod(selectionCount++, copies.size()));
      request = FetchRequest.newBuilder().setCheckpoint(source.checkpoint()).build();
    }
  }

  private void addPage(
      CheckpointDirectory.Copy copy, FetchResponse content, BackupFile.Builder file) {
    file.addCheckpointPages(
        CheckpointPage.newBuilder()
            .setCheckpoint(request.getCheckpoint())
            .setFirstChunk(request.getFirstChunk())
            .setContent(content));
    int nextChunk = request.getFirstChunk() + content.getItemsCount();
    if (nextChunk < content.getChunkCount()) {
      request = request.toBuilder().setFirstChunk(nextChunk).build();
    } else if (content.getParentBatch() > 0) {
      request =
          FetchRequest.newBuilder()
              .setCheckpoint(copy.checkpoint().toBuilder().setBatch(content.getParentBatch()))
              .build();
    } else {
      checkpointBatches.add(copy.getBatch());
      source = null;
    }
  }
}
