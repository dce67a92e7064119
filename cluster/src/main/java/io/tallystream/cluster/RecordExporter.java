package io.tallystream.cluster;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.coordinator.log.StoredMetadata;
import io.tallystream.coordinator.metadata.HistoryView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.SegmentBlocks;
import io.tallystream.engine.BlockRecords;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.StoredAudit;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.Resources;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.runtime.process.OverlayDisk;
import io.tallystream.runtime.process.OwnerOnlyFiles;
import io.tallystream.worker.storage.StoredBlocks;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads a cluster's data directories without changing them, and writes what they hold beyond the
 * batches that the coordinators' log has published.
 */
public final class RecordExporter {
  public static final String RECORDS_FILE = "records.csv";
  public static final String REJECTS_FILE = "abandoned-rejects.csv";
  public static final String IDS_FILE = "abandoned-ids.csv";

  /**
   * What was written.
   *
   * @param publishedBatch the last batch whose records are left out
   * @param abandonedIdCount the records of abandoned batches, whether or not a worker still has
   *     them
   */
  public record Summary(
      long publishedBatch, long recordCount, long rejectCount, long abandonedIdCount) {}

  private final ClusterConfig config;
  private final JobSchemas schemas;
  private long recordCount;
  private long rejectCount;
  private long abandonedIdCount;

  public RecordExporter(ClusterConfig config) {
    this.config = config;
    schemas = JobLoader.loadJob(config.job()).getSchemas();
  }

  /** Returns the nodes whose data directories are not on this machine. */
  public List<String> listMissingNodes() {
    return config.spec().nodes().stream()
        .map(NodeSpec::name)
        .filter(name -> !Files.isDirectory(config.getDataDirectory(name)))
        .toList();
  }

  /** Creates {@code outputDirectory} with the three files, and syncs them. Call it once. */
  public Summary exportRecords(Path outputDirectory) throws IOException {
    if (Files.exists(outputDirectory)) {
      throw new ConfigurationException(
          "output=%s exists; choose a new directory".formatted(outputDirectory));
    }
    OwnerOnlyFiles.createDirectories(outputDirectory);
    return Resources.openWith(
        resources -> {
          try (resources) {
            List<OverlayDisk> coordinators = openDisks(Role.COORDINATOR, resources);
            Metadata metadata = StoredMetadata.readLatest(coordinators);
            List<OverlayDisk> auditDisks = new ArrayList<>(openDisks(Role.LEDGER, resources));
            auditDisks.addAll(coordinators);
            long publishedBatch = exportAbandonedBatches(metadata, auditDisks, outputDirectory);
            exportBlocks(
                listPublishedBlocks(metadata, publishedBatch),
                openDisks(Role.WORKER, resources),
                outputDirectory);
            for (String name : List.of(RECORDS_FILE, REJECTS_FILE, IDS_FILE, ".")) {
              try (FileChannel channel = FileChannel.open(outputDirectory.resolve(name))) {
                channel.force(true);
              }
            }
            return new Summary(publishedBatch, recordCount, rejectCount, abandonedIdCount);
          }
        });
  }

  /** Returns the last batch of the log's history that every shard is known to have published. */
  private long exportAbandonedBatches(
      Metadata metadata, List<OverlayDisk> disks, Path outputDirectory) throws IOException {
    try (OutputStream rejectsFile = Files.newOutputStream(outputDirectory.resolve(REJECTS_FILE));
        OutputStream idsFile = Files.newOutputStream(outputDirectory.resolve(IDS_FILE))) {
      RowWriter rejects = TextFormat.CSV.openWriter(rejectsFile, schemas.getRejectSchema());
      RowWriter ids = TextFormat.CSV.openWriter(idsFile, AuditSchemas.RUNS);
      Set<HistoryMark> marksWithIds = new HashSet<>();
      long publishedBatch = metadata.getIntentBatch();
      for (int shardIndex = 0; shardIndex < config.spec().getShardCount(); shardIndex++) {
        Set<HistoryMark> marksWithRejects = new HashSet<>();
        StoredAudit.Visitor visitor =
            (mark, runs, entries) -> {
              if (marksWithIds.add(mark)) {
                ids.writeRows(runs);
                abandonedIdCount +=
                    Arrays.stream(
                            runs.getColumn(AuditSchemas.RUNS.findFieldIndex("count")),
                            0,
                            runs.getRowCount())
                        .sum();
              }
              for (PartitionRows entry :
                  marksWithRejects.add(mark) ? entries : List.<PartitionRows>of()) {
                rejects.writeRows(
                    EncodedRowsCodec.decodeRows(entry.getRows(), schemas.getRejectSchema()));
                rejectCount += entry.getRows().getRowCount();
              }
            };
        long shardBatch = Math.max(0, metadata.getIntentBatch() - 1);
        for (OverlayDisk disk : disks) {
          shardBatch =
              Math.max(
                  shardBatch,
                  StoredAudit.visitAbandonedBatches(
                      disk,
                      shardIndex,
                      new HistoryView(metadata)::containsPublishedBatch,
                      visitor));
        }
        publishedBatch = Math.min(publishedBatch, shardBatch);
      }
      rejects.flush();
      ids.flush();
      return publishedBatch;
    }
  }

  private void exportBlocks(SegmentBlocks skipped, List<OverlayDisk> disks, Path outputDirectory)
      throws IOException {
    List<Field> fields = schemas.getRejectSchema().fields();
    try (OutputStream file = Files.newOutputStream(outputDirectory.resolve(RECORDS_FILE))) {
      RowWriter writer =
          TextFormat.CSV.openRoundTripWriter(
              file, new Schema(fields.subList(0, fields.size() - 1)));
      for (OverlayDisk disk : disks) {
        StoredBlocks.visitBlocks(
            disk,
            (segment, index, block) -> {
              if (!skipped.getBlocks(segment).containsInterval(index, index + 1)) {
                skipped.addBlocks(
                    new IntervalSet.Interval(index, index + 1).toBlockInterval(segment));
                Columns records = BlockRecords.decodeRecords(block, schemas);
                writer.writeRows(records);
                recordCount += records.getRowCount();
              }
            });
      }
      writer.flush();
    }
  }

  private static SegmentBlocks listPublishedBlocks(Metadata metadata, long publishedBatch) {
    SegmentBlocks blocks = metadata.getReleasedBlocks();
    for (long batch = metadata.getReleasedBatch() + 1; batch <= publishedBatch; batch++) {
      metadata.getPlan(batch).getRangesList().forEach(range -> blocks.addBlocks(range.getBlocks()));
    }
    return blocks;
  }

  private List<OverlayDisk> openDisks(Role role, Resources resources) throws IOException {
    List<OverlayDisk> disks = new ArrayList<>();
    for (NodeSpec node : config.spec().getNodes(role)) {
      Path directory = config.getDataDirectory(node.name());
      if (Files.isDirectory(directory)) {
        disks.add(resources.addResource(new OverlayDisk(directory)));
      }
    }
    return disks;
  }
}
