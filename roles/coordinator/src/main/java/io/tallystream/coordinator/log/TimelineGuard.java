package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.metadata.timelines.StoredTimeline;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RaftEntry;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftProbeResponse;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps Raft from joining two timelines, whose terms and indexes are not comparable. A member
 * follows or elects only a peer that has shown, since that peer's start, that it has the member's
 * committed entries. Within one timeline, every peer that can lead has them.
 */
final class TimelineGuard {
  private final RaftGroup group;
  private final LogTimeline timeline;
  private final long startNonce;
  private final StoredTimeline stored;

  /** The entries that this start has recovered or received, whether or not they are applied yet. */
  private final Map<Integer, Long> entryCountsByBranch;

  private final Map<String, Long> confirmedNoncesByPeer = new HashMap<>();
  private final Set<String> probeTargets = new TreeSet<>();
  private final Set<String> peersWithLaterTimeline = new HashSet<>();
  private int comparedBranchId;

  TimelineGuard(
      RaftGroup group, LogTimeline timeline, LogStore.Recovered recovered, long startNonce) {
    this.group = group;
    this.timeline = timeline;
    this.startNonce = startNonce;
    stored =
        timeline.readStoredTimeline(
            recovered.snapshot().chunks().stream().map(ByteStrings::toSlice).toList(),
            recovered.entries().stream()
                .filter(RaftEntry::hasPayload)
                .map(entry -> ByteStrings.toSlice(entry.getPayload()))
                .toList());
    entryCountsByBranch = new HashMap<>(stored.entryCountsByBranch());
  }

  long getStartNonce() {
    return startNonce;
  }

  TimelineMark getRecoveredAllocationMark() {
    return stored.allocationMark();
  }

  TimelineMark getCommittedMark() {
    return timeline.hasApplied(stored.committedMark())
        ? timeline.getAppliedMark()
        : stored.committedMark();
  }

  /** Returns the peers that must be compared, which all are again after each new branch. */
  List<String> listProbeTargets() {
    int branchId = getCommittedMark().getBranchId();
    if (branchId != comparedBranchId) {
      comparedBranchId = branchId;
      probeTargets.addAll(group.listPeerNames());
    }
    return List.copyOf(probeTargets);
  }

  /** Returns false for a message of a leader or candidate that may have another timeline. */
  boolean admitMessage(String sender, RaftMessage message) {
    if (Objects.equals(confirmedNoncesByPeer.get(sender), message.getStartNonce())) {
      return true;
    }
    if (getCommittedMark().getEntryCount() == 0) {
      confirmedNoncesByPeer.put(sender, message.getStartNonce());
      return true;
    }
    probeTargets.add(sender);
    return switch (message.getBodyCase()) {
      case APPEND, SNAPSHOT_CHUNK, PING, PRE_VOTE_REQUEST, VOTE_REQUEST -> false;
      default -> true;
    };
  }

  boolean hasLaterTimeline(String peerName) {
    return peersWithLaterTimeline.contains(peerName);
  }

  void recordEntry(ByteSlice entry) {
    TimelineLink link = timeline.readLink(entry);
    entryCountsByBranch.merge(
        link.getBranchId(),
        link.getPreviousBranchId() == link.getBranchId() ? link.getPreviousEntryCount() + 1 : 1,
        Math::max);
  }

  /** Compares the mark of a probe with this member's log. */
  RaftProbeResponse.Builder answerProbe(String sender, RaftMessage probe) {
    TimelineMark mark = probe.getProbe().getMark();
    timeline.handlePeerMark(sender, mark);
    return RaftProbeResponse.newBuilder()
        .setProbeStartNonce(probe.getStartNonce())
        .setHistoryNumber(getCommittedMark().getHistoryNumber())
        .setContainsMark(
            mark.getEntryCount() <= entryCountsByBranch.getOrDefault(mark.getBranchId(), 0L)
                || timeline.hasApplied(mark));
  }

  /**
   * Records a response to a probe of this start.
   *
   * @param joined whether the log may have changed since the start
   * @return whether a leader or a majority has resolved a fork without this member's log
   */
  boolean handleResponse(String sender, RaftMessage message, boolean joined) {
    RaftProbeResponse response = message.getProbeResponse();
    if (response.getContainsMark()) {
      confirmedNoncesByPeer.put(sender, message.getStartNonce());
      probeTargets.remove(sender);
    } else {
      confirmedNoncesByPeer.remove(sender);
      probeTargets.add(sender);
    }
    // The tail after the committed mark may be abandoned too, with terms that were used again.
    boolean hasLaterTimeline =
        response.getContainsMark()
            ? !joined && response.getHistoryNumber() > stored.historyNumber()
            : response.getHistoryNumber() > getCommittedMark().getHistoryNumber();
    if (!hasLaterTimeline) {
      peersWithLaterTimeline.remove(sender);
      return false;
    }
    peersWithLaterTimeline.add(sender);
    return response.getLeading() || 2 * peersWithLaterTimeline.size() > group.memberNames().size();
  }
}
