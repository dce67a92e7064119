package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.audit.OpenRejects;
import io.tallystream.cli.audit.StoredRejects;
import io.tallystream.cli.records.ArchivedJob;
import io.tallystream.cli.records.BilledIds;
import io.tallystream.cli.records.RecordReverser;
import io.tallystream.cli.send.FileRegistrar.Declaration;
import io.tallystream.cli.send.FileRegistrar.Registration;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.FileVersion;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.UnfinishedReplacement;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One attempt of {@code tally send --replace}. Each replacement is a registered file of its own.
 * Every check precedes one update of the registry, which registers the new file, closes the ids of
 * the earlier ones, and logs the replacement as unfinished. The reversal and the send follow, and
 * are idempotent, so a repeated command continues from the logged state.
 *
 * <p>Below feature level 5, the registry has neither closed ids nor unfinished replacements. The
 * reversal then precedes the registration too, so that no interruption lets both files be billed.
 */
final class FileReplacement {
  /** The cluster in which a file is replaced. */
  record Target(
      ClusterConfig config,
      Duration timeout,
      SourceStore registry,
      IdStore acceptedIds,
      RecordReverser reverser,
      Consumer<String> notes) {}

  /**
   * What the user states.
   *
   * @param sourceName the name of the original or of any of its replacements
   * @param isNewUsage whether the file may repeat rows of an unrelated file
   */
  record Request(String sourceName, boolean isNewUsage, boolean allowsRejects) {}

  private final Target target;
  private final Request request;
  private final String originalName;
  private final String unfinishedKey;
  private final ByteString unfinishedValue;
  private final List<FileEntry> entries;
  private final long batch;
  private final FileVersion version;

  /** The index of the new file's entry, which equals the number of replaced entries. */
  private final int number;

  /** Selects the name under which {@code rows} are sent, and changes nothing in the cluster. */
  FileReplacement(Target target, Request request, FileRows rows) throws IOException {
    this.target = target;
    this.request = request;
    originalName = ReplacementNames.getOriginalName(request.sourceName());
    unfinishedKey = ReplacementNames.formatUnfinishedKey(originalName);
    // In the other order, an unfinished replacement could pass for a finished one.
    entries = new ReplacementNames(target.registry()).listEntries(originalName);
    unfinishedValue = target.registry().readValue(unfinishedKey);
    if (entries.isEmpty()) {
      throw createRefusal(
          "no file with --source-name=%s is registered; see 'tally files list'"
              .formatted(originalName));
    }
    FileEntry latest = entries.get(entries.size() - 1);
    if (latest.getHasOwnIds()) {
      throw createRefusal(
          "the file with --source-name=%s also had records with their own ids, which the registry lacks and --replace cannot reverse; run 'tally records reverse --file' with that file and name, and send this one under a new name with --billed-rows=0"
              .formatted(AlarmCommands.quoteArgument(latest.getSourceName())));
    }
    batch = target.reverser().waitForEarlierInput();
    // A replacement bills the values of every column, also of one that was unknown.
    List<FileVersion> prefixes = rows.hashPrefixes(latest.getVersionsList(), List.of());
    version = prefixes.get(prefixes.size() - 1);
    number = entries.size() - (continuesLatestEntry(rows, prefixes) ? 1 : 0);
  }

  Declaration createDeclaration() {
    Set<String> replacedNames =
        entries.stream().map(FileEntry::getSourceName).collect(Collectors.toSet());
    return new Declaration(
        getNewName(),
        number == 0 ? null : Long.valueOf(0),
        other -> request.isNewUsage() || replacedNames.contains(other.getSourceName()));
  }

