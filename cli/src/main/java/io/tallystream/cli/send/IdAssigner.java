package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cli.send.ChunkSpool.AssignedIds;
import io.tallystream.cli.send.IdStore.IdRange;
import io.tallystream.formats.ContentHash;
import io.tallystream.formats.ContentHash.Prefix;
import io.tallystream.formats.ContentHash.StreamIdentity;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.RowDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the stream of a file's records without ids. Their sequences are their positions, so it
 * refuses a file in which a row that was sent before may have moved to an unused id.
 */
final class IdAssigner {
  private static final int MARKED_ROW_COUNT = 8;

  enum Comparison {
    EQUAL,
    UNVERIFIED,
    DIFFERENT
  }

  interface RecordComparer {
    /** Compares the runs of one site with the accepted records of their ids. */
    Comparison compareRecords(Chunk chunk) throws InterruptedException;
  }

  interface MarkerWriter {
    void storeMarkers() throws IOException, InterruptedException;
  }

  /** The ids under which to send a file, once {@code markerWriter} has run. */
  record Assignment(AssignedIds ids, MarkerWriter markerWriter) {
    static final Assignment NONE = new Assignment(AssignedIds.NONE, () -> {});
  }

  private final IdStore store;
  private final RecordComparer comparer;
  private final SourceMarkers markers;
  private final ContentHash hash;
  private final RowHashSpool rowHashes;
  private final ChunkSpool spool;
  private boolean hasUnverifiedRows;

  IdAssigner(
      IdStore store,
      RecordComparer comparer,
      ContentHash hash,
      RowHashSpool rowHashes,
      ChunkSpool spool) {
    this.comparer = comparer;
    this.store = store;
    this.hash = hash;
    this.rowHashes = rowHashes;
    this.spool = spool;
    markers = new SourceMarkers(store);
  }

