package io.tallystream.ledger.logcopy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.ledger.store.Resources;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.LogCopyResponse;
import io.tallystream.protocol.proto.LogCopyStatus;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.LogPosition;
import io.tallystream.protocol.proto.TimelineFence;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.UnreadableDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a log copy. Its end only moves forward, except that damage shortens it at the next
 * opening. All calls block and come from one thread; after an exception, the instance is closed.
 */
public final class LogCopyStore implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCopyStore.class);
  private static final String TIMELINE_FILE = "metadata-copy-timeline";
  private static final long MAX_READ_BYTES = 1 << 20;

  /** The pages of one base, which have a file to themselves. */
  private record Base(long id, LogPosition end, List<RecordLocation> locations) {
    static Base createBase(LogPage firstPage) {
      return new Base(firstPage.getBaseId(), firstPage.getEnd(), new ArrayList<>());
    }

    boolean isNextPage(LogPage page) {
      return page.getBaseId() == id && page.getBasePageIndex() == locations.size();
    }
  }

  private record AppendedPage(LogPosition end, RecordLocation location) {}

  private final Disk disk;
  private final Resources resources;
  private final RecordLog baseFiles;
  private final RecordLog entryFiles;
  private final List<AppendedPage> appendedPages = new ArrayList<>();
  private Base base = Base.createBase(LogPage.getDefaultInstance());

  /** The latest base of which a page has arrived. Once it is complete, it is {@link #base}. */
  private Base incomingBase = base;

  private long baseBytes;
  private long appendedBytes;
  private TimelineFence fence;

  private LogCopyStore(Disk disk, long randomSeed, Resources resources) throws IOException {
    this.disk = disk;
    this.resources = resources;
    fence = readFence(disk);
    baseFiles =
        resources.addResource(
            openFiles(disk, "metadata-copy-base", randomSeed, this::recoverBasePage));
    entryFiles =
        resources.addResource(
            openFiles(disk, "metadata-copy-entries", ~randomSeed, this::addPageIfNext));
  }

  /** Recovers or creates the copy. {@code randomSeed} must differ at every opening. */
  public static LogCopyStore openStore(Disk disk, long randomSeed) throws IOException {
    return Resources.openWith(resources -> new LogCopyStore(disk, randomSeed, resources));
  }

  /** Executes {@code request}. Its effect is durable when this returns. */
  public LogCopyResponse handleRequest(LogCopyRequest request) throws IOException {
    LogCopyResponse.Builder response = LogCopyResponse.newBuilder();
    LogPage page = request.getPage();
    boolean accepted =
        switch (request.getBodyCase()) {
          case PAGE ->
              request.getTimeline() >= getTimeline()
                  && (page.getBaseId() == 0 ? appendEntries(page) : appendBasePage(page));
          case FENCE -> raiseTimeline(request.getFence());
          case READ_CURSOR -> {
            boolean current = request.getReadCursor().getBaseId() == base.id();
            if (current) {
              response.addAllPages(
                  readPages(request.getReadCursor().getPageIndex(), MAX_READ_BYTES));
            }
            yield current;
          }
          case BODY_NOT_SET -> true;
        };
    return response.setAccepted(accepted).setStatus(getStatus()).build();
  }

  public LogCopyStatus getStatus() {
    return LogCopyStatus.newBuilder()
        .setEnd(getEnd())
        .setFence(fence)
        .setBaseId(base.id())
        .setBaseBytes(baseBytes)
        .setAppendedBytes(appendedBytes)
        .build();
  }

  /** Returns the pages from {@code firstIndex} on, up to the one that reaches {@code maxBytes}. */
  public List<LogPage> readPages(int firstIndex, long maxBytes) throws IOException {
    List<LogPage> pages = new ArrayList<>();
    int baseCount = base.locations().size();
    long byteCount = 0;
    for (int index = firstIndex;
        index >= 0 && index < baseCount + appendedPages.size() && byteCount < maxBytes;
        index++) {
      ByteSlice encoded =
          index < baseCount
              ? baseFiles.readRecord(base.locations().get(index))
              : entryFiles.readRecord(appendedPages.get(index - baseCount).location());
      pages.add(ByteStrings.parseMessage(LogPage.parser(), encoded));
      byteCount += encoded.length();
    }
    return pages;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private LogPosition getEnd() {
    return appendedPages.isEmpty() ? base.end() : appendedPages.get(appendedPages.size() - 1).end();
  }

  private int getTimeline() {
    return Math.max(fence.getTimeline(), getEnd().getMark().getHistoryNumber());
  }

  private boolean raiseTimeline(TimelineFence next) throws IOException {
    if (next.getTimeline() > getTimeline()) {
      AtomicFiles.writeFile(disk, TIMELINE_FILE, ByteSlice.wrap(next.toByteArray()));
      fence = next;
    }
    return fence.equals(next);
  }

  private boolean continuesCopy(LogPage page) {
    return TimelineMarks.isSameEntry(page.getPreviousMark(), getEnd().getMark());
  }

  private boolean appendEntries(LogPage page) throws IOException {
    if (base.id() == 0 || !continuesCopy(page)) {
      return false;
    }
    RecordLocation location = entryFiles.appendRecord(ByteSlice.wrap(page.toByteArray()));
    entryFiles.sync();
    addPageIfNext(location, page);
    return true;
  }

  private void addPageIfNext(RecordLocation location, LogPage page) {
    if (continuesCopy(page)) {
      appendedPages.add(new AppendedPage(page.getEnd(), location));
      appendedBytes += location.length();
    }
  }

  /**
   * A base must end at a stored page, so that the later pages stay, or replace the very end that
   * its sender found in its own log. A delayed or foreign base thus never shortens the copy.
   */
  private boolean appendBasePage(LogPage page) throws IOException {
    int replacedCount =
        IntStream.rangeClosed(1, appendedPages.size())
            .filter(
                count ->
                    TimelineMarks.isSameEntry(
                        appendedPages.get(count - 1).end().getMark(), page.getEnd().getMark()))
            .findFirst()
            .orElse(continuesCopy(page) ? appendedPages.size() : -1);
    if (replacedCount < 0) {
      return false;
    }
    if (page.getBasePageIndex() == 0 && page.getBaseId() != incomingBase.id()) {
      incomingBase = Base.createBase(page);
      deleteOtherFiles(baseFiles, base.locations());
    }
    if (!incomingBase.isNextPage(page)) {
      return page.getBaseId() == incomingBase.id()
          && page.getBasePageIndex() < incomingBase.locations().size();
    }
    incomingBase.locations().add(baseFiles.appendRecord(ByteSlice.wrap(page.toByteArray())));
    // One sync of a large base would delay the syncs that publication waits for.
    baseFiles.sync();
    if (incomingBase.locations().size() == page.getBasePageCount()) {
      installBase(replacedCount);
      deleteOtherFiles(baseFiles, base.locations());
      deleteOtherFiles(entryFiles, appendedPages.stream().map(AppendedPage::location).toList());
    }
    return true;
  }

  private void recoverBasePage(RecordLocation location, LogPage page) {
    if (page.getBasePageIndex() == 0) {
      incomingBase = Base.createBase(page);
    }
    if (incomingBase.isNextPage(page)) {
      incomingBase.locations().add(location);
      if (incomingBase.locations().size() == page.getBasePageCount()) {
        installBase(0);
      }
    }
  }

  private void installBase(int replacedPageCount) {
    base = incomingBase;
    appendedPages.subList(0, replacedPageCount).clear();
    baseBytes = base.locations().stream().mapToLong(RecordLocation::length).sum();
    appendedBytes = appendedPages.stream().mapToLong(page -> page.location().length()).sum();
  }

  private static void deleteOtherFiles(RecordLog files, List<RecordLocation> retained)
      throws IOException {
    files.startNewFile();
    for (long fileId : files.listFileIds()) {
      if (fileId != files.getActiveFileId()
          && retained.stream().noneMatch(location -> location.fileId() == fileId)) {
        files.deleteFile(fileId);
      }
    }
  }

  /** A page that follows a lost one continues nothing, so damage needs no handling of its own. */
  private static RecordLog openFiles(
      Disk disk, String prefix, long randomSeed, BiConsumer<RecordLocation, LogPage> onPage)
      throws IOException {
    return RecordLog.openLog(
        disk,
        new RecordLog.Options(prefix, Long.MAX_VALUE, 0),
        randomSeed,
        new RecordLog.Visitor() {
          @Override
          public void visitRecord(RecordLocation location, ByteSlice payload) {
            onPage.accept(location, ByteStrings.parseMessage(LogPage.parser(), payload));
          }

          @Override
          public void handleDamage(RecordLog.Damage damage) {
            LOGGER.warn("{} has {}; the leader will send what is lost", prefix, damage);
          }

          @Override
          public void handleBadSector(long fileId, UnreadableDataException failure) {
            LOGGER.warn("{}; the leader will send what is lost", failure.getMessage());
          }
        });
  }

  private static TimelineFence readFence(Disk disk) throws IOException {
    try {
      return AtomicFiles.readFile(disk, TIMELINE_FILE)
          .map(content -> ByteStrings.parseMessage(TimelineFence.parser(), content))
          .orElse(TimelineFence.getDefaultInstance());
    } catch (CorruptDataException damage) {
      LOGGER.warn("Only the copied entries show this node's timeline: {}", damage.getMessage());
      return TimelineFence.getDefaultInstance();
    }
  }
}
