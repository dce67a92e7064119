package io.tallystream.client;

import io.tallystream.client.SpoolLog.Position;
import io.tallystream.protocol.site.IdRange;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ids of acknowledged entries that a spool deleted before the cluster confirmed their
 * publication. They stay in its queries, so that the loss of such a record is reported.
 */
final class EvictedIds {
  /** Keeps the state within the disk space that the spool reserves. */
  private static final int MAX_STORED_RANGE_COUNT = 1024;

  /** Precedes every entry of this process. */
  private static final Position EARLIER_PROCESS = new Position(-1, 0);

  /**
   * What the spool's state holds.
   *
   * @param incomplete whether records were evicted whose ids are not among {@code ranges}
   * @param mayReuseIds whether the application may have chosen any id of {@code ranges}
   */
  record Stored(List<IdRange> ranges, boolean incomplete, boolean mayReuseIds) {
    static final Stored NONE =
        new Stored(List.of(), /* incomplete= */ false, /* mayReuseIds= */ false);
  }

  private IdRangeSet queriedIds = new IdRangeSet();
  private IdRangeSet laterIds = new IdRangeSet();
  private Position queriedPosition = Position.END;
  private Position laterPosition = Position.END;
  private Position endPosition = Position.START;
  private boolean queriedIdsMayBeReused;
  private boolean laterIdsMayBeReused;
  private boolean incomplete;
  private boolean incompleteUnreported;

  EvictedIds(Stored stored) {
    stored.ranges().forEach(range -> addEarlierRange(range, stored.mayReuseIds()));
    incomplete = stored.incomplete();
    incompleteUnreported = incomplete;
  }

  /** Adds ids that precede every entry of this process. */
  void addEarlierRange(IdRange range, boolean mayReuseIds) {
    addRange(range, mayReuseIds, EARLIER_PROCESS, Position.START);
  }

  /** Adds ids of the entry between {@code start} and {@code end}. */
  void addRange(IdRange range, boolean mayReuseIds, Position start, Position end) {
    if (laterIds.isFull()) {
      markIncomplete();
      return;
    }
    laterIds.addRange(range);
    laterIdsMayBeReused |= mayReuseIds;
    laterPosition = laterPosition.selectEarlier(start);
    endPosition = endPosition.selectLater(end);
  }

  /** Records that unconfirmed entries were given up without their ids. */
  void markIncomplete() {
    incomplete = true;
    incompleteUnreported = true;
  }

  /** Lets the next start forget {@link #isIncomplete}. Returns whether the state changes. */
  boolean markReported() {
    boolean wasUnreported = incompleteUnreported;
    incompleteUnreported = false;
    return wasUnreported;
  }

  /** Returns whether the application may have chosen any of the ids. */
  boolean mayReuseIds() {
    return queriedIdsMayBeReused || laterIdsMayBeReused;
  }

  boolean isIncomplete() {
    return incomplete;
  }

  /** Returns the position of the first unconfirmed entry, or {@link Position#END}. */
  Position getFirstPosition() {
    return queriedPosition.selectEarlier(laterPosition);
  }

  Position getEndPosition() {
    return endPosition;
  }

  /** Returns the ids for a new query. Call it only while no query awaits its answer. */
  List<IdRange> startQuery() {
    queriedIds = laterIds;
    queriedIdsMayBeReused = laterIdsMayBeReused;
    laterIdsMayBeReused = false;
    queriedPosition = laterPosition;
    laterIds = new IdRangeSet();
    laterPosition = Position.END;
    return queriedIds.listRanges();
  }

  /** Ends the query, and returns its evicted ids that are among {@code missingRanges}. */
  List<IdRange> applyAnswer(List<IdRange> missingRanges) {
    List<IdRange> lostRanges =
        missingRanges.stream().flatMap(range -> queriedIds.listOverlaps(range).stream()).toList();
    queriedIds = new IdRangeSet();
    queriedIdsMayBeReused = false;
    queriedPosition = Position.END;
    return lostRanges;
  }

  /** Gives up all ids, which the cluster that now answers never had. */
  void abandonIds() {
    if (!queriedIds.isEmpty() || !laterIds.isEmpty()) {
      markIncomplete();
    }
    var unusedIds = startQuery();
    var unusedLoss = applyAnswer(List.of());
  }

  Stored toStored() {
    return queriedIds.countRanges() + laterIds.countRanges() > MAX_STORED_RANGE_COUNT
        ? new Stored(List.of(), /* incomplete= */ true, /* mayReuseIds= */ false)
        : new Stored(
            Stream.concat(queriedIds.listRanges().stream(), laterIds.listRanges().stream())
                .toList(),
            incompleteUnreported,
            mayReuseIds());
  }
}
