package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.send.ChunkSpool.AssignedIds;
import io.tallystream.cli.send.EarlierFiles.SentPrefixes;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.formats.RecordReader;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.FileEntryOrBuilder;
import io.tallystream.protocol.proto.FileVersion;
import io.tallystream.protocol.proto.IgnoredColumns;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a file without ids is identical to a registered one, appends to one, is new, or
 * is refused. A row's sequence is its index, so a row is sent only after the source registry has
 * fixed the content of that index.
 */
final class FileRegistrar {
  static final int MAX_VERSION_COUNT = 32;

  private static final Logger LOG = LoggerFactory.getLogger(FileRegistrar.class);

  /**
   * What the user states about the file.
   *
   * @param billedRowCount the number of first rows that are billed already. It also states that all
   *     other unregistered rows are new usage.
   * @param allowsCopyOf whether the file may repeat rows of another registered file
   */
  record Declaration(
      @Nullable String sourceName,
      @Nullable Long billedRowCount,
      Predicate<FileEntry> allowsCopyOf) {
    Declaration(@Nullable String sourceName, @Nullable Long billedRowCount) {
      this(sourceName, billedRowCount, other -> billedRowCount != null);
    }
  }

  /** The ids under which the file may be sent, once {@link #commitUpdate} has succeeded. */
  record Registration(
      AssignedIds ids, Optional<SourceUpdate> update, Optional<SourceUpdate> eviction) {
    Registration(AssignedIds ids) {
      this(ids, Optional.empty(), Optional.empty());
    }

    /** Returns false if another sender came first, so that the file must be prepared again. */
    boolean commitUpdate(SourceStore registry) {
      // After a conflict, the next registration evicts what remains.
      eviction.ifPresent(registry::compareAndSet);
      return update.map(registry::compareAndSet).orElse(true);
    }
  }

  private final SourceStore registry;
  private final IdStore ids;
  private final FileRows rows;
  private final EarlierFiles earlierFiles;
  private final RowSample sample;
  private final @Nullable String sourceName;
  private final @Nullable Long billedRowCount;
  private final Predicate<FileEntry> allowsCopyOf;

  FileRegistrar(SourceStore registry, IdStore ids, FileRows rows, Declaration declaration) {
    this.registry = registry;
    this.ids = ids;
    this.rows = rows;
    earlierFiles = new EarlierFiles(registry, ids, rows);
    sample = new RowSample(registry, earlierFiles, rows);
    sourceName = declaration.sourceName();
    billedRowCount = declaration.billedRowCount();
    allowsCopyOf = declaration.allowsCopyOf();
  }

  /**
   * Selects the file's ids, and changes nothing in the cluster.
   *
   * @throws MalformedDataException if the file is refused
   */
  Registration prepareRegistration() throws IOException {
    if (billedRowCount != null && billedRowCount > rows.getRowCount()) {
      throw FileRefusals.createExcessiveCount(billedRowCount, rows.getRowCount());
    }
    if (rows.getRowCount() == 0) {
      if (sourceName != null && rows.getRecordCount() > 0) {
        checkUnregisteredName(sourceName);
      }
      return new Registration(AssignedIds.NONE);
    }
    StreamKey source = deriveSource();
    String entryKey = FileKeys.formatEntryKey(source.siteId());
    while (true) {
      ByteString value = registry.readValue(entryKey);
      try {
        return compareWithEntry(source, entryKey, value);
      } catch (MalformedDataException refusal) {
        // Otherwise the refusal may be due to a concurrent send of this file.
        if (registry.readValue(entryKey).equals(value)) {
          throw refusal;
        }
      }
    }
  }

