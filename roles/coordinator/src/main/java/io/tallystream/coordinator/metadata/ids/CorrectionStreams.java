package io.tallystream.coordinator.metadata.ids;

import io.tallystream.coordinator.metadata.ids.CompletionIndex.BlockKey;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RecordIdSet.Range;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.MetadataSnapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A set of correction streams, which is searched by the stream of the corrected records. */
public final class CorrectionStreams {
  /** A correction may be rejected and corrected in turn. This many such steps are followed. */
  private static final int MAX_CORRECTION_DEPTH = 16;

  /** The same for a chain with a completion, whose search takes the square of this many steps. */
  static final int MAX_COMPLETION_DEPTH = 4;

  /** {@code count} consecutive originals, and their consecutive corrections. */
  public record CorrectedRun(
      long siteId,
      long streamId,
      long firstSequence,
      long correctionStreamId,
      long firstCorrectionSequence,
      long count) {
    public Range toOriginalRange() {
      return new Range(new StreamKey(siteId, streamId), firstSequence, count);
    }

    public Range toCorrectionRange() {
      return new Range(new StreamKey(siteId, correctionStreamId), firstCorrectionSequence, count);
    }

    /** Returns the parts of this run whose originals are in {@code ids}. */
    public List<CorrectedRun> selectOriginals(RecordIdSet ids) {
      return ids.listOffsets(siteId, streamId, firstSequence, count).stream()
          .map(
              offsets ->
                  new CorrectedRun(
                      siteId,
                      streamId,
                      firstSequence + offsets.start(),
                      correctionStreamId,
                      firstCorrectionSequence + offsets.start(),
                      offsets.end() - offsets.start()))
          .toList();
    }
  }

  /** Maps the sequences of a stream to those of its corrections in {@code streamId}. */
  private record Mapping(long streamId, long xorMask, long addend) {
    long mapSequence(long sequence) {
      return ((sequence ^ xorMask) + addend) & Long.MAX_VALUE;
    }

    long unmapSequence(long sequence) {
      return ((sequence - addend) & Long.MAX_VALUE) ^ xorMask;
    }
  }