  /**
   * Checks that both the reversal and the new file can succeed, and then commits {@code
   * registration} and reverses the earlier files. Returns false, with nothing registered, if
   * another sender or a job upgrade came first.
   */
  boolean commitAndReverse(Registration registration, ChunkSpool spool)
      throws IOException, InterruptedException {
    SourceUpdate.Builder update =
        registration.update().orElse(SourceUpdate.getDefaultInstance()).toBuilder();
    boolean hasLevel5 = target.registry().hasLevel5();
    if (hasLevel5 && getNewName().equals(request.sourceName())) {
      ByteString value = target.registry().readValue(formatVersionKey());
      if (!value.equals(version.toByteString())) {
        update.addChanges(
            SourceCommands.createChange(formatVersionKey(), value, version.toByteString()));
      }
    }
    if (number == 0) {
      return commitUpdate(registration, update);
    }
    boolean isNew = number == entries.size();
    if (isNew && !request.allowsRejects()) {
      checkNoRejects(spool);
    }
    // A replacement ends only once its predecessors are reversed.
    int firstUnreversedNumber =
        unfinishedValue.isEmpty()
            ? entries.size() - 1
            : Math.min(
                number, FileKeys.parseUnfinished(unfinishedValue).getFirstUnreversedNumber());
    List<FileEntry> replacedEntries = entries.subList(0, number);
    RecordIdSet replacedIds = listAssignedIds(replacedEntries);
    FileRejects rejects = new FileRejects(new RecordIdSet());
    new StoredRejects(target.config(), target.timeout())
        .visitPages(
            replacedIds,
            batch,
            page -> rejects.addBilledConflicts(page, replacedIds, target.acceptedIds()));
    FileIds ids =
        new FileIds(target.registry(), target.acceptedIds(), replacedIds, replacedIds, rejects);
    BilledIds before = target.reverser().findRecords(ids, batch);
    checkReversible(before, collectIds(entries.subList(firstUnreversedNumber, number)));
    if (!hasLevel5) {
      if (target.reverser().isJobOutdated()) {
        return false;
      }
      reverseReplacedRecords(ids, before, before, "the new file was not sent");
    } else if (isNew) {
      UnfinishedReplacement unfinished =
          UnfinishedReplacement.newBuilder()
              .setSourceName(getNewName())
              .setFirstUnreversedNumber(firstUnreversedNumber)
              .build();
      update.addChanges(
          SourceCommands.createChange(unfinishedKey, unfinishedValue, unfinished.toByteString()));
      update.setExpectedJobVersion(target.reverser().getLoadedVersionNumber());
      ids.addClosure(before, update);
    }
    if (!commitUpdate(registration, update)) {
      return false;
    }
    RecordReverser.Result result =
        hasLevel5
            ? reverseReplacedRecords(ids, before, before, FileKeys.describeUnfinished(getNewName()))
            // A concurrent sender may have appended rows before the registration.
            : reverseReplacedRecords(
                ids,
                before,
                target.reverser().findRecords(ids, target.reverser().waitForEarlierInput()),
                "the new file was not sent");
    target.notes().accept("Replaced file: " + result.formatText());
    return true;
  }

  /**
   * Reverses the records of {@code latest}, and returns the difference from {@code first}.
   *
   * @param outcome ends the error message if the cluster refuses a reversal
   */
  private RecordReverser.Result reverseReplacedRecords(
      FileIds ids, BilledIds first, BilledIds latest, String outcome) throws IOException {
    RecordReverser.Result result =
        RecordReverser.Result.compareLookups(
            first,
            target.reverser().reverseRecords(ids, latest),
            entries.subList(0, number).stream().mapToLong(FileKeys::getRowCount).sum(),
            /* unknownCount= */ 0);
    if (result.refused() > 0) {
      throw new ClusterException(
          "%d records of the replaced file were reversed, but %d were not, because their totals are final or would overflow; %s"
              .formatted(result.reversed() + result.reversedBefore(), result.refused(), outcome));
    }
    return result;
  }

  /** Logs the end, once every row that was sent to {@code stream} has an outcome. */
  void finishReplacement(StreamKey stream) throws IOException, InterruptedException {
    target.reverser().waitForEarlierInput();
    new ReplacementNames(target.registry()).endReplacement(getNewName());
    if (request.allowsRejects()) {
      return;
    }
    long rejectCount =
        new OpenRejects(target.config(), target.timeout()).countUnbilledRejects(stream.siteId());
    if (rejectCount > 0) {
      throw new ClusterException(
          "the file is replaced, but %d of its rows are open rejects, and in no total; correct those of 'tally ledger rejects --site %d', or remove their cause and give --replace with --source-name=%s"
              .formatted(rejectCount, stream.siteId(), AlarmCommands.quoteArgument(getNewName())));
    }
  }

  private String getNewName() {
    return ReplacementNames.formatName(originalName, number);
  }

  private boolean commitUpdate(Registration registration, SourceUpdate.Builder update) {
    return update.getChangesCount() == 0
        || new Registration(
                registration.ids(), Optional.of(update.build()), registration.eviction())
            .commitUpdate(target.registry());
  }

  private String formatVersionKey() {
    return FileKeys.formatReplacingVersionKey(
        FileRows.deriveNameStream(request.sourceName()).siteId());
  }

  private String getNextName() {
    return ReplacementNames.formatName(originalName, entries.size());
  }

