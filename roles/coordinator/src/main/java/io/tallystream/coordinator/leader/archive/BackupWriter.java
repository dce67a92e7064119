package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.archive.ArchiveReader;
import io.tallystream.protocol.archive.BackupCatalog;
import io.tallystream.protocol.archive.ManifestChain;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BackupDescriptor;
import io.tallystream.protocol.proto.BackupFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Writes one backup, with one request at a time. It repeats a step that has failed. */
final class BackupWriter {
  private static final int FILE_BYTES = 4 << 20;

  private final ArchiveContext context;
  private final BackupCatalog.BackupId id;
  private final Deque<BackupPart> remainingParts;
  private final Consumer<BackupDescriptor> onValid;
  private final String url;
  private final long firstArchivedBatch;
  private final long firstManifestIndex;
  private final BackupDescriptor.Builder descriptor;
  private final List<ArchivedFile> partFiles = new ArrayList<>();
  private BackupFile.Builder file = BackupFile.newBuilder();
  private long fileBytes;
  private boolean hasInvalidManifest;
  private String error = "";

  /** The first of {@code parts} must hold the present metadata, whose lineage is all archived. */
  BackupWriter(
      ArchiveContext context,
      BackupCatalog.BackupId id,
      List<BackupPart> parts,
      Consumer<BackupDescriptor> onValid) {
    this.context = context;
    this.id = id;
    this.onValid = onValid;
    remainingParts = new ArrayDeque<>(parts);
    url = context.getArchive().getUrl();
    firstArchivedBatch = context.getArchive().getFirstBatch();
    firstManifestIndex = computeFirstManifestIndex(context);
    ClusterSpec cluster = context.state().cluster;
    descriptor =
        BackupDescriptor.newBuilder()
            .setClusterId(cluster.clusterId())
            .setTimeMillis(context.getPlanTimeMillis())
            .setPlannedBatch(context.metadata().getPlannedBatch())
            .setBatchIntervalMillis(cluster.batchIntervalMillis())
            .putAllSettings(new TreeMap<>(cluster.settings()));
  }

  private static long computeFirstManifestIndex(ArchiveContext context) {
    ArchivePosition end = context.getArchive().getPosition();
    return end.getIndex() - Math.max(0, end.getBatch() - context.metadata().getReleasedBatch());
  }

  /**
   * Returns whether this backup has ended: the archive was replaced or has a new gap, or a manifest
   * is invalid and a new backup would start at a later one.
   */
  boolean isAborted() {
    return !url.equals(context.getArchive().getUrl())
        || firstArchivedBatch != context.getArchive().getFirstBatch()
        || (hasInvalidManifest && computeFirstManifestIndex(context) > firstManifestIndex);
  }

  /** Returns why the latest step failed, or an empty string. */
  String getError() {
    return error;
  }

  void runStep() {
    if (!context.leading().getAsBoolean()
        || isAborted()
        || !context.getArchive().getFenceReason().isEmpty()) {
      return;
    }
    BackupPart part = remainingParts.peekFirst();
    if (part == null) {
      writeDescriptor();
    } else if (!part.isComplete() && fileBytes < FILE_BYTES) {
      part.fetchPage(
          file,
          byteCount -> {
            fileBytes += byteCount;
            finishStep();
          },
          this::repeatStep);
    } else if (fileBytes > 0) {
      writeFile();
    } else {
      remainingParts.removeFirst().describeFiles(partFiles, descriptor);
      partFiles.clear();
      finishStep();
    }
  }

  private void writeFile() {
    BackupFile content = file.build();
    context.submitTask(
        url,
        store -> new BackupCatalog(store).writeFile(id, content),
        stored -> {
          partFiles.add(stored);
          file = BackupFile.newBuilder();
          fileBytes = 0;
          finishStep();
        },
        this::repeatStep);
  }

  private void writeDescriptor() {
    BackupDescriptor content = descriptor.build();
    long requiredBatch = BackupCatalog.getRequiredBatch(content);
    ArchivePosition end = context.getArchive().getPosition();
    if (requiredBatch >= firstArchivedBatch && requiredBatch > end.getBatch()) {
      repeatStep("the archive does not have batch %d yet".formatted(requiredBatch));
      return;
    }
    context.submitTask(
        url,
        store -> {
          // A valid backup deletes earlier ones, which may be the last that this store can restore.
          ArchiveReader reader = new ArchiveReader(store);
          reader.checkManifestsExist(firstManifestIndex, end);
          ArchiveManifest first = reader.readManifest(firstManifestIndex);
          BackupDescriptor complete =
              content.toBuilder().setFirstManifest(ManifestChain.getPosition(first)).build();
          new BackupCatalog(store).createDescriptor(id, complete);
          return complete;
        },
        onValid,
        this::repeatStep,
        () -> hasInvalidManifest = true);
  }

  private void finishStep() {
    error = "";
    context.environment().getEventLoop().execute(this::runStep);
  }

  private void repeatStep(String cause) {
    error = cause;
    context.environment().getEventLoop().schedule(Timeouts.RETRY_MILLIS, this::runStep);
  }
}
