package io.tallystream.cli.send;

import io.tallystream.cli.send.IdStore.IdRange;
import io.tallystream.formats.ContentHash.StreamIdentity;
import io.tallystream.protocol.CorrectionIds;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Records what {@code --assign-ids} has sent, as ids without records. The cluster keeps ids for
 * ever, and the content of records only for a while. Markers use correction streams, which the
 * audit expects to be sparse. Their layout must never change.
 */
final class SourceMarkers {
  private static final int CONTENT_HASH_BITS = 28;
  private static final long ROW_SITE_ID = CorrectionIds.toStreamId(0);
  private static final long CONTENT_STREAM_ID = CorrectionIds.toStreamId(1);
  private static final long ALIAS_SITE_STREAM_ID = CorrectionIds.toStreamId(2);
  private static final long ALIAS_STREAM_STREAM_ID = CorrectionIds.toStreamId(3);
  private static final long LAST_ROW_STREAM_ID = CorrectionIds.toStreamId(5);
  private static final long UNVERIFIED_STREAM_ID = CorrectionIds.toStreamId(6);
  private static final long HASH_MASK = (1L << CONTENT_HASH_BITS) - 1;

  private final IdStore store;

  SourceMarkers(IdStore store) {
    this.store = store;
  }

  /** Records that the first {@code rowCount} rows of {@code stream} are sent with {@code hash}. */
  void addContent(StreamIdentity stream, long rowCount, long hash) throws InterruptedException {
    addMarkers(List.of(createContentMarker(stream, rowCount, hash)));
  }

  boolean containsContent(StreamIdentity stream, long rowCount, long hash) {
    return containsMarker(createContentMarker(stream, rowCount, hash));
  }

  /** Returns the greatest row count of {@link #addContent}, or 0. */
  long findMaxRowCount(StreamIdentity stream) {
    return findLastSequence(stream.siteId(), CONTENT_STREAM_ID).orElse(0) >>> CONTENT_HASH_BITS;
  }

  /**
   * Records that an earlier release billed the rows of a content marker, maybe in another order.
   */
  void addUnverified(StreamIdentity stream, long rowCount) throws InterruptedException {
    addMarkers(List.of(new IdRange(stream.siteId(), UNVERIFIED_STREAM_ID, rowCount, 1)));
  }

  boolean isUnverified(StreamIdentity stream, long rowCount) {
    return containsMarker(new IdRange(stream.siteId(), UNVERIFIED_STREAM_ID, rowCount, 1));
  }

  /** Records the hash of the last row of a send that bills rows or is the longest so far. */
  void addLastRow(StreamIdentity stream, long rowCount, long rowHash) throws InterruptedException {
    addMarkers(
        List.of(
            new IdRange(
                stream.siteId(),
                LAST_ROW_STREAM_ID,
                (rowCount << CONTENT_HASH_BITS) | (rowHash & HASH_MASK),
                1)));
  }

  /** Returns a test for the hashes of {@link #addLastRow} with {@code rowCount}. */
  LongPredicate readLastRowMatcher(StreamIdentity stream, long rowCount) {
    long firstSequence = rowCount << CONTENT_HASH_BITS;
    LongSet sequences =
        LongSet.of(
            listSequences(
                new IdRange(stream.siteId(), LAST_ROW_STREAM_ID, firstSequence, HASH_MASK + 1)));
    return rowHash -> sequences.contains(firstSequence | (rowHash & HASH_MASK));
  }

  void addRows(List<Long> rowHashes) throws InterruptedException {
    addMarkers(createRowMarkers(rowHashes));
  }

  /** Returns how many of {@code rowHashes} were added, for any file. */
  long countRows(List<Long> rowHashes) {
    return store.countIds(createRowMarkers(rowHashes));
  }

  /** Returns those of {@code rowHashes} that were added, for any file. */
  List<Long> listRows(List<Long> rowHashes) {
    return store.listAcceptedIds(createRowMarkers(rowHashes)).stream()
        .map(IdRange::firstSequence)
        .toList();
  }

  /** Records that {@code source} continues the {@code stream} of an earlier release. */
  void addAlias(StreamIdentity source, StreamIdentity stream) throws InterruptedException {
    addMarkers(
        List.of(
            new IdRange(source.siteId(), ALIAS_SITE_STREAM_ID, stream.siteId(), 1),
            new IdRange(source.siteId(), ALIAS_STREAM_STREAM_ID, stream.streamId(), 1)));
  }

  /** Returns each combination of the aliases' site and stream ids; only an alias has records. */
  List<StreamIdentity> listAliasCandidates(StreamIdentity source) {
    long[] streamIds = listSequences(source.siteId(), ALIAS_STREAM_STREAM_ID);
    List<StreamIdentity> candidates = new ArrayList<>();
    for (long siteId : listSequences(source.siteId(), ALIAS_SITE_STREAM_ID)) {
      for (long streamId : streamIds) {
        candidates.add(new StreamIdentity(siteId, streamId));
      }
    }
    return candidates;
  }

  private long[] listSequences(long siteId, long streamId) {
    return listSequences(new IdRange(siteId, streamId, 0, Long.MAX_VALUE));
  }

  private long[] listSequences(IdRange searched) {
    return store.listAcceptedIds(List.of(searched)).stream()
        .flatMapToLong(
            range -> LongStream.range(range.firstSequence(), range.firstSequence() + range.count()))
        .toArray();
  }

  private void addMarkers(List<IdRange> markers) throws InterruptedException {
    store.addEmptyIds(markers.stream().filter(marker -> !containsMarker(marker)).toList());
  }

  private boolean containsMarker(IdRange markers) {
    return store.countIds(List.of(markers)) > 0;
  }

  /** Searches the sequences from 1 on, one bit at a time. */
  private OptionalLong findLastSequence(long siteId, long streamId) {
    if (!containsSequenceFrom(siteId, streamId, 1)) {
      return OptionalLong.empty();
    }
    long sequence = 0;
    for (long bit = 1L << 62; bit > 0; bit >>= 1) {
      if (containsSequenceFrom(siteId, streamId, sequence | bit)) {
        sequence |= bit;
      }
    }
    return OptionalLong.of(sequence);
  }

  private boolean containsSequenceFrom(long siteId, long streamId, long firstSequence) {
    return containsMarker(
        new IdRange(siteId, streamId, firstSequence, Long.MAX_VALUE - firstSequence + 1));
  }

  private static IdRange createContentMarker(StreamIdentity stream, long rowCount, long hash) {
    long sequence =
        Math.multiplyExact(rowCount, 1L << CONTENT_HASH_BITS)
            | (hash >>> (Long.SIZE - CONTENT_HASH_BITS));
    return new IdRange(stream.siteId(), CONTENT_STREAM_ID, sequence, 1);
  }

  private static List<IdRange> createRowMarkers(List<Long> rowHashes) {
    return rowHashes.stream()
        .map(hash -> new IdRange(ROW_SITE_ID, CorrectionIds.toStreamId(hash), hash, 1))
        .toList();
  }
}
