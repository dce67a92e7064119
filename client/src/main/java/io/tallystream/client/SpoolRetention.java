package io.tallystream.client;

import io.tallystream.client.SpoolLog.LocatedEntry;
import io.tallystream.client.SpoolLog.LogFile;
import io.tallystream.client.SpoolLog.Position;
import io.tallystream.client.SpoolLog.ReadEntry;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the acknowledged entries of a log until the cluster confirms their publication, and reads
 * the frames that it has lost. One query runs at a time. Calls block, and must not be concurrent.
 *
 * <p>A lost record is not reported missing if another one has its id. So the entries whose ids the
 * application chose are all sent again when the cluster's loss marker changes.
 */
final class SpoolRetention {
  /** Bounds the time for which a query's scan delays new writes. */
  private static final long MAX_QUERY_BYTES = 16 << 20;

  /** Bounds the state. A file with refusals of more sites retains nothing. */
  private static final int MAX_REFUSED_SITE_COUNT = 64;

  /** Bounds the state likewise, for all files together. */
  private static final int MAX_REFUSED_RANGE_COUNT = 1024;

  /**
   * The answer to the last query, from the cluster {@code clusterId}.
   *
   * @param lossMarker present if the query had a {@link LossProbe}
   * @param connectionChanged whether this process had answers on several connections
   */
  record Answer(
      String clusterId,
      List<IdRange> missingRanges,
      OptionalLong lossMarker,
      boolean connectionChanged) {}

  private record Span(LogFile file, long startOffset, long endOffset) {}

  private final SpoolLog log;
  private final EvictedIds evictedIds;
  private final Consumer<String> lossListener;

  /** The retained size at which a query starts without being due. */
  private final long queryBytes;

  /** What the current query covers. After its answer, what remains to be searched for resends. */
  private final Deque<Span> spans = new ArrayDeque<>();

  /** Null unless resends are under way. */
  private @Nullable IdRangeSet missingIds;

  /** Whether an earlier process may have received the acknowledgement of an unconfirmed entry. */
  private final boolean hasEarlierEntries;

  private long lossMarker;

  /** Differs from {@link #lossMarker} until the resends for it are acknowledged. */
  private long reportedLossMarker;

  private int inFlightCount;
  private boolean queryDue;
  private String clusterId;

  SpoolRetention(
      SpoolLog log,
      long maxBytes,
      String clusterId,
      long lossMarker,
      EvictedIds evictedIds,
      Consumer<String> lossListener) {
    this.log = log;
    this.evictedIds = evictedIds;
    this.lossListener = lossListener;
    this.clusterId = clusterId;
    this.lossMarker = lossMarker;
    reportedLossMarker = lossMarker;
    hasEarlierEntries =
        evictedIds.mayReuseIds() || log.listFiles().stream().anyMatch(LogFile::hasRetainedEntries);
    queryBytes = Math.min(MAX_QUERY_BYTES / 2, maxBytes / 4);
  }

  long getLossMarker() {
    return lossMarker;
  }

  /** Takes a marker that the cluster had before it acknowledged any entry of this process. */
  void setInitialLossMarker(long initialMarker) {
    if (!hasEarlierEntries) {
      lossMarker = initialMarker;
      reportedLossMarker = initialMarker;
    }
  }

  /** Returns the id of the cluster that acknowledged the retained entries, or the empty string. */
  String getClusterId() {
    return clusterId;
  }

  /** Another cluster lacks every retained record, and would bill it a second time. */
  void setClusterId(String currentId) {
    if (currentId.isEmpty() || currentId.equals(clusterId)) {
      return;
    }
    if (!clusterId.isEmpty()) {
      if (log.listFiles().stream().anyMatch(LogFile::hasRetainedEntries)) {
        evictedIds.markIncomplete();
      }
      evictedIds.abandonIds();
      log.listFiles().forEach(file -> releaseEntries(file, file.getReadOffset()));
      spans.clear();
    }
    clusterId = currentId;
  }