  /**
   * Returns the ids under which to send the file again, if the cluster has lost a row that {@code
   * sentIds} skipped. Such a row had a plan, which a restore discards unless it was published.
   */
  Optional<AssignedIds> findLostRows(AssignedIds sentIds) throws IOException {
    if (sentIds.skippedCount() == 0) {
      return Optional.empty();
    }
    ByteString value = registry.readValue(FileKeys.formatEntryKey(deriveSource().siteId()));
    FileEntry entry = FileKeys.parseEntry(value);
    if (FileKeys.getRowCount(entry) < sentIds.skippedCount()) {
      throw new ClusterException(
          "the cluster has lost the file's registration during this send; send the file again");
    }
    long unusedSequence = findUnusedSequence(entry, sentIds.skippedCount());
    return unusedSequence < sentIds.skippedCount()
        ? Optional.of(new AssignedIds(sentIds.stream(), unusedSequence))
        : Optional.empty();
  }

  /** Refuses a file whose records with ids are rows that another registered file sent without. */
  void checkAddedIds() throws IOException {
    if (billedRowCount != null || rows.getRowCount() == rows.getRecordCount()) {
      return;
    }
    long sourceHash = rows.getRowCount() == 0 ? RecordReader.NO_ID : deriveSource().siteId();
    if (new FileSummaries(registry, rows, sourceHash).hasRowsWithAddedIds(/* minMatchCount= */ 1)) {
      throw FileRefusals.createIdentifiedCopy();
    }
  }

  /** Call it after a registration. Without shards, only more new files are refused as excerpts. */
  void updateFilterShards() throws IOException {
    long sourceHash = deriveSource().siteId();
    try {
      new FilterShards(registry)
          .updateShards(
              sourceHash, rows, new FileSummaries(registry, rows, sourceHash).computeFreeBytes());
    } catch (ClusterException unavailable) {
      LOG.warn("Cannot update the filter shards: {}", unavailable.getMessage());
    }
  }

  private StreamKey deriveSource() throws IOException {
    return sourceName == null ? rows.deriveFirstRowStream() : FileRows.deriveNameStream(sourceName);
  }

  /** The ids that a writer adds to registered rows would bill those again. */
  private void checkUnregisteredName(String name) {
    ByteString value =
        registry.readValue(FileKeys.formatEntryKey(FileRows.deriveNameStream(name).siteId()));
    if (!value.isEmpty()) {
      throw FileRefusals.createAddedIds(FileKeys.parseEntry(value));
    }
  }