  /**
   * Selects the file's ids and {@link SourceMarkers}.
   *
   * @throws MalformedDataException if the file is refused
   */
  Assignment assignIds(@Nullable String sourceName, boolean allowsChangedRows)
      throws IOException, InterruptedException {
    if (hash.getRowCount() == 0) {
      return Assignment.NONE;
    }
    StreamIdentity source =
        sourceName == null
            ? hash.findFirstRowIdentity().orElseThrow()
            : ContentHash.deriveFromName(sourceName);
    Optional<StreamIdentity> alias =
        markers.listAliasCandidates(source).stream()
            .filter(this::isUsed)
            .max(Comparator.comparingLong(candidate -> countAccepted(candidate, Long.MAX_VALUE)));
    Optional<Prefix> prefix =
        hash.findKnownPrefix()
            .filter(known -> isUsed(known.identity()))
            .filter(known -> alias.isEmpty() || !isSuperseded(known, alias.get()));
    StreamIdentity stream =
        prefix
            .map(Prefix::identity)
            .or(
                () ->
                    hash.findPaddedFirstRowIdentity()
                        .filter(padded -> sourceName == null && isUsed(padded)))
            .or(() -> alias)
            .orElse(source);

    List<Long> leastRowHashes = hash.listLeastRowHashes();
    List<Long> sample =
        leastRowHashes.subList(0, Math.min(MARKED_ROW_COUNT, leastRowHashes.size()));
    long sentCount = markers.findMaxRowCount(stream);
    if (sentCount == 0 && sourceName == null && !isUsed(stream) && appendsSentRows(0)) {
      throw new MalformedDataException(
          "it has rows of a file that was sent with another first record, and would bill them again; restore that record, or give --source-name if all rows are new usage");
    }
    long acceptedCount = countAccepted(stream, hash.getRowCount());
    boolean hasNewRows = acceptedCount < hash.getRowCount();
    boolean isHashUnverified = markers.isUnverified(stream, sentCount);
    boolean isChanged =
        sentCount > 0 && !allowsChangedRows && !startsWithSentRows(stream, sentCount);
    if (isChanged && sourceName == null) {
      checkSameSource(sentCount, sample);
    }
    if (isChanged && hasNewRows && !(isHashUnverified && matchesOriginals(stream))) {
      throw new MalformedDataException(
          "it does not start with the %d rows that were sent before, so the %d at unused positions may be billed already; put new rows at the end, or give --allow-changed-rows if rows were only corrected in place"
              .formatted(sentCount, hash.getRowCount() - acceptedCount));
    }

    long usedCount = Math.max(sentCount, acceptedCount);
    if (usedCount > 0 && sourceName == null && !allowsChangedRows && appendsSentRows(usedCount)) {
      throw new MalformedDataException(
          "after its first %d rows, which were sent before, it has rows of another file that was sent, and would bill them again; remove those, or give --allow-changed-rows if they are new usage"
              .formatted(usedCount));
    }

    // The hash of release 0.1 proves its rows equal.
    long prefixCount = prefix.map(Prefix::rowCount).orElse(0L);
    long skippedCount =
        prefixCount > 0 && countAccepted(stream, prefixCount) == prefixCount ? prefixCount : 0;
    // An unverified hash may be that of shifted rows, which its last row reveals.
    long hashedCount = Math.max(isHashUnverified ? sentCount - 1 : sentCount, prefixCount);
    if (!allowsChangedRows && hasNewRows && hashedCount < hash.getRowCount()) {
      long comparedCount = compareUnhashedRows(stream, hashedCount);
      if (comparedCount > 0 && countAccepted(stream, acceptedCount) == acceptedCount) {
        skippedCount = acceptedCount;
      }
    }

    if (!allowsChangedRows
        && !isChanged
        && hasNewRows
        && sentCount > 0
        && sentCount < hash.getRowCount()) {
      checkLastSentRow(stream, sentCount);
    }

    boolean isFirstVersion = hasNewRows || hash.getRowCount() > sentCount;
    boolean storesContent =
        isFirstVersion || allowsChangedRows || (isChanged && isCorrectedInPlace(stream));
    return new Assignment(
        new AssignedIds(stream, skippedCount),
        () -> {
          // In this order, a send that is interrupted between two steps can be repeated.
          long rowCount = hash.getRowCount();
          if (!stream.equals(source)) {
            markers.addAlias(source, stream);
          }
          if (!hasNewRows && !allowsChangedRows && rowCount > Math.max(sentCount, prefixCount)) {
            markers.addUnverified(stream, rowCount);
          }
          if (isFirstVersion) {
            markers.addLastRow(stream, rowCount, hashRow(rowCount - 1));
          }
          if (storesContent) {
            markers.addContent(stream, rowCount, hashRows(rowCount));
            markers.addContent(stream, rowCount - 1, hashRows(rowCount - 1));
          }
          markers.addRows(sample);
        });
  }

  /** Returns whether {@link #assignIds} could not check earlier rows of a file that has grown. */
  boolean hasUnverifiedRows() {
    return hasUnverifiedRows;
  }

  /**
   * Returns whether the last row, or every other row, is unchanged. An insertion or removal that
   * shifts rows changes both.
   */
  private boolean isCorrectedInPlace(StreamIdentity stream) throws IOException {
    long lastPosition = hash.getRowCount() - 1;
    return markers.readLastRowMatcher(stream, hash.getRowCount()).test(hashRow(lastPosition))
        || markers.containsContent(stream, lastPosition, hashRows(lastPosition));
  }

  /** An insertion before the last row, sent at the old length, passes as that row's correction. */
  private void checkLastSentRow(StreamIdentity stream, long sentCount) throws IOException {
    LongPredicate isLastSentRow = markers.readLastRowMatcher(stream, sentCount);
    LongSummaryStatistics positions = new LongSummaryStatistics();
    AtomicLong position = new AtomicLong(sentCount - 1);
    visitRows(
        sentCount - 1,
        hash.getRowCount(),
        (rows, index) -> {
          if (isLastSentRow.test(hash.hashRecord(rows, index))) {
            positions.accept(position.get());
          }
          position.incrementAndGet();
        });
    if (positions.getCount() > 0 && positions.getMin() >= sentCount) {
      throw new MalformedDataException(
          "the record that was billed as number %d is now number %d, and would be billed again; put new rows at the end, or give --allow-changed-rows if it is new usage"
              .formatted(sentCount, positions.getMin() + 1));
    }
  }