  /** A refused frame is missing too, but the application decides whether it is sent again. */
  void excludeFrame(LogFile file, Frame frame) {
    if (!log.containsFile(file) || file.retainedOffset == Long.MAX_VALUE) {
      return;
    }
    if (file.refusedSiteIds.add(frame.siteId()) || file.itemizedSiteIds.contains(frame.siteId())) {
      file.itemizedSiteIds.add(frame.siteId());
      file.refusedIds.addRange(frame.getIds());
    }
    if (file.refusedSiteIds.size() > MAX_REFUSED_SITE_COUNT
        || log.listFiles().stream().mapToInt(each -> each.refusedIds.countRanges()).sum()
            > MAX_REFUSED_RANGE_COUNT) {
      file.refusedSiteIds.clear();
      file.refusedIds.clear();
      releaseEntries(file, Long.MAX_VALUE);
      evictedIds.markIncomplete();
    }
  }

  /** Keeps the ids of the retained entries of a complete file that is about to be deleted. */
  void evictFile(LogFile file) throws IOException {
    Position start = new Position(file.id, file.retainedOffset);
    Position end = new Position(file.id, file.getEndOffset());
    visitRetainedEntries(
        file,
        entry ->
            entry
                .frames()
                .forEach(
                    frame -> evictedIds.addRange(frame.getIds(), entry.mayReuseIds(), start, end)));
  }

  /** Copies the retained entries of a complete file to the end of the log, and releases them. */
  void moveEntries(LogFile file) throws IOException {
    List<SpoolEntry> entries = new ArrayList<>();
    visitRetainedEntries(file, entries::add);
    if (!entries.isEmpty()) {
      log.appendCompleteEntries(entries);
    }
    releaseEntries(file, file.getEndOffset());
  }

  /** Passes the acknowledged, unconfirmed entries of {@code file}, without their refused frames. */
  void visitRetainedEntries(LogFile file, Consumer<SpoolEntry> visitor) throws IOException {
    LocatedEntry next = findEntry(new Span(file, file.retainedOffset, file.getCompleteOffset()));
    while (next != null) {
      visitor.accept(
          new SpoolEntry(
              listRetainedFrames(file, next),
              SpoolEntry.Cursor.NONE,
              next.entry().storedMillis(),
              ""));
      next = findEntry(new Span(file, next.location().getEndOffset(), file.getCompleteOffset()));
    }
  }

  void requestQuery() {
    queryDue = true;
  }

  /** Returns the ids to ask for, if any. Call it only while no query awaits its answer. */
  List<IdRange> startQuery() throws IOException {
    long retainedBytes =
        log.listFiles().stream()
            .mapToLong(file -> Math.max(0, file.getCompleteOffset() - file.retainedOffset))
            .sum();
    if (isResending() || (!queryDue && retainedBytes < queryBytes)) {
      return List.of();
    }
    IdRangeSet ids = new IdRangeSet();
    ids.addRanges(evictedIds.startQuery());
    boolean mayReuseIds = evictedIds.mayReuseIds();
    long scannedBytes = 0;
    for (LogFile file : log.listFiles()) {
      long offset = file.retainedOffset;
      while (offset < file.getCompleteOffset() && scannedBytes < MAX_QUERY_BYTES && !ids.isFull()) {
        LocatedEntry next = findEntry(new Span(file, offset, file.getCompleteOffset()));
        long endOffset = next == null ? file.getCompleteOffset() : next.location().getEndOffset();
        if (next != null) {
          listRetainedFrames(file, next).forEach(frame -> ids.addRange(frame.getIds()));
          mayReuseIds |= next.entry().mayReuseIds();
        }
        scannedBytes += endOffset - offset;
        offset = endOffset;
      }
      if (offset > file.retainedOffset) {
        spans.add(new Span(file, file.retainedOffset, offset));
      }
    }
    queryDue = scannedBytes < retainedBytes;
    if (ids.isEmpty()) {
      applyAnswer(
          new Answer(clusterId, List.of(), OptionalLong.empty(), /* connectionChanged= */ false));
    }
    List<IdRange> ranges = new ArrayList<>(ids.listRanges());
    if (mayReuseIds && !ranges.isEmpty()) {
      ranges.add(LossProbe.createProbe(ranges.get(0).siteId()));
    }
    return ranges;
  }