  private final Long2ObjectMap<LongSortedSet> streamIdsBySite =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The completion streams of this set whose ids {@link #completions} lacks. */
  private final List<StreamKey> unindexedStreams = new ArrayList<>();

  /** Derived from the sequence index, so no snapshot has it. Null until the first completion. */
  private @Nullable CompletionIndex completions;

  /** The ids of a completion stream are searched after the next {@link #indexNewStreams}. */
  public void addStream(long siteId, long streamId) {
    if (streamIdsBySite.computeIfAbsent(siteId, absent -> new LongAVLTreeSet()).add(streamId)
        && CompletionIds.isCompletionStream(streamId)) {
      unindexedStreams.add(new StreamKey(siteId, streamId));
    }
  }

  /** Indexes the ids of new completion streams. Call it while {@code index} inserts no run. */
  void indexNewStreams(SequenceIndex index) {
    for (StreamKey stream : unindexedStreams) {
      for (IntervalSet.Interval ids :
          index
              .findOverlaps(stream.siteId(), stream.streamId(), 0, Long.MAX_VALUE)
              .listIntervals()) {
        addCompletions(new Range(stream, ids.start() + 1, ids.end() - ids.start()));
      }
    }
    unindexedStreams.clear();
  }

  /**
   * Indexes a range of completions that {@code index} has inserted, if its stream is in this set.
   */
  void indexCompletions(SequenceIndex index, Range range) {
    indexNewStreams(index);
    LongSortedSet streamIds = streamIdsBySite.get(range.stream().siteId());
    if (streamIds != null && streamIds.contains(range.stream().streamId())) {
      addCompletions(range);
    }
  }

  private void addCompletions(Range range) {
    if (completions == null) {
      completions = new CompletionIndex();
    }
    completions.addCompletions(range);
  }

  /** Returns the offsets of the ids in a run whose corrections {@code index} has in this set. */
  public List<IntervalSet.Interval> listCorrectedOffsets(
      SequenceIndex index, long siteId, long streamId, long firstSequence, long count) {
    if (!streamIdsBySite.containsKey(siteId)) {
      return List.of();
    }
    IntervalSet offsets = new IntervalSet();
    BiConsumer<SequenceIndex, Mapping> addOffsets =
        (target, mapping) ->
            listMappedOffsets(
                    target,
                    new StreamKey(siteId, mapping.streamId()),
                    mapping::mapSequence,
                    firstSequence,
                    count)
                .forEach(interval -> offsets.addInterval(interval.start(), interval.end()));
    listMappings(siteId, streamId).forEach(mapping -> addOffsets.accept(index, mapping));
    if (completions != null) {
      for (Mapping mapping : listCompletionMappings(streamId)) {
        addOffsets.accept(completions.getFirstCompletions(), mapping);
      }
    }
    return offsets.listIntervals();
  }

  /**
   * Returns the last accepted id in the chain that leads to each of {@code corrections}. The
   * earlier ids of the chain are closed rejects, which the ledger may have deleted.
   */
  static List<CorrectedRun> findOriginals(SequenceIndex index, List<Range> corrections) {
    List<CorrectedRun> ancestors = findAncestors(index, corrections);
    RecordIdSet ids = collectOriginalIds(ancestors);
    List<Range> acceptedCorrections =
        ids.listRanges().stream()
            .filter(range -> CorrectionIds.isCorrectionStream(range.stream().streamId()))
            .toList();
    if (acceptedCorrections.isEmpty()) {
      return ancestors;
    }
    RecordIdSet lastIds =
        ids.subtractIds(collectOriginalIds(findAncestors(index, acceptedCorrections)));
    return ancestors.stream().flatMap(run -> run.selectOriginals(lastIds).stream()).toList();
  }

  public static RecordIdSet collectOriginalIds(List<CorrectedRun> runs) {
    RecordIdSet ids = new RecordIdSet();
    runs.forEach(run -> ids.addIds(run.toOriginalRange()));
    return ids;
  }

  /** Returns the ids of {@code index} that {@code corrections} correct, directly or in turn. */
  private static List<CorrectedRun> findAncestors(SequenceIndex index, List<Range> corrections) {
    Map<StreamKey, List<Range>> rangesByStream =
        corrections.stream().collect(Collectors.groupingBy(Range::stream));
    CorrectionStreams streams = new CorrectionStreams();
    rangesByStream
        .keySet()
        .forEach(stream -> streams.addStream(stream.siteId(), stream.streamId()));
    Map<StreamKey, List<Mapping>> mappingsByStream = new LinkedHashMap<>();
    index.visitStreams(
        streams.streamIdsBySite.keySet(),
        stream -> {
          List<Mapping> mappings = streams.listMappings(stream.siteId(), stream.streamId());
          if (!mappings.isEmpty()) {
            mappingsByStream.put(stream, mappings);
          }
        });
    List<CorrectedRun> runs = new ArrayList<>();
    mappingsByStream.forEach(
        (stream, mappings) -> {
          for (Mapping mapping : mappings) {
            StreamKey correctionStream = new StreamKey(stream.siteId(), mapping.streamId());
            for (Range range : rangesByStream.getOrDefault(correctionStream, List.of())) {
              addOriginals(index, stream, mapping, range, runs);
            }
          }
        });
    addCompletedOriginals(index, streams.streamIdsBySite.keySet(), corrections, runs);
    return runs;
  }

  /**
   * Joins the streams of {@code siteIds} with the completions among {@code corrections} by block.
   */
  private static void addCompletedOriginals(
      SequenceIndex index, Set<Long> siteIds, List<Range> corrections, List<CorrectedRun> runs) {
    Map<BlockKey, List<Range>> rangesByBlock = CompletionIndex.groupByBlock(corrections);
    if (rangesByBlock.isEmpty()) {
      return;
    }
    Set<StreamKey> streams = new LinkedHashSet<>();
    index.visitStreams(siteIds, streams::add);
    for (StreamKey stream : streams) {
      List<Long> blockStarts = CompletionIndex.listBlockStarts(index, stream);
      for (Mapping first : listCompletionMappings(stream.streamId())) {
        long repeatCount = first.streamId();
        Set<Range> candidates = new LinkedHashSet<>();
        for (long start : blockStarts) {
          for (long end : List.of(start, start + CorrectionIds.CONSECUTIVE_SEQUENCE_COUNT - 1)) {
            BlockKey key =
                BlockKey.fromSequence(stream.siteId(), repeatCount, first.mapSequence(end));
            candidates.addAll(rangesByBlock.getOrDefault(key, List.of()));
          }
        }
        for (Range range : candidates) {
          long completionId = range.stream().streamId();
          long addend =
              first.addend() + CompletionIndex.computeRepeatOffset(completionId, repeatCount);
          addOriginals(
              index, stream, new Mapping(completionId, first.xorMask(), addend), range, runs);
        }
      }
    }
  }

  /** Returns the mappings of {@code streamId} into {@link CompletionIndex#getFirstCompletions}. */
  private static List<Mapping> listCompletionMappings(long streamId) {
    List<Mapping> mappings = new ArrayList<>();
    CorrectionId id = new CorrectionId(streamId, 0);
    for (int depth = 0; depth < MAX_COMPLETION_DEPTH; depth++) {
      long addend = CompletionIds.deriveSequence(id.streamId(), 0);
      for (int repeatCount = 0; depth + repeatCount < MAX_COMPLETION_DEPTH; repeatCount++) {
        mappings.add(new Mapping(repeatCount, id.sequence(), addend));
      }
      id = CorrectionIds.deriveId(id.streamId(), id.sequence(), /* planVersion= */ 2);
    }
    return mappings;
  }

  private static void addOriginals(
      SequenceIndex index,
      StreamKey originals,
      Mapping mapping,
      Range corrections,
      List<CorrectedRun> runs) {
    StreamKey stream = corrections.stream();
    for (IntervalSet.Interval offsets :
        listMappedOffsets(
            index,
            originals,
            mapping::unmapSequence,
            corrections.firstSequence(),
            corrections.count())) {
      long sequence = corrections.firstSequence() + offsets.start();
      runs.add(
          new CorrectedRun(
              stream.siteId(),
              originals.streamId(),
              mapping.unmapSequence(sequence),
              stream.streamId(),
              sequence,
              offsets.end() - offsets.start()));
    }
  }

  /** Returns the offsets of the sequences whose mapped ids {@code index} has. */
  private static List<IntervalSet.Interval> listMappedOffsets(
      SequenceIndex index,
      StreamKey target,
      LongUnaryOperator mapper,
      long firstSequence,
      long count) {
    List<IntervalSet.Interval> offsets = new ArrayList<>();
    for (long offset = 0; offset < count; ) {
      long first = mapper.applyAsLong(firstSequence + offset);
      long blockSize = CorrectionIds.CONSECUTIVE_SEQUENCE_COUNT;
      long partCount =
          Math.min(
              count - offset,
              blockSize - Math.max(first % blockSize, (firstSequence + offset) % blockSize));
      for (IntervalSet.Interval present :
          index
              .findOverlaps(target.siteId(), target.streamId(), first, first + partCount - 1)
              .listPresent(first - 1, first - 1 + partCount)) {
        offsets.add(
            new IntervalSet.Interval(
                present.start() - (first - 1) + offset, present.end() - (first - 1) + offset));
      }
      offset += partCount;
    }
    return offsets;
  }

  /** Returns the streams of this set that can correct {@code streamId}, except completions. */
  private List<Mapping> listMappings(long siteId, long streamId) {
    LongSortedSet streamIds = streamIdsBySite.get(siteId);
    List<Mapping> mappings = new ArrayList<>();
    CorrectionId id = new CorrectionId(streamId, 0);
    for (int depth = 0; depth < MAX_CORRECTION_DEPTH; depth++) {
      CorrectionId partial = CorrectionIds.derivePartialId(id.streamId(), id.sequence(), 0);
      long lastPartialId = partial.streamId() | CorrectionIds.MISSED_WINDOW_MASK;
      for (long partialId :
          streamIds.subSet(lastPartialId - CorrectionIds.MISSED_WINDOW_MASK, lastPartialId + 1)) {
        mappings.add(new Mapping(partialId, partial.sequence(), 0));
      }
      id = CorrectionIds.deriveId(id.streamId(), id.sequence(), /* planVersion= */ 2);
      if (streamIds.contains(id.streamId())) {
        mappings.add(new Mapping(id.streamId(), id.sequence(), 0));
      }
    }
    return mappings;
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    RecordIdSet ids = new RecordIdSet();
    streamIdsBySite.forEach(
        (siteId, streamIds) ->
            streamIds.forEach(streamId -> ids.addIds(new StreamKey(siteId, streamId), 0, 1)));
    if (!ids.isEmpty()) {
      snapshot.setCorrectionStreamRuns(ids.encodeRuns());
    }
  }

  void readSnapshot(MetadataSnapshot snapshot) {
    RecordIdSet.decodeRuns(snapshot.getCorrectionStreamRuns())
        .listStreams()
        .forEach(stream -> addStream(stream.siteId(), stream.streamId()));
  }
}
