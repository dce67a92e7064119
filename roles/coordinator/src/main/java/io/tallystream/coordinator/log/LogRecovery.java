package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RaftEntry;
import io.tallystream.protocol.proto.RaftLogRecord;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftTermState;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.UnreadableDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays the log files. A lost record may have replaced earlier entries, so only the entries after
 * the last loss are kept. The result is a state that the member once had, which the restart gate
 * treats like any old disk.
 */
final class LogRecovery implements RecordLog.Visitor {
  /** Has consecutive indexes. A reset appears as an entry without a payload at list index 0. */
  private final List<RaftEntry> entries = new ArrayList<>();

  private final NavigableMap<Long, Long> maxIndexByFileId = new TreeMap<>();
  private RaftTermState termState = RaftTermState.getDefaultInstance();
  private long lastSequence;
  private long endMarkerFileId = -1;
  private boolean tailDamaged;
  private @Nullable UnreadableDataException readFailure;

  @Override
  public void visitRecord(RecordLocation location, ByteSlice payload) {
    RaftLogRecord record = ByteStrings.parseMessage(RaftLogRecord.parser(), payload);
    if (record.getSequence() != lastSequence + 1 || record.hasReset()) {
      entries.clear();
    }
    lastSequence = record.getSequence();
    tailDamaged = false;
    maxIndexByFileId.merge(location.fileId(), getIndex(record), Math::max);
    if (record.hasTermState()) {
      termState = record.getTermState();
    } else if (record.hasReset()) {
      entries.add(RaftEntry.newBuilder().setPosition(record.getReset()).build());
    } else {
      long offset = getOffset(getIndex(record));
      int retainedCount = offset >= 0 && offset <= entries.size() ? (int) offset : 0;
      entries.subList(retainedCount, entries.size()).clear();
      entries.add(record.getEntry());
    }
  }

  @Override
  public void handleDamage(RecordLog.Damage damage) {
    tailDamaged = true;
  }

  @Override
  public void visitEndMarker(long fileId) {
    endMarkerFileId = fileId;
  }

  @Override
  public void handleBadSector(long fileId, UnreadableDataException failure) {
    // handleDamage has reported the records that were lost before a readable end marker.
    tailDamaged |= fileId != endMarkerFileId;
    readFailure = failure;
  }

  Optional<UnreadableDataException> findReadFailure() {
    return Optional.ofNullable(readFailure);
  }

  /** Returns the log index that {@code record} refers to, or 0. */
  static long getIndex(RaftLogRecord record) {
    return (record.hasReset() ? record.getReset() : record.getEntry().getPosition()).getIndex();
  }

  /** Returns the entries after {@code position}, provided that the log contains that position. */
  Optional<List<RaftEntry>> findEntriesAfter(RaftPosition position) {
    long offset = getOffset(position.getIndex());
    if (offset < 0
        || offset >= entries.size()
        || !entries.get((int) offset).getPosition().equals(position)) {
      return Optional.empty();
    }
    return Optional.of(List.copyOf(entries.subList((int) offset + 1, entries.size())));
  }

  /** Returns whether entries after the snapshot at {@code position} existed and are unusable. */
  boolean hasLostEntries(RaftPosition position) {
    return tailDamaged
        || (findEntriesAfter(position).isEmpty()
            && (readFailure != null
                || maxIndexByFileId.values().stream()
                    .anyMatch(index -> index > position.getIndex())));
  }

  RaftTermState getTermState() {
    return termState;
  }

  long getLastSequence() {
    return lastSequence;
  }

  NavigableMap<Long, Long> getMaxIndexByFileId() {
    return maxIndexByFileId;
  }

  private long getOffset(long index) {
    return entries.isEmpty() ? -1 : index - entries.get(0).getPosition().getIndex();
  }
}
