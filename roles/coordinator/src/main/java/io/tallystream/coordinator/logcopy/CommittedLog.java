package io.tallystream.coordinator.logcopy;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.LogPosition;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The latest snapshot and the recent committed entries, from which a leader fills the ledger nodes'
 * copies. It shares their arrays with the Raft log. Used on the main event loop.
 */
public final class CommittedLog {
  /** Orders logs by their timelines, and then by their batches. */
  public static final Comparator<LogPosition> POSITION_ORDER =
      Comparator.<LogPosition>comparingInt(position -> position.getMark().getHistoryNumber())
          .thenComparingLong(position -> position.getIntentMark().getBatch())
          .thenComparingLong(position -> position.getMark().getBatch());

  private static final int PAGE_BYTES = 1 << 20;

  private record Entry(ByteString encoded, TimelineMark previousMark, LogPosition end) {}

  /** {@code nextEntryNumber} counts the entries that were added before the snapshot. */
  private record Snapshot(List<ByteSlice> chunks, long nextEntryNumber) {}

  private final List<Entry> entries = new ArrayList<>();
  private long firstEntryNumber;
  private LogPosition end;
  private volatile Snapshot snapshot;

  CommittedLog(List<ByteSlice> snapshotChunks, LogPosition end) {
    snapshot = new Snapshot(snapshotChunks, 0);
    this.end = end;
  }

  /** Divides a log into pages that have only their content. */
  public static List<LogPage> createPages(List<ByteString> chunks, List<ByteString> entries) {
    List<LogPage> pages = new ArrayList<>();
    LogPage.Builder page = LogPage.newBuilder();
    long pageBytes = 0;
    for (int index = 0; index < chunks.size() + entries.size(); index++) {
      if (pageBytes >= PAGE_BYTES) {
        pages.add(page.build());
        page.clear();
        pageBytes = 0;
      }
      if (index < chunks.size()) {
        page.addSnapshotChunks(chunks.get(index));
        pageBytes += chunks.get(index).size();
      } else {
        page.addEntries(entries.get(index - chunks.size()));
        pageBytes += entries.get(index - chunks.size()).size();
      }
    }
    pages.add(page.build());
    return pages;
  }

  public LogPosition getEnd() {
    return end;
  }

  /** Returns a page of the entries after {@code mark}, unless the next one is not retained. */
  public Optional<LogPage> findNextPage(TimelineMark mark) {
    int index = findNextIndex(mark);
    if (index < 0 || index == entries.size()) {
      return Optional.empty();
    }
    LogPage.Builder page = LogPage.newBuilder().setPreviousMark(mark);
    for (long pageBytes = 0; index < entries.size() && pageBytes < PAGE_BYTES; index++) {
      Entry entry = entries.get(index);
      page.addEntries(entry.encoded()).setEnd(entry.end());
      pageBytes += entry.encoded().size();
    }
    return Optional.of(page.build());
  }

  /** Returns whether {@link #findNextPage} can bring a copy from {@code mark} to the end. */
  public boolean canContinue(TimelineMark mark) {
    return findNextIndex(mark) >= 0;
  }

  /**
   * Returns the pages of a base for the copy that ends at {@code copyEnd}. The base ends there too
   * if the copy can continue, and otherwise at the end of the log. It has no pages while the
   * snapshot is later than that, or no entry has a link.
   */
  public List<LogPage> createBase(LogPosition copyEnd, long baseId) {
    Snapshot latest = snapshot;
    int startIndex = (int) (latest.nextEntryNumber() - firstEntryNumber);
    int copyIndex = findNextIndex(copyEnd.getMark());
    int endIndex = copyIndex < 0 ? entries.size() : copyIndex;
    if (endIndex < startIndex || end.getMark().getEntryCount() == 0) {
      return List.of();
    }
    List<LogPage> pages =
        createPages(
            latest.chunks().stream().map(ByteStrings::wrapSlice).toList(),
            entries.subList(startIndex, endIndex).stream().map(Entry::encoded).toList());
    return IntStream.range(0, pages.size())
        .mapToObj(
            index ->
                pages.get(index).toBuilder()
                    .setPreviousMark(copyEnd.getMark())
                    .setEnd(copyIndex < 0 ? end : copyEnd)
                    .setBaseId(baseId)
                    .setBasePageIndex(index)
                    .setBasePageCount(pages.size())
                    .build())
        .toList();
  }

  void addEntry(ByteSlice encoded, LogPosition nextEnd) {
    entries.add(new Entry(ByteStrings.wrapSlice(encoded), end.getMark(), nextEnd));
    end = nextEnd;
  }

  /**
   * Returns the receiver of the chunks of a snapshot at the present end, which any thread may call.
   * The entries since the previous snapshot stay, for copies that lag.
   */
  Consumer<List<ByteSlice>> startSnapshot() {
    long retainedNumber = snapshot.nextEntryNumber();
    entries.subList(0, (int) (retainedNumber - firstEntryNumber)).clear();
    firstEntryNumber = retainedNumber;
    long nextEntryNumber = firstEntryNumber + entries.size();
    return chunks -> snapshot = new Snapshot(chunks, nextEntryNumber);
  }

  /** Returns -1 for an unknown mark. Entries of release 0.1 have no link, and so no mark. */
  private int findNextIndex(TimelineMark mark) {
    if (mark.getEntryCount() == 0) {
      return -1;
    }
    if (TimelineMarks.isSameEntry(mark, end.getMark())) {
      return entries.size();
    }
    int index = entries.size() - 1;
    while (index >= 0 && !TimelineMarks.isSameEntry(mark, entries.get(index).previousMark())) {
      index--;
    }
    return index;
  }
}
