package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.cli.records.RecordReverser;
import io.tallystream.cli.send.FileRegistrar.Declaration;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The plan of {@code tally send --replace}. Each replacement is a registered file of its own, so
 * the registry shows which one a repeated command continues.
 *
 * @param declaration the name under which the new content is sent
 * @param replacedIds the ids of all earlier contents
 */
record FileReplacement(Declaration declaration, RecordIdSet replacedIds) {
  /** Changes nothing in the cluster. */
  static FileReplacement planReplacement(String sourceName, FileRows rows, SourceStore registry)
      throws IOException {
    List<FileEntry> entries = new ArrayList<>();
    while (true) {
      StreamKey source = FileRows.deriveNameStream(formatName(sourceName, entries.size()));
      ByteString value = registry.readValue(FileKeys.formatEntryKey(source.siteId()));
      if (value.isEmpty()) {
        break;
      }
      entries.add(FileKeys.parseEntry(value));
    }
    if (entries.isEmpty()) {
      throw new MalformedDataException(
          "no file with --source-name=%s is registered; see 'tally files list' (nothing was sent)"
              .formatted(sourceName));
    }
    FileEntry latest = entries.get(entries.size() - 1);
    if (rows.hashPrefixes(List.of()).contains(latest.getVersions(latest.getVersionsCount() - 1))) {
      entries.remove(entries.size() - 1);
    }
    RecordIdSet replacedIds = new RecordIdSet();
    for (FileEntry entry : entries) {
      if (entry.getFirstSequence() > 0) {
        throw new MalformedDataException(
            "the first %d rows of %s were billed under ids that the registry lacks, so they cannot be reversed (nothing was sent)"
                .formatted(entry.getFirstSequence(), entry.getSourceName()));
      }
      replacedIds.addIds(
          new StreamKey(entry.getSiteId(), entry.getStreamId()), 0, FileKeys.getRowCount(entry));
    }
    return new FileReplacement(
        new Declaration(
            formatName(sourceName, entries.size()), entries.isEmpty() ? null : Long.valueOf(0)),
        replacedIds);
  }

  /** Returns once no record of an earlier content counts in a total. */
  void reverseRecords(ClusterConfig config, Duration timeout, Consumer<String> notes)
      throws IOException {
    if (replacedIds.countIds() == 0) {
      return;
    }
    JobClient client = new JobClient(config, timeout);
    try (ArchivedJob archive = ArchivedJob.openCluster(config, timeout)) {
      RecordReverser reverser = new RecordReverser(archive, client, notes);
      RecordReverser.Result result =
          reverser.reverseRecords(
              replacedIds,
              reverser.waitForEarlierInput(config, timeout),
              /* requiresAllBatches= */ true,
              records -> {});
      if (result.refused() > 0) {
        throw new ClusterException(
            "%d records of the replaced file were reversed, but %d were not, because their totals are final or would overflow (nothing was sent)"
                .formatted(result.reversed() + result.reversedBefore(), result.refused()));
      }
      notes.accept("Replaced file: " + result.formatText());
    }
  }

  private static String formatName(String sourceName, int replacementCount) {
    return replacementCount == 0
        ? sourceName
        : sourceName + " (replacement " + replacementCount + ")";
  }
}
