package io.tallystream.ledger.audit;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.table.RowHashTable;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Every stream's accepted sequences and every site's counters as of one batch. It is also the
 * dictionary against which the next manifest is compacted.
 *
 * <p>A compacted run is the varint {@code count << 2 | flags}. Runs are ordered by stream index,
 * the order of first appearance. With flag 1, the index's distance from the previous run's follows;
 * otherwise it is 1. A new stream's site and stream ids come next. With flag 2, the first sequence
 * follows; otherwise the run continues the stream's previous one. A zero byte before the runs moves
 * all streams into {@link PackedStreams} and empties the dictionary, which bounds its size.
 */
final class AuditState {
  private static final int HAS_INDEX_DISTANCE = 1;
  private static final int HAS_FIRST_SEQUENCE = 2;
  private static final int LAST_CUT_TIME_FIELD = 1;
  private static final int LAST_STREAM_FIELD = 2;
  private static final int NEXT_SEQUENCE_FIELD = 3;
  private static final int ACCEPTED_FIELD = 4;
  private static final int CONFLICTS_FIELD = 8;
  private static final Schema INTERVALS =
      AuditSchemas.createSchema("stream_index", "first_sequence", "count");
  private static final Schema STREAMS =
      AuditSchemas.createSchema("site_id", "stream_id", "next_sequence");

  private static final int PACKING_MARKER = 0;
  private static final int DEFAULT_MAX_RECENT_COUNT = 1 << 19;

  /** Summaries of this share of the packed streams' size separate two checkpoints. */
  private static final int CHECKPOINT_SIZE_DIVISOR = 4;

  /** Before plan version 5, only one in this many batches packs intervals. */
  private static final int GAP_COUNT_INTERVAL = 64;

  private final List<StreamCoverage> streams = new ArrayList<>();
  private final PackedStreams packed = new PackedStreams();
  private final long hashSalt;
  private final int maxRecentCount;
  private final Columns sites = new Columns(AuditSchemas.SITE_COUNTERS, 0);

  /** Keys are salted, so that a sender cannot choose site ids that collide. */
  private final Long2IntMap siteRows = new Long2IntOpenHashMap();

  private final LongSet correctingSites = new LongOpenHashSet();
  private final List<RejectFilter> dismissals = new ArrayList<>();
  private StreamDictionary dictionary;
  private @Nullable Set<StreamKey> sharedCorrectionStreams;
  private @Nullable DerivedStreams derivedStreams;
  private long sharedStreamsBatch;
  private long batch;
  private long processedCount;
  private long unverifiedCount;
  private long lastResolutionBatch;
  private long lastReversalBatch;
  private long summaryBytesSinceCheckpoint;

  /** At least the recent streams' intervals, which saves most batches a count. */
  private long maxIntervalCount;

  /** {@code hashSalt} is a random value, which affects no result. */
  AuditState(long hashSalt) {
    this(hashSalt, DEFAULT_MAX_RECENT_COUNT);
  }

  /** Streams are packed once they, or their intervals, number {@code maxRecentCount}. */
  AuditState(long hashSalt, int maxRecentCount) {
    this.hashSalt = hashSalt;
    this.maxRecentCount = maxRecentCount;
    dictionary = new StreamDictionary(hashSalt);
  }

  /** The caller then adds the segments of {@link #getPackedStreams}. */
  static AuditState decodeCheckpoint(long batch, ByteSlice encoded, long hashSalt) {
    AuditState state = new AuditState(hashSalt);
    state.batch = batch;
    ByteReader input = new ByteReader(encoded);
    state.processedCount = input.readVarLong();
    Columns streamRows = new Columns(STREAMS, 0);
    Columns intervals = new Columns(INTERVALS, 0);
    for (Columns table : List.of(state.sites, streamRows, intervals)) {
      table.readRows(
          input, input.readCount((int) Math.min(Integer.MAX_VALUE, 8L * encoded.length())));
    }
    for (int row = 0; row < state.sites.getRowCount(); row++) {
      state.siteRows.put(state.sites.getLong(0, row) ^ hashSalt, row);
    }
    for (int row = 0; row < streamRows.getRowCount(); row++) {
      state.addStream(streamRows.getLong(0, row), streamRows.getLong(1, row));
    }
    for (int row = 0; row < intervals.getRowCount(); row++) {
      state
          .getStream(intervals.getLong(0, row))
          .addRun(intervals.getLong(1, row), intervals.getLong(2, row));
    }
    for (int row = 0; row < streamRows.getRowCount(); row++) {
      state.streams.get(row).addRun(streamRows.getLong(2, row), 0);
    }
    state.maxIntervalCount = (long) streamRows.getRowCount() + intervals.getRowCount();
    state.lastResolutionBatch = batch;
    if (input.getRemaining() > 0) { // Format version 1 ends here.

      for (int count = input.readCount(input.getRemaining()); count > 0; count--) {
        state.correctingSites.add(input.readVarLong());
      }
      BatchSummary sums =
          ByteStrings.parseMessage(BatchSummary.parser(), input.readSlice(input.getRemaining()));
      state.dismissals.addAll(sums.getDismissalsList());
      state.lastReversalBatch = sums.getPreviousReversalBatch();
      state.unverifiedCount = sums.getUnverifiedCount();
    }
    return state;
  }

