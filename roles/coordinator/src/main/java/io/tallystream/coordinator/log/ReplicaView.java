package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftPosition;
import java.util.Optional;

/**
 * The replica's state after a step. It covers every message that the member has sent.
 *
 * @param leadingEpoch the term that this member leads and has committed an entry of, or 0
 */
record ReplicaView(
    int term, Optional<String> leader, RaftPosition lastEntry, long commitIndex, int leadingEpoch) {
  boolean isLedBy(String memberName) {
    return leader.filter(memberName::equals).isPresent();
  }
}