  private Registration compareWithEntry(StreamKey source, String entryKey, ByteString value)
      throws IOException {
    FileEntry.Builder entry =
        value.isEmpty() ? createEntry(source) : FileKeys.parseEntry(value).toBuilder();
    long registeredCount = FileKeys.getRowCount(entry);
    String listPrefix = FileKeys.formatFirstRowPrefix(rows.deriveFirstRowStream().siteId());
    List<String> listedKeys =
        registry.listValues(listPrefix).values().stream().map(ByteString::toStringUtf8).toList();
    List<FileEntry> listedEntries =
        registry.readValues(listedKeys).values().stream().map(FileKeys::parseEntry).toList();
    List<FileVersion> prefixes =
        rows.hashPrefixes(
            Stream.concat(Stream.of(entry.build()), listedEntries.stream())
                .flatMap(each -> each.getVersionsList().stream())
                .toList(),
            entry.getIgnoredColumnsList());
    FileVersion version = prefixes.get(prefixes.size() - 1);

    if (billedRowCount != null && billedRowCount < entry.getFirstSequence()) {
      throw FileRefusals.createLoweredCount(billedRowCount, entry.getFirstSequence());
    }
    boolean isRegistered = entry.getVersionsList().contains(version);
    if (!isRegistered && !prefixes.containsAll(entry.getVersionsList())) {
      throw FileRefusals.createChangedFile(entry);
    }
    if (billedRowCount != null) {
      checkRowsWereSent(entry, billedRowCount);
    }
    boolean gainsOwnIds =
        !entry.getHasOwnIds() && rows.getRowCount() < rows.getRecordCount() && registry.hasLevel5();
    if (gainsOwnIds) {
      entry.setHasOwnIds(true);
    }
    if (isRegistered) {
      // No version covers the records with ids, so a registered one can gain them.
      SourceUpdate.Change change =
          SourceCommands.createChange(entryKey, value, entry.build().toByteString());
      return new Registration(
          selectIds(entry),
          gainsOwnIds
              ? Optional.of(SourceUpdate.newBuilder().addChanges(change).build())
              : Optional.empty(),
          Optional.empty());
    }
    List<FileEntry> originals =
        listedEntries.stream()
            .filter(
                other ->
                    other.getVersionsList().stream()
                        .anyMatch(
                            each ->
                                each.getRowCount() > registeredCount
                                    && prefixes.stream()
                                        .anyMatch(
                                            prefix -> prefix.getSha256().equals(each.getSha256()))))
            .toList();
    checkNoCopy(originals);

    // This precedes the checks, so that a concurrent edited copy fails either them or the update.
    List<Long> sampledHashes = listAbsentFingerprints(sample.listHashes());
    SourceUpdate.Builder update = SourceUpdate.newBuilder().addAllNewFingerprints(sampledHashes);
    if (sourceName == null) {
      update.addChanges(
          SourceCommands.createChange(
              FileKeys.UNNAMED_REVISION,
              registry.readValue(FileKeys.UNNAMED_REVISION),
              version.getSha256()));
    }
    FileSummaries summaries = new FileSummaries(registry, rows, source.siteId());
    if (value.isEmpty()) {
      ids.waitForEarlierInput();
      update.addChanges(
          SourceCommands.createChange(
              listPrefix + listedKeys.size(), ByteString.EMPTY, ByteString.copyFromUtf8(entryKey)));
    }
    // The stream that release 0.1 derives for a declared copy belongs to its original.
    SentPrefixes sentPrefixes =
        originals.isEmpty() ? earlierFiles.findSentPrefixes() : SentPrefixes.NONE;
    adoptLongestPrefix(entry, sentPrefixes.versions());
    checkNewRows(source, entry, value.isEmpty(), sentPrefixes, summaries, update);
    summaries.addSummary(update);
    addVersion(entry, version);
    rows.describeIgnoredColumns()
        .filter(columns -> registry.hasLevel5())
        .ifPresent(columns -> addIgnoredColumns(entry, columns));
    if (originals.isEmpty()
        && !sentPrefixes.versions().contains(version)
        && entry.getFirstSequence() < rows.getRowCount()) {
      blockStream(EarlierFiles.deriveWholeFileStream(version), update);
    }
    update.addChanges(SourceCommands.createChange(entryKey, value, entry.build().toByteString()));
    return new Registration(
        selectIds(entry), Optional.of(update.build()), summaries.planEviction());
  }

  /** The refusal names a current original in preference to a replaced one. */
  private void checkNoCopy(List<FileEntry> originals) {
    MalformedDataException replacedRefusal = null;
    for (FileEntry original : originals) {
      if (!allowsCopyOf.test(original)) {
        Optional<String> successor =
            original.hasSourceName()
                ? new ReplacementNames(registry).findSuccessor(original.getSourceName())
                : Optional.empty();
        if (successor.isEmpty()) {
          throw FileRefusals.createRenamedFile(original);
        }
        replacedRefusal = FileRefusals.createReplacedCopy(original, successor.get());
      }
    }
    if (replacedRefusal != null) {
      throw replacedRefusal;
    }
  }

  /** A registered row that the cluster lacks would be sent, although the user calls it billed. */
  private void checkRowsWereSent(FileEntryOrBuilder entry, long declaredCount) {
    long rowCount = Math.min(declaredCount, FileKeys.getRowCount(entry));
    if (findUnusedSequence(entry, rowCount) < rowCount) {
      ids.waitForEarlierInput();
      long sentCount = findUnusedSequence(entry, rowCount);
      if (sentCount < rowCount) {
        throw FileRefusals.createUnsentRows(declaredCount, sentCount, FileKeys.getRowCount(entry));
      }
    }
  }