  PackedStreams getPackedStreams() {
    return packed;
  }

  /** Returns whether a checkpoint is worth its size, which grows with the packed streams. */
  boolean isCheckpointDue() {
    return summaryBytesSinceCheckpoint >= packed.getByteCount() / CHECKPOINT_SIZE_DIVISOR;
  }

  /** Encodes all but the packed streams. */
  ByteSlice encodeCheckpoint() {
    summaryBytesSinceCheckpoint = 0;
    Columns streamRows = new Columns(STREAMS, streams.size());
    Columns intervals = new Columns(INTERVALS, streams.size());
    for (int index = 0; index < streams.size(); index++) {
      StreamCoverage stream = streams.get(index);
      appendValues(streamRows, stream.siteId, stream.streamId, stream.getNextSequence());
      for (IntervalSet.Interval interval : stream.listIntervals()) {
        appendValues(intervals, index, interval.start() + 1, interval.end() - interval.start());
      }
    }
    ByteWriter output =
        new ByteWriter(Math.toIntExact(64 + 40L * streams.size() + 24L * sites.getRowCount()));
    output.writeVarLong(processedCount);
    for (Columns table : List.of(sites, streamRows, intervals)) {
      output.writeVarLong(table.getRowCount());
      table.writeRows(0, table.getRowCount(), output);
    }

    output.writeVarLong(correctingSites.size());
    Arrays.stream(correctingSites.toLongArray()).sorted().forEach(output::writeVarLong);
    output.writeBytes(
        ByteSlice.wrap(
            BatchSummary.newBuilder()
                .addAllDismissals(dismissals)
                .setUnverifiedCount(unverifiedCount)
                .setPreviousReversalBatch(lastReversalBatch)
                .build()
                .toByteArray()));
    return output.asSlice();
  }

  /** Returns the rejects of all shards with reason {@code unverified_duplicate}, so far. */
  long getUnverifiedCount() {
    return unverifiedCount;
  }

  List<RejectFilter> listDismissals() {
    return dismissals;
  }

  boolean containsSite(long siteId) {
    return siteRows.containsKey(siteId ^ hashSalt);
  }

  boolean hasCorrections(long siteId) {
    return correctingSites.contains(siteId);
  }

  /**
   * Returns whether two streams of the site have this correction stream in batches of release 0.1.
   * It considers at least the streams up to {@code rejectBatch}.
   */
  boolean isSharedCorrectionStream(long siteId, long streamId, long rejectBatch) {
    if (sharedCorrectionStreams == null || rejectBatch > sharedStreamsBatch) {
      sharedStreamsBatch = batch;
      sharedCorrectionStreams = CorrectionCollisions.findSharedStreams(streams, dictionary, packed);
    }
    return sharedCorrectionStreams.contains(new StreamKey(siteId, streamId));
  }

  boolean hasReusedIds(long siteId) {
    int row = siteRows.getOrDefault(siteId ^ hashSalt, -1);
    return row >= 0 && sites.getLong(CONFLICTS_FIELD, row) > 0;
  }

  /** Returns a batch after which no reject was corrected or dismissed. */
  long getLastResolutionBatch() {
    return lastResolutionBatch;
  }

  /** Returns the records that this shard's commits report as processed, in all batches so far. */
  long getProcessedCount() {
    return processedCount;
  }

  int getSiteCount() {
    return sites.getRowCount();
  }

  long getBatch() {
    return batch;
  }

