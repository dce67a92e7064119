package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.AuditBackup;
import io.tallystream.protocol.proto.AuditPage;
import io.tallystream.protocol.proto.AuditReplicaRequest;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BackupFile;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/** One shard's final rows, rejects, dismissals and manifests, from this node's audit replica. */
final class AuditBackupPart implements BackupPart {
  private final Requests requests;
  private final Requests.Target replica;
  private final int shardIndex;
  private final AuditBackup.Builder trail;
  private final LongSupplier checkpointBatch;

  /** A copy that ends before this batch lacks the items that replace expired ones. */
  private long minEndBatch;

  /**
   * @param previous the trail to extend, unless it has doubled since it was copied from the start
   * @param checkpointBatch supplies the batch after which a restore recomputes the trail
   */
  AuditBackupPart(
      Requests requests,
      String nodeName,
      int shardIndex,
      AuditBackup previous,
      LongSupplier checkpointBatch) {
    this.requests = requests;
    this.shardIndex = shardIndex;
    this.checkpointBatch = checkpointBatch;
    replica = new Requests.Target(nodeName, Priority.SPARE_COPY, Requests.Deadline.LONG);
    trail =
        sumBytes(previous.getFilesList()) > 2 * previous.getBaseBytes()
            ? AuditBackup.newBuilder()
            : previous.toBuilder();
  }

  @Override
  public boolean isComplete() {
    return trail.getEnd().getBatch() >= Math.max(minEndBatch, checkpointBatch.getAsLong());
  }

  @Override
  public void fetchPage(
      BackupFile.Builder file, IntConsumer onAddedBytes, Consumer<String> onFailure) {
    Runnable onUnavailable =
        () ->
            onFailure.accept(
                "the audit replica of shard %d on %s has not sent batch %d"
                    .formatted(shardIndex, replica.nodeName(), trail.getEnd().getBatch() + 1));
    AuditReplicaRequest.Builder request =
        AuditReplicaRequest.newBuilder().setShardIndex(shardIndex).setFetchPosition(trail.getEnd());
    requests.sendRequest(
        replica,
        Envelope.newBuilder().setLedger(LedgerMessage.newBuilder().setAuditReplicaRequest(request)),
        response -> {
          AuditPage page = response.getLedger().getAuditReplicaResponse().getPage();
          if (page.getItemsCount() == 0) {
            onUnavailable.run();
            return;
          }
          file.addAuditPages(page);
          trail.setEnd(page.getEnd());
          minEndBatch = Math.max(page.getFirstBatch(), page.getCarriedBatch());
          onAddedBytes.accept(page.getSerializedSize());
        },
        onUnavailable);
  }

  @Override
  public void describeFiles(List<ArchivedFile> files, BackupDescriptor.Builder descriptor) {
    if (trail.getFilesCount() == 0) {
      trail.setBaseBytes(sumBytes(files));
    }
    descriptor.addAuditTrails(trail.addAllFiles(files));
  }

  private static long sumBytes(List<ArchivedFile> files) {
    return files.stream().mapToLong(ArchivedFile::getByteCount).sum();
  }
}