  private static void addIgnoredColumns(FileEntry.Builder entry, IgnoredColumns columns) {
    int lastIndex = entry.getIgnoredColumnsCount() - 1;
    if (lastIndex >= 0
        && entry.getIgnoredColumns(lastIndex).getFieldCount() == columns.getFieldCount()) {
      entry.removeIgnoredColumns(lastIndex);
    }
    entry.addIgnoredColumns(columns);
  }

  private FileEntry.Builder createEntry(StreamKey source) {
    FileEntry.Builder entry =
        FileEntry.newBuilder().setSiteId(source.siteId()).setStreamId(source.streamId());
    return sourceName == null ? entry : entry.setSourceName(sourceName);
  }

  /** Continues a stream of release 0.1, if no other stream of the file has more rows. */
  private void adoptLongestPrefix(FileEntry.Builder entry, List<FileVersion> sentPrefixes) {
    long registeredCount = FileKeys.getRowCount(entry);
    for (FileVersion prefix : sentPrefixes) {
      if (prefix.getRowCount() > registeredCount
          && ids.countIdsFrom(entry.getSiteId(), entry.getStreamId(), prefix.getRowCount()) == 0) {
        long firstSequence = findUnusedSequence(entry, prefix.getRowCount());
        if (firstSequence < registeredCount) {
          throw FileRefusals.createIncompleteVersion(registeredCount);
        }
        StreamKey stream = EarlierFiles.deriveWholeFileStream(prefix);
        entry.setSiteId(stream.siteId()).setStreamId(stream.streamId());
        addVersion(entry.setFirstSequence(firstSequence), prefix);
      }
    }
  }

  /** Requires a logged fact or a declaration about which rows after the entry's are billed. */
  private void checkNewRows(
      StreamKey source,
      FileEntry.Builder entry,
      boolean isUnregistered,
      SentPrefixes sentPrefixes,
      FileSummaries summaries,
      SourceUpdate.Builder update)
      throws IOException {
    long verifiedCount = isUnregistered ? earlierFiles.countVerifiedRows(entry.getSiteId()) : 0;
    long hashedCount = Math.max(verifiedCount, FileKeys.getRowCount(entry));
    if (hashedCount == rows.getRowCount()) {
      return;
    }
    if (ids.countIdsFrom(entry.getSiteId(), entry.getStreamId(), hashedCount) > 0) {
      long usedCount = ids.findUnusedSequence(getStream(entry), hashedCount, rows.getRowCount());
      if (billedRowCount == null || billedRowCount != usedCount) {
        throw FileRefusals.createUnhashedRows(usedCount);
      }
      return;
    }
    requireUnusedIds(getStream(entry), hashedCount, update);
    if (billedRowCount == null) {
      if (isUnregistered && hashedCount == 0 && rows.mayHaveMisspelledIdField()) {
        throw FileRefusals.createMisspelledIdField();
      }
      if (sourceName == null && sample.hasSampledRow(hashedCount)) {
        throw FileRefusals.createEditedCopy(hashedCount);
      }
      if (sourceName == null && summaries.mayBeExcerpt(hashedCount)) {
        throw FileRefusals.createPossibleExcerpt(hashedCount);
      }
      if (!summaries.listCopiedFiles(hashedCount).isEmpty()) {
        throw FileRefusals.createPartialCopy(hashedCount);
      }
      if (sourceName != null && hashedCount == 0 && summaries.isProbableExcerpt()) {
        throw FileRefusals.createNamedExcerpt();
      }
      // Another file of release 0.1 may be a longer version of this one, from before an edit.
      boolean isRecognized =
          verifiedCount > 0 || (hashedCount > 0 && !sentPrefixes.hasOtherFiles());
      if (isUnregistered && earlierFiles.hasOtherAlias(source, entry.getSiteId())) {
        throw FileRefusals.createEarlierVersion();
      }
      if (isUnregistered && !isRecognized && hasUnregisteredFileWithSameFirstRow()) {
        throw FileRefusals.createUnnamedEarlierFile();
      }
      if (isUnregistered && sourceName != null && sample.hasRowOfEarlierRelease(hashedCount)) {
        throw FileRefusals.createRenamedEarlierFile(hashedCount);
      }
      if (isUnregistered && !isRecognized && isUpgradeUnfinished(sentPrefixes)) {
        throw FileRefusals.createUnfinishedUpgrade();
      }
      boolean continuesWholeFileStream = entry.getSiteId() != source.siteId();
      if (((isUnregistered && verifiedCount == 0) || continuesWholeFileStream)
          && (registry.isUpgraded() || sentPrefixes.hasOtherFiles())
          && !earlierFiles.hasOnlyLaterEventTimes(hashedCount)
          && earlierFiles.hasUnregisteredRows(sentPrefixes.versions())) {
        throw FileRefusals.createPossibleEarlierFile(hashedCount);
      }
    } else if (billedRowCount > hashedCount) {
      if (!isUnregistered) {
        throw FileRefusals.createRaisedCount(billedRowCount, hashedCount);
      }
      entry.setFirstSequence(billedRowCount);
    } else {
      // A replacement declares only the rows of its own predecessors to be new usage.
      for (FileEntry other : summaries.listCopiedFiles(hashedCount)) {
        if (!allowsCopyOf.test(other)) {
          throw FileRefusals.createReplacementOfOtherFile(other);
        }
      }
    }
  }