  /**
   * Returns whether {@code rows} are sent under the latest name. The command that registered that
   * name gave an earlier one, or else it has logged its version.
   */
  private boolean continuesLatestEntry(FileRows rows, List<FileVersion> prefixes)
      throws IOException {
    FileEntry latest = entries.get(entries.size() - 1);
    FileVersion latestVersion = latest.getVersions(latest.getVersionsCount() - 1);
    if (!unfinishedValue.isEmpty()) {
      return version.equals(latestVersion);
    }
    // The entry's versions leave out the columns that have become fields since.
    List<FileVersion> ownVersions =
        List.of(version, rows.hashPrefixes(List.of(), latest.getIgnoredColumnsList()).get(0));
    boolean hasLatestName = request.sourceName().equals(latest.getSourceName());
    boolean isRepetition =
        hasLatestName
            ? ownVersions.stream()
                .map(FileVersion::toByteString)
                .anyMatch(target.registry().readValue(formatVersionKey())::equals)
            : entries.size() > 1
                && !request.sourceName().equals(getNextName())
                && ownVersions.stream().anyMatch(latest.getVersionsList()::contains);
    if (isRepetition && !ownVersions.contains(latestVersion)) {
      throw createRepetitionRefusal(latest, "rows were appended since");
    }
    if (!isRepetition && !prefixes.contains(latestVersion)) {
      return false;
    }
    FileIds ids = collectIds(List.of(latest));
    BilledIds found = target.reverser().findRecords(ids, batch);
    long reversedCount = found.getReversedIds().countIds();
    long billedCount = found.listUnreversedIds().countIds();
    if (isRepetition) {
      if (reversedCount > 0) {
        throw createRepetitionRefusal(latest, reversedCount + " of its records are reversed");
      }
      if (ids.countUnknownIds(found) > 0) {
        throw createRepetitionRefusal(latest, "the archive lacks the batches of its records");
      }
      if (!version.equals(latestVersion)) {
        return false;
      }
      if (!hasLatestName) {
        return true;
      }
    }
    if (reversedCount > 0 && billedCount > 0) {
      throw createRefusal(
          "the file is registered as --source-name=%s, with %d records billed and %d reversed; to bill all of them, first run 'tally records reverse --file' with that name"
              .formatted(
                  AlarmCommands.quoteArgument(latest.getSourceName()), billedCount, reversedCount));
    }
    // Otherwise the rows need new ids: those of a reject stay used, and unused ones may be closed.
    return reversedCount == 0
        && found.listUnbilledIds().isEmpty()
        && billedCount == latestVersion.getRowCount();
  }

  private void checkNoRejects(ChunkSpool spool) throws IOException {
    if (spool.getSchema().getFieldCount()
        < target.reverser().getCurrentJob().pipeline().source().getInputSchema().getFieldCount()) {
      throw new ClusterException(
          "a job upgrade has appended an input field since the file was parsed; run the command again (nothing was sent)");
    }
    RejectPrediction prediction =
        new RejectPrediction(
            target.reverser().getCurrentJob(),
            spool,
            new JobClient(target.config(), target.timeout()).getTimeStatus().planTimeMillis());
    if (prediction.getRejectCount() > 0) {
      throw createRefusal(
          "the job would reject %d rows of the new file, the first as \"%s\"; correct those rows or the job's limits, or give --allow-rejects to reverse the earlier file although they will be in no total"
              .formatted(prediction.getRejectCount(), prediction.getFirstReason()));
    }
  }

  /** {@code unreversedIds} are those of the entries that no finished replacement has reversed. */
  private void checkReversible(BilledIds found, FileIds unreversedIds) {
    long unknownCount = unreversedIds.countUnknownIds(found);
    if (unknownCount > 0) {
      ArchivedJob.describeMissingBatches(found.getMissingBatches()).ifPresent(target.notes());
      throw new ClusterException(
          "%d records may be billed in batches that the archive lacks (nothing was reversed)"
              .formatted(unknownCount));
    }
    long closedCount = found.listClosedKeyIds().countIds();
    if (closedCount > 0) {
      throw createRefusal(
          "%d records of the earlier file have keys that closed_through has made final, so it cannot be replaced as a whole; reverse single records with 'tally records reverse'"
              .formatted(closedCount));
    }
  }

  private FileIds collectIds(List<FileEntry> replacedEntries) {
    RecordIdSet ids = listAssignedIds(replacedEntries);
    return new FileIds(
        target.registry(), target.acceptedIds(), ids, ids, new FileRejects(new RecordIdSet()));
  }

  /** Includes the ids of the rows that a concurrent sender may append. */
  private static RecordIdSet listAssignedIds(List<FileEntry> replacedEntries) {
    RecordIdSet ids = new RecordIdSet();
    for (FileEntry entry : replacedEntries) {
      if (entry.getFirstSequence() > 0) {
        throw createRefusal(
            "the first %d rows of %s were billed under ids that the registry lacks, so they cannot be reversed"
                .formatted(entry.getFirstSequence(), entry.getSourceName()));
      }
      FileIds.addAssignedIds(entry, ids);
    }
    return ids;
  }

  private MalformedDataException createRepetitionRefusal(FileEntry latest, String change) {
    String latestName = latest.getSourceName();
    return createRefusal(
        "this file has already replaced the earlier one, but %s; give --source-name=%s without --replace to send only its missing rows, or --source-name=%s with --replace to bill exactly this file again"
            .formatted(
                change,
                AlarmCommands.quoteArgument(latestName),
                AlarmCommands.quoteArgument(
                    latestName.equals(request.sourceName()) ? getNextName() : latestName)));
  }

  private static MalformedDataException createRefusal(String reason) {
    return new MalformedDataException(reason + " (nothing was sent)");
  }
}
