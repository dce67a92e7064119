package io.tallystream.cli;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.cli.records.BilledIds;
import io.tallystream.cli.records.RecordReverser;
import io.tallystream.cli.send.AcceptedIds;
import io.tallystream.cli.send.FileReversal;
import io.tallystream.cli.send.SentFile;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tally records reverse}. */
@Command(
    name = "reverse",
    description =
        "Subtract a billed record, or all records of a file, from the totals. Repeating the command changes nothing.",
    footer = {
      "  tally records reverse 17 1 42 --directory my-cluster",
      "  tally records reverse --file usage.csv --directory my-cluster"
    })
final class RecordsReverseCommand implements Callable<Integer> {
  @Mixin private JobClientOptions options;

  @Parameters(
      arity = "0..3",
      paramLabel = "ID",
      description = "The record's site, stream and sequence.")
  private List<Long> id = List.of();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A file as it was sent, with or without ids.")
  private @Nullable Path file;

  @Option(
      names = "--source-name",
      paramLabel = "NAME",
      description = "The name under which --file was sent.")
  private @Nullable String sourceName;

  @Option(
      names = "--ignore-deleted-rejects",
      description =
          "Reverse --file even if an earlier export of its deleted rejects can still be billed afterwards.")
  private boolean ignoresDeletedRejects;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (id.size() != (file == null ? JobSchemas.RECORD_ID_FIELDS.size() : 0)
        || id.stream().anyMatch(value -> value < 0)) {
      throw new ConfigurationException(
          "give either SITE STREAM SEQUENCE, each at least 0, or --file");
    }
    ClusterConfig config = options.getConfig();
    try (ArchivedJob archive = ArchivedJob.openCluster(config, options.getTimeout())) {
      RecordReverser.Result result = reverseRecords(archive, config);
      options.printResult(result, result.formatText());
      if (result.refused() > 0) {
        options.printNote(
            "%d records were not reversed, because their totals are final or would overflow."
                .formatted(result.refused()));
      }
      if (result.unknown() > 0) {
        options.printNote(
            "%d records were not reversed and may be billed, in batches that the archive lacks, as corrections, or under the ids that they had before --billed-rows."
                .formatted(result.unknown()));
      }
      return result.refused() + result.unknown() > 0
              || result.reversed() + result.reversedBefore() == 0
          ? ExitCode.FAILURE
          : ExitCode.SUCCESS;
    }
  }

  private RecordReverser.Result reverseRecords(ArchivedJob archive, ClusterConfig config)
      throws IOException, InterruptedException {
    RecordReverser reverser =
        new RecordReverser(archive, config, options.getTimeout(), options.createSourceStore());
    long lastBatch = reverser.waitForEarlierInput();
    if (file != null) {
      SourceStore registry = options.createSourceStore();
      return new FileReversal(
              config, options.getTimeout(), registry, ignoresDeletedRejects, options::printNote)
          .reverseFile(SentFile.readFile(file, archive, sourceName, registry), reverser, lastBatch);
    }
    RecordIdSet ids = new RecordIdSet();
    ids.addIds(new StreamKey(id.get(0), id.get(1)), id.get(2), 1);
    BilledIds before = reverser.findRecords(() -> ids, lastBatch);
    ArchivedJob.describeMissingBatches(before.getMissingBatches()).ifPresent(options::printNote);
    long unknownCount = countUnknownIds(config, before, ids);
    return RecordReverser.Result.compareLookups(
        before, reverser.reverseRecords(() -> ids, before), /* recordCount= */ 1, unknownCount);
  }

  /** Returns 1 if the cluster has accepted the id, and a missing batch may have billed it. */
  private long countUnknownIds(ClusterConfig config, BilledIds found, RecordIdSet ids) {
    if (found.selectUnknownIds(ids).subtractIds(found.getReversedIds()).isEmpty()) {
      return 0;
    }
    // Without a leader's answer, the id may be accepted.
    return new AcceptedIds(config, null).countRange(id.get(0), id.get(1), id.get(2), 1).orElse(1);
  }
}