  /**
   * Encodes the runs of the next batch, without changing this state.
   *
   * @param packsPromptly whether any batch may pack intervals. It must follow from the batch's
   *     plan, since a node that records the batch again has to get the same result.
   */
  ByteString compactRuns(RunList runs, boolean packsPromptly) {
    boolean packs =
        streams.size() >= maxRecentCount
            || ((packsPromptly || batch % GAP_COUNT_INTERVAL == 0) && hasTooManyIntervals());
    int knownCount = packs ? 0 : streams.size();
    int[] indexes = (packs ? new StreamDictionary(hashSalt) : dictionary).computeIndexes(runs);
    long[] order = new long[indexes.length];
    for (int run = 0; run < order.length; run++) {
      order[run] = (long) indexes[run] << 32 | run;
    }
    Arrays.sort(order);
    ByteWriter output = new ByteWriter(2 * order.length);
    if (packs) {
      output.writeByte(PACKING_MARKER);
    }
    int previousIndex = -1;
    long nextSequence = 0;
    for (long entry : order) {
      int index = (int) (entry >>> 32);
      int run = (int) entry;
      int distance = index - previousIndex;
      if (distance > 0) {
        nextSequence = index < knownCount ? streams.get(index).getNextSequence() : 0;
      }
      boolean continues = runs.getFirstSequence(run) == nextSequence;
      output.writeVarLong(
          runs.getCount(run) << 2
              | (distance == 1 ? 0 : HAS_INDEX_DISTANCE)
              | (continues ? 0 : HAS_FIRST_SEQUENCE));
      if (distance != 1) {
        output.writeVarLong(distance);
      }
      if (distance > 0 && index >= knownCount) {
        output.writeVarLong(runs.getSiteId(run));
        output.writeVarLong(runs.getStreamId(run));
      }
      if (!continues) {
        output.writeVarLong(runs.getFirstSequence(run));
      }
      previousIndex = index;
      nextSequence = runs.getFirstSequence(run) + runs.getCount(run);
    }
    return ByteStrings.wrapSlice(output.asSlice());
  }

  private boolean hasTooManyIntervals() {
    if (maxIntervalCount >= maxRecentCount) {
      maxIntervalCount = streams.stream().mapToLong(StreamCoverage::countIntervals).sum();
    }
    return maxIntervalCount >= maxRecentCount;
  }

  /** Advances to the next batch, and replaces the rows of {@code runs} with its accepted runs. */
  void applySummary(BatchSummary summary, Columns runs) {
    runs.clear();
    derivedStreams = null;
    summaryBytesSinceCheckpoint += summary.getSerializedSize();
    ByteReader input = new ByteReader(ByteStrings.toSlice(summary.getCompactedRuns()));
    if (input.getRemaining() > 0 && input.peekByte() == PACKING_MARKER) {
      input.skip(1);
      packed.addStreams(streams);
      streams.clear();
      maxIntervalCount = 0;
      dictionary = new StreamDictionary(hashSalt);
    }
    long index = -1;
    while (input.getRemaining() > 0) {
      long header = input.readVarLong();
      index += (header & HAS_INDEX_DISTANCE) == 0 ? 1 : input.readVarLong();
      if (index == streams.size()) {
        addStream(input.readVarLong(), input.readVarLong());
        maxIntervalCount++;
      }
      StreamCoverage stream = getStream(index);
      long firstSequence =
          (header & HAS_FIRST_SEQUENCE) == 0 ? stream.getNextSequence() : input.readVarLong();
      long count = header >>> 2;
      maxIntervalCount += (header & HAS_FIRST_SEQUENCE) == 0 ? 0 : 1;
      stream.addRun(firstSequence, count);
      sites.getColumn(ACCEPTED_FIELD)[stream.siteRow] += count;
      if (CorrectionIds.isCorrectionStream(stream.streamId)) {
        lastResolutionBatch = batch + 1;
      } else {
        sites.setLong(LAST_CUT_TIME_FIELD, stream.siteRow, summary.getCutTimeMillis());
        sites.setLong(LAST_STREAM_FIELD, stream.siteRow, stream.streamId);
        sites.setLong(NEXT_SEQUENCE_FIELD, stream.siteRow, stream.getNextSequence());
      }
      appendValues(runs, stream.siteId, stream.streamId, firstSequence, count);
    }
    Columns counts = EncodedRowsCodec.decodeRows(summary.getSiteCounts(), AuditSchemas.SITE_COUNTS);
    for (int row = 0; row < counts.getRowCount(); row++) {
      int siteRow = findOrAddSite(counts.getLong(0, row));
      for (int field = 1; field < AuditSchemas.SITE_COUNTS.getFieldCount(); field++) {
        sites.getColumn(ACCEPTED_FIELD + field)[siteRow] += counts.getLong(field, row);
      }
    }
    processedCount += summary.getTotals().getProcessed();
    unverifiedCount += summary.getUnverifiedCount();
    batch++;
    if (!summary.getReversedRuns().isEmpty()) {
      lastReversalBatch = batch;
    }
    if (dismissals.addAll(summary.getDismissalsList())) {
      lastResolutionBatch = batch;
    }
  }