  /** Entries with a missing id stay retained, so the next query also covers their resends. */
  void applyAnswer(Answer answer) {
    setClusterId(answer.clusterId());
    reportedLossMarker = answer.lossMarker().orElse(lossMarker);
    if (!hasEarlierEntries && !answer.connectionChanged()) {
      // A loss ends the connection that acknowledged the records, so this one preceded them.
      lossMarker = reportedLossMarker;
    }
    if (reportedLossMarker != lossMarker) {
      if (evictedIds.mayReuseIds()) {
        evictedIds.markIncomplete();
      }
      spans.clear();
      log.listFiles()
          .forEach(file -> spans.add(new Span(file, file.retainedOffset, file.getReadOffset())));
    }
    List<IdRange> lostRanges = evictedIds.applyAnswer(answer.missingRanges());
    if (!lostRanges.isEmpty()) {
      lossListener.accept(
          "the cluster lacks %d acknowledged records that the spool deleted for space, first %s"
              .formatted(lostRanges.stream().mapToLong(IdRange::count).sum(), lostRanges.get(0)));
    }
    if (answer.missingRanges().isEmpty() && reportedLossMarker == lossMarker) {
      spans.forEach(span -> releaseEntries(span.file(), span.endOffset()));
      spans.clear();
    } else {
      missingIds = new IdRangeSet();
      missingIds.addRanges(answer.missingRanges());
    }
  }

  /** Returns whether the retained entries are the only copy of some records. */
  boolean isResending() {
    return missingIds != null;
  }

  /** Returns the lost frames of the next entry that has any, or null. */
  @Nullable ReadEntry readNextResend() throws IOException {
    IdRangeSet ids = missingIds;
    while (ids != null && !spans.isEmpty()) {
      Span span = spans.remove();
      LocatedEntry next = findEntry(span);
      if (next != null) {
        spans.addFirst(new Span(span.file(), next.location().getEndOffset(), span.endOffset()));
        boolean resendsAll = reportedLossMarker != lossMarker && next.entry().mayReuseIds();
        List<Frame> frames =
            listRetainedFrames(span.file(), next).stream()
                .filter(frame -> resendsAll || !ids.listOverlaps(frame.getIds()).isEmpty())
                .toList();
        if (!frames.isEmpty()) {
          inFlightCount++;
          SpoolEntry entry =
              new SpoolEntry(frames, SpoolEntry.Cursor.NONE, next.entry().storedMillis(), "");
          return new ReadEntry(span.file(), next.location().offset(), entry, /* resent= */ true);
        }
      }
    }
    if (inFlightCount == 0) {
      missingIds = null;
      lossMarker = reportedLossMarker;
    }
    return null;
  }

  void completeEntry(ReadEntry read) {
    if (read.resent()) {
      inFlightCount--;
    } else {
      SpoolLog.completeEntry(read);
    }
  }

  private @Nullable LocatedEntry findEntry(Span span) throws IOException {
    if (span.startOffset() >= span.endOffset() || !log.containsFile(span.file())) {
      return null;
    }
    LocatedEntry next = log.findEntry(span.file(), span.startOffset());
    return next != null && next.location().offset() < span.endOffset() ? next : null;
  }

  private static List<Frame> listRetainedFrames(LogFile file, LocatedEntry located) {
    return located.entry().frames().stream().filter(frame -> !mayBeRefused(file, frame)).toList();
  }

  private static boolean mayBeRefused(LogFile file, Frame frame) {
    return file.itemizedSiteIds.contains(frame.siteId())
        ? file.refusedIds.listOverlaps(frame.getIds()).contains(frame.getIds())
        : file.refusedSiteIds.contains(frame.siteId());
  }

  private static void releaseEntries(LogFile file, long endOffset) {
    file.retainedOffset = Math.max(file.retainedOffset, endOffset);
  }
}
