package io.tallystream.coordinator.metadata.ids;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.MetadataSnapshot;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The {@link SequenceIndex} with its snapshot. Threads that share the index synchronize on it. */
public final class AcceptedIdState {
  private static final int SNAPSHOT_RUNS_PER_CHUNK = 1 << 16;

  /** The number of intervals in the sequence index, and the heap that they take. */
  public record IndexSize(long intervalCount, long byteCount) {}

  private final SequenceIndex sequenceIndex = new SequenceIndex();
  private IndexSize indexSize = new IndexSize(0, 0);

  public SequenceIndex getSequenceIndex() {
    return sequenceIndex;
  }

  public IndexSize getIndexSize() {
    return indexSize;
  }

  /**
   * Returns how many of {@code count} ids from {@code firstSequence} committed allocations have
   * accepted. It may wait for a preparation, so call it off the main loop.
   */
  public long countAcceptedIds(long siteId, long streamId, long firstSequence, long count) {
    synchronized (sequenceIndex) {
      return sequenceIndex.countIds(siteId, streamId, firstSequence, count);
    }
  }

  /** Returns a search for the ranges of one request. Use it off the main loop. */
  public IdSearch createSearch() {
    return new IdSearch(sequenceIndex);
  }

  /**
   * Returns the last accepted sequence of each of a site's streams. It scans the recent streams.
   */
  public NavigableMap<Long, Long> findLastSequences(long siteId) {
    synchronized (sequenceIndex) {
      NavigableMap<Long, Long> lastSequences = new TreeMap<>();
      sequenceIndex.visitStreams(
          Set.of(siteId), stream -> lastSequences.put(stream.streamId(), 0L));
      lastSequences.replaceAll(
          (streamId, unused) -> sequenceIndex.findLastSequence(siteId, streamId));
      return lastSequences;
    }
  }

  /** Returns the {@link HashedSites}. Call it off the main loop, as {@link #countAcceptedIds}. */
  public long[] listHashedSiteIds() {
    synchronized (sequenceIndex) {
      return sequenceIndex.getHashedSiteIds().toLongArray();
    }
  }

  /** Returns the accepted originals of {@code corrections}. Call it off the main loop. */
  public List<CorrectionStreams.CorrectedRun> findOriginals(List<RecordIdSet.Range> corrections) {
    synchronized (sequenceIndex) {
      return CorrectionStreams.findOriginals(sequenceIndex, corrections);
    }
  }

  public void updateIndexSize() {
    indexSize = new IndexSize(sequenceIndex.getIntervalCount(), sequenceIndex.getRetainedBytes());
  }

  /** Appends the packed layers and the pages of intervals to {@code chunks}. */
  public void writeSnapshot(MetadataSnapshot.Builder snapshot, List<ByteSlice> chunks) {
    snapshot.addAllHashedSiteIds(sequenceIndex.getHashedSiteIds());
    sequenceIndex.getCorrectionStreams().writeSnapshot(snapshot);
    snapshot.addAllIndexLayerCounts(sequenceIndex.getPackedIds().exportLayers(chunks));
    for (RunList page : sequenceIndex.exportIntervals(SNAPSHOT_RUNS_PER_CHUNK)) {
      chunks.add(ByteStrings.toSlice(page.encodeRuns()));
    }
  }

  /** {@code chunks} are exactly those that {@link #writeSnapshot} appended. */
  public void readSnapshot(MetadataSnapshot snapshot, List<ByteSlice> chunks) {
    sequenceIndex.getHashedSiteIds().addAll(snapshot.getHashedSiteIdsList());
    sequenceIndex.getCorrectionStreams().readSnapshot(snapshot);
    Iterator<ByteSlice> indexPages = chunks.iterator();
    sequenceIndex.getPackedIds().importLayers(snapshot.getIndexLayerCountsList(), indexPages);
    while (indexPages.hasNext()) {
      sequenceIndex.importIntervals(RunList.decodeRuns(ByteStrings.wrapSlice(indexPages.next())));
    }
    sequenceIndex.getCorrectionStreams().indexNewStreams(sequenceIndex);
    updateIndexSize();
  }
}
