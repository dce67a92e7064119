package io.tallystream.coordinator.log;

import io.microraft.model.log.BaseLogEntry;
import io.tallystream.protocol.proto.RaftPosition;
import java.util.Comparator;

/** Creates and compares log positions. */
final class Positions {
  static final RaftPosition ZERO = RaftPosition.getDefaultInstance();

  /** The order in which Raft considers one log more up to date than another. */
  static final Comparator<RaftPosition> ORDER =
      Comparator.comparingInt(RaftPosition::getTerm).thenComparingLong(RaftPosition::getIndex);

  private Positions() {}

  static RaftPosition createPosition(int term, long index) {
    return RaftPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  static RaftPosition getPosition(BaseLogEntry entry) {
    return createPosition(entry.getTerm(), entry.getIndex());
  }

  static boolean isBefore(RaftPosition first, RaftPosition second) {
    return ORDER.compare(first, second) < 0;
  }
}