  /** Returns the latest batch that has subtracted a record from this shard, or 0. */
  long getLastReversalBatch() {
    return lastReversalBatch;
  }

  boolean containsRecord(long siteId, long streamId, long sequence) {
    int index = dictionary.findIndex(siteId, streamId);
    return (index != RowHashTable.ABSENT && streams.get(index).containsSequence(sequence))
        || packed.containsRecord(siteId, streamId, sequence);
  }

  /** Returns rows of {@link AuditSchemas#SITE_COUNTERS}. */
  EncodedRows encodeSiteCounters() {
    // The table holds the end of the latest run, which is lower after a late arrival.
    long[] nextSequences = sites.getColumn(NEXT_SEQUENCE_FIELD);
    long[] storedSequences = Arrays.copyOf(nextSequences, sites.getRowCount());
    for (int row = 0; row < sites.getRowCount(); row++) {
      nextSequences[row] =
          findNextSequence(sites.getLong(0, row), sites.getLong(LAST_STREAM_FIELD, row));
    }
    EncodedRows encoded = RowCodec.encodeRows(sites);
    System.arraycopy(storedSequences, 0, nextSequences, 0, storedSequences.length);
    return encoded;
  }

  /** Returns the sequence after a stream's highest accepted one, or -1 if that is 2^63-1. */
  private long findNextSequence(long siteId, long streamId) {
    int index = dictionary.findIndex(siteId, streamId);
    List<IntervalSet.Interval> recent =
        index == RowHashTable.ABSENT ? List.of() : streams.get(index).listIntervals();
    long highestSequence =
        Math.max(
            packed.findLastSequence(siteId, streamId),
            recent.isEmpty() ? -1 : recent.get(recent.size() - 1).end());
    return highestSequence == Long.MAX_VALUE ? -1 : highestSequence + 1;
  }

  /**
   * Appends to {@code gaps} the missing sequences between accepted runs, from {@code position} on,
   * until it has {@code maxRowCount} rows or more. Positions number the packed segments, and then
   * the recent streams.
   *
   * @return the next position, or 0 after the last one
   */
  int listGaps(int position, int maxRowCount, Columns gaps) {
    int segmentCount = packed.getSegmentCount();
    if (position < segmentCount) {
      return packed.listGaps(
          position, maxRowCount, this::findRecentStream, this::isDerivedStream, gaps);
    }
    for (int streamIndex = position - segmentCount; streamIndex < streams.size(); streamIndex++) {
      if (gaps.getRowCount() >= maxRowCount) {
        return segmentCount + streamIndex;
      }
      StreamCoverage stream = streams.get(streamIndex);
      if (isDerivedStream(stream.siteId, stream.streamId)) {
        continue;
      }
      List<IntervalSet.Interval> intervals = packed.listOuterIntervals(stream);
      for (int index = 1; index < intervals.size(); index++) {
        long start = intervals.get(index - 1).end();
        appendValues(
            gaps, stream.siteId, stream.streamId, start + 1, intervals.get(index).start() - start);
      }
    }
    return 0;
  }

  private boolean isDerivedStream(long siteId, long streamId) {
    if (derivedStreams == null) {
      derivedStreams = new DerivedStreams(streams, packed);
    }
    return derivedStreams.isDerived(siteId, siteRows.get(siteId ^ hashSalt), streamId);
  }

  private Optional<StreamCoverage> findRecentStream(long siteId, long streamId) {
    int index = dictionary.findIndex(siteId, streamId);
    return index == RowHashTable.ABSENT ? Optional.empty() : Optional.of(streams.get(index));
  }

  private StreamCoverage getStream(long index) {
    if (index < 0 || index >= streams.size()) {
      throw new MalformedDataException(
          "stream index=%d must be below %d".formatted(index, streams.size()));
    }
    return streams.get((int) index);
  }

  private void addStream(long siteId, long streamId) {
    dictionary.addStream(siteId, streamId);
    if (CorrectionIds.isCorrectionStream(streamId)) {
      correctingSites.add(siteId);
    }
    streams.add(new StreamCoverage(siteId, streamId, findOrAddSite(siteId)));
  }

  private int findOrAddSite(long siteId) {
    return siteRows.computeIfAbsent(
        siteId ^ hashSalt,
        key -> {
          appendValues(sites, siteId, 0, 0, 0, 0, 0, 0, 0, 0);
          return sites.getRowCount() - 1;
        });
  }
}