  /** Has the planner reject the rows that release 0.1 sends, or has sent without a plan so far. */
  private void blockStream(StreamKey stream, SourceUpdate.Builder update) {
    if (HashedSites.isHashedStream(stream.siteId(), stream.streamId())) {
      requireUnusedIds(stream, 0, update);
      update.addAllNewFingerprints(
          listAbsentFingerprints(List.of(FileKeys.computeBlockedFingerprint(stream))));
    }
  }

  private static void requireUnusedIds(
      StreamKey stream, long firstSequence, SourceUpdate.Builder update) {
    update.addUnusedIds(
        SourceUpdate.UnusedIds.newBuilder()
            .setSiteId(stream.siteId())
            .setStreamId(stream.streamId())
            .setFirstSequence(firstSequence));
  }

  /** Releases 0.2 and 0.3 also derived the stream of a file without a name from its first row. */
  private boolean hasUnregisteredFileWithSameFirstRow() throws IOException {
    StreamKey stream = rows.deriveFirstRowStream();
    return ids.countIdsFrom(stream.siteId(), stream.streamId(), 0) > 0
        && registry.readValue(FileKeys.formatEntryKey(stream.siteId())).isEmpty();
  }

  private boolean isUpgradeUnfinished(SentPrefixes sentPrefixes) {
    return (registry.isUpgraded() || sentPrefixes.hasOtherFiles())
        && registry.readValue(FileKeys.UPGRADE_FINISHED).isEmpty();
  }

  /**
   * Leaves out the first rows that are billed. The registry proves them equal, or the user does.
   */
  private AssignedIds selectIds(FileEntryOrBuilder entry) {
    return new AssignedIds(getStream(entry), findUnusedSequence(entry, rows.getRowCount()));
  }

  private long findUnusedSequence(FileEntryOrBuilder entry, long endSequence) {
    return ids.findUnusedSequence(
        getStream(entry), Math.min(entry.getFirstSequence(), endSequence), endSequence);
  }

  private List<Long> listAbsentFingerprints(List<Long> fingerprints) {
    List<Long> present = registry.findFingerprints(fingerprints);
    return fingerprints.stream().filter(fingerprint -> !present.contains(fingerprint)).toList();
  }

  /** Keeps the first version, with which every other one starts, and the latest ones. */
  private static void addVersion(FileEntry.Builder entry, FileVersion version) {
    if (!entry.getVersionsList().contains(version)) {
      entry.addVersions(version);
    }
    if (entry.getVersionsCount() > MAX_VERSION_COUNT) {
      entry.removeVersions(1);
    }
  }

  private static StreamKey getStream(FileEntryOrBuilder entry) {
    return new StreamKey(entry.getSiteId(), entry.getStreamId());
  }
}