  private long hashRow(long position) throws IOException {
    AtomicLong rowHash = new AtomicLong();
    visitRows(position, position + 1, (rows, index) -> rowHash.set(hash.hashRecord(rows, index)));
    return rowHash.get();
  }

  /**
   * Has the cluster compare the rows at used positions from {@code startPosition} on, for which no
   * hash is stored, and returns their number.
   */
  private long compareUnhashedRows(StreamIdentity stream, long startPosition)
      throws IOException, InterruptedException {
    List<IdRange> usedRanges = listUsedRanges(stream, startPosition);
    if (usedRanges.isEmpty()) {
      return 0;
    }
    if (hash.hasPadding()) {
      hasUnverifiedRows = true; // Unchanged rows would differ too.
      return 0;
    }
    // The last row reveals an insertion at the cost of one reject.
    for (List<IdRange> ranges : separateLastId(usedRanges)) {
      Comparison comparison = compareRows(stream, ranges);
      hasUnverifiedRows |= comparison == Comparison.UNVERIFIED;
      if (comparison == Comparison.DIFFERENT) {
        throw new MalformedDataException(
            "its earlier rows were sent without a hash, and differ from their originals, so those at unused positions may be billed already; put new rows at the end, or give --allow-changed-rows if no row has moved. 'tally ledger rejects --site %d' lists the differing rows"
                .formatted(stream.siteId()));
      }
    }
    return usedRanges.stream().mapToLong(IdRange::count).sum();
  }

  /** Returns whether the cluster finds each row at a used position equal to its original. */
  private boolean matchesOriginals(StreamIdentity stream) throws IOException, InterruptedException {
    List<IdRange> usedRanges = listUsedRanges(stream, 0);
    if (usedRanges.isEmpty() || hash.hasPadding()) {
      return false;
    }
    // The first original expires first, so a refusal rarely costs more than one reject.
    List<IdRange> firstId =
        List.of(
            new IdRange(stream.siteId(), stream.streamId(), usedRanges.get(0).firstSequence(), 1));
    if (compareRows(stream, firstId) != Comparison.EQUAL) {
      return false;
    }
    for (List<IdRange> ranges : separateLastId(usedRanges)) {
      if (compareRows(stream, ranges) != Comparison.EQUAL) {
        return false;
      }
    }
    return true;
  }

  private List<IdRange> listUsedRanges(StreamIdentity stream, long startPosition) {
    return store.listAcceptedIds(
        List.of(
            new IdRange(
                stream.siteId(),
                stream.streamId(),
                startPosition,
                hash.getRowCount() - startPosition)));
  }

  /** Returns the last id of {@code ranges}, and then all other ids. */
  private static List<List<IdRange>> separateLastId(List<IdRange> ranges) {
    List<IdRange> otherIds = new ArrayList<>(ranges);
    IdRange last = otherIds.remove(ranges.size() - 1);
    otherIds.add(
        new IdRange(last.siteId(), last.streamId(), last.firstSequence(), last.count() - 1));
    long lastSequence = last.firstSequence() + last.count() - 1;
    return List.of(List.of(new IdRange(last.siteId(), last.streamId(), lastSequence, 1)), otherIds);
  }

