package io.tallystream.cli.send;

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
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reverses the earlier contents of a file for {@code tally send --replace}. Each replacement is a
 * registered file of its own, so the registry shows which one a repeated command continues.
 */
final class FileReplacement {
  private final ClusterConfig config;
  private final Duration timeout;
  private final ReplacementNames names;
  private final String originalName;
  private final Consumer<String> notes;

  /** The number of first entries that are replaced. */
  private int replacedEntryCount;

  private long reversedIdCount;

  /** {@code sourceName} is the name of the original or of any of its replacements. */
  FileReplacement(
      ClusterConfig config,
      Duration timeout,
      ReplacementNames names,
      String sourceName,
      Consumer<String> notes) {
    this.config = config;
    this.timeout = timeout;
    this.names = names;
    this.notes = notes;
    originalName = ReplacementNames.getOriginalName(sourceName);
  }

  /**
   * Selects the name under which {@code rows} are sent, and changes nothing in the cluster.
   *
   * @param isNewUsage whether {@code rows} may start with all rows of an unrelated file
   */
  Declaration planReplacement(FileRows rows, boolean isNewUsage) throws IOException {
    List<FileEntry> entries = names.listEntries(originalName);
    if (entries.isEmpty()) {
      throw new MalformedDataException(
          "no file with --source-name=%s is registered; see 'tally files list' (nothing was sent)"
              .formatted(originalName));
    }
    FileEntry latest = entries.get(entries.size() - 1);
    boolean continuesLatest =
        rows.hashPrefixes(List.of()).contains(latest.getVersions(latest.getVersionsCount() - 1))
            && !isReversed(latest);
    replacedEntryCount = entries.size() - (continuesLatest ? 1 : 0);
    Set<String> replacedNames =
        entries.stream().map(FileEntry::getSourceName).collect(Collectors.toSet());
    return new Declaration(
        ReplacementNames.formatName(originalName, replacedEntryCount),
        replacedEntryCount == 0 ? null : Long.valueOf(0),
        other -> isNewUsage || replacedNames.contains(other.getSourceName()));
  }

  /**
   * Returns once no record of an earlier content counts in a total. A further call reverses what a
   * concurrent send has added since.
   */
  void reverseRecords() throws IOException {
    RecordIdSet replacedIds =
        collectIds(names.listEntries(originalName).stream().limit(replacedEntryCount).toList());
    if (replacedIds.countIds() == reversedIdCount) {
      return;
    }
    try (ArchivedJob archive = ArchivedJob.openCluster(config, timeout)) {
      RecordReverser reverser = new RecordReverser(archive, new JobClient(config, timeout), notes);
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
      if (reversedIdCount == 0 || result.reversed() > 0) {
        notes.accept("Replaced file: " + result.formatText());
      }
      reversedIdCount = result.reversed() + result.reversedBefore();
    }
  }

  /** Returns whether all billed records of {@code entry} are reversed, and refuses only some. */
  private boolean isReversed(FileEntry entry) throws IOException {
    try (ArchivedJob archive = ArchivedJob.openCluster(config, timeout)) {
      RecordReverser reverser = new RecordReverser(archive, new JobClient(config, timeout), notes);
      RecordReverser.Counts counts =
          reverser.countRecords(
              collectIds(List.of(entry)), reverser.waitForEarlierInput(config, timeout));
      if (counts.reversed() > 0 && counts.billed() > 0) {
        throw new MalformedDataException(
            "the file is registered as --source-name='%s', with %d records billed and %d reversed; to bill all of them, first run 'tally records reverse --file' with that name (nothing was sent)"
                .formatted(entry.getSourceName(), counts.billed(), counts.reversed()));
      }
      return counts.reversed() > 0;
    }
  }

  private static RecordIdSet collectIds(List<FileEntry> entries) {
    RecordIdSet ids = new RecordIdSet();
    for (FileEntry entry : entries) {
      if (entry.getFirstSequence() > 0) {
        throw new MalformedDataException(
            "the first %d rows of %s were billed under ids that the registry lacks, so they cannot be reversed (nothing was sent)"
                .formatted(entry.getFirstSequence(), entry.getSourceName()));
      }
      ids.addIds(
          new StreamKey(entry.getSiteId(), entry.getStreamId()), 0, FileKeys.getRowCount(entry));
    }
    return ids;
  }
}