  private Comparison compareRows(StreamIdentity stream, List<IdRange> ranges)
      throws IOException, InterruptedException {
    Comparison result = Comparison.EQUAL;
    spool.startReading(AssignedIds.NONE);
    while (spool.hasNextChunk()) {
      Chunk chunk = spool.readChunk();
      List<Run> selectedRuns = new ArrayList<>();
      for (Run run : chunk.runs()) {
        for (IdRange range : ranges) {
          long start = Math.max(run.firstSequence(), range.firstSequence());
          long end =
              Math.min(run.firstSequence() + run.rowCount(), range.firstSequence() + range.count());
          if (run.siteId() == RecordReader.NO_ID && start < end) {
            int firstRow = run.firstRow() + (int) (start - run.firstSequence());
            selectedRuns.add(
                new Run(stream.siteId(), stream.streamId(), start, firstRow, (int) (end - start)));
          }
        }
      }
      Comparison comparison =
          selectedRuns.isEmpty()
              ? Comparison.EQUAL
              : comparer.compareRecords(new Chunk(chunk.records(), selectedRuns));
      if (comparison == Comparison.DIFFERENT) {
        return comparison;
      } else if (comparison == Comparison.UNVERIFIED) {
        result = comparison;
      }
    }
    return result;
  }

  /**
   * Returns whether {@code alias} has rows of this file after {@code prefix}, which the prefix's
   * stream would bill again. Release 0.1 gave each length of a file its own stream.
   */
  private boolean isSuperseded(Prefix prefix, StreamIdentity alias) {
    return countAccepted(alias, hash.getRowCount())
        > countAccepted(prefix.identity(), hash.getRowCount());
  }

  private void checkSameSource(long sentCount, List<Long> sample) {
    if (2 * markers.countRows(sample) <= sample.size()) {
      throw new MalformedDataException(
          "a file of %d rows with the same first record and other rows was sent before; give --source-name if this is another file, or --allow-changed-rows if it is that file and no row has moved"
              .formatted(sentCount));
    }
  }

  private boolean startsWithSentRows(StreamIdentity stream, long sentCount) throws IOException {
    long comparedCount = Math.min(sentCount, hash.getRowCount());
    return markers.containsContent(stream, comparedCount, hashRows(comparedCount));
  }

  private boolean isUsed(StreamIdentity stream) {
    return countAccepted(stream, Long.MAX_VALUE) > 0;
  }

  private long countAccepted(StreamIdentity stream, long rowCount) {
    return store.countIds(List.of(new IdRange(stream.siteId(), stream.streamId(), 0, rowCount)));
  }

  /** Returns whether a row after the first {@code usedCount} is marked, and is none of those. */
  private boolean appendsSentRows(long usedCount) throws IOException {
    if (usedCount >= hash.getRowCount()) {
      return false;
    }
    Set<Long> page = new HashSet<>();
    Set<Long> candidates = new HashSet<>();
    rowHashes.visitHashes(
        usedCount,
        hash.getRowCount(),
        rowHash -> {
          page.add(rowHash);
          if (page.size() == ContentHash.MAX_SAMPLE_SIZE) {
            candidates.addAll(markers.listRows(List.copyOf(page)));
            page.clear();
          }
        });
    candidates.addAll(markers.listRows(List.copyOf(page)));
    if (!candidates.isEmpty()) {
      rowHashes.visitHashes(0, usedCount, candidates::remove);
    }
    return !candidates.isEmpty();
  }

  /** Hashes the first {@code rowCount} records without an id. */
  private long hashRows(long rowCount) throws IOException {
    RowDigest digest = new RowDigest();
    visitRows(0, rowCount, digest::addRow);
    return digest.computeHash().getLong();
  }

  /** Visits the records without an id from {@code startPosition} to before {@code endPosition}. */
  private void visitRows(long startPosition, long endPosition, ObjIntConsumer<Columns> visitor)
      throws IOException {
    spool.startReading(AssignedIds.NONE);
    while (spool.hasNextChunk()) {
      Chunk chunk = spool.readChunk();
      for (Run run : chunk.runs()) {
        for (int index = 0; run.siteId() == RecordReader.NO_ID && index < run.rowCount(); index++) {
          long position = run.firstSequence() + index;
          if (position >= startPosition && position < endPosition) {
            visitor.accept(chunk.records(), run.firstRow() + index);
          }
        }
      }
    }
  }
}
