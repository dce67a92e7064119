package io.tallystream.coordinator.log;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.RaftLogOrigin;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A replicated log of opaque entries. All calls and callbacks happen on the main event loop. */
public interface MetadataLog {
  /**
   * The replicated state. It starts empty in every process and changes only through these calls.
   * The work that they return runs on the state thread, one at a time and in the order of the
   * calls.
   */
  interface StateMachine {
    /**
     * Returns the slow part of applying the next committed entry, if it has one. That work must
     * change nothing that the main loop reads before {@link #applyEntry}, which follows it.
     */
    Optional<Runnable> prepareEntry(ByteSlice entry);

    /** Applies the next committed entry. */
    void applyEntry(ByteSlice entry);

    /**
     * Returns the work that encodes the state after the last applied entry, in chunks of a few MiB.
     * Entries without a preparation may be applied while it runs.
     */
    Supplier<List<ByteSlice>> captureSnapshot();

    /**
     * Decodes an image from {@link #captureSnapshot} on the state thread, and returns the action
     * that replaces the state by it.
     */
    Runnable loadSnapshot(List<ByteSlice> chunks);

    /** This node leads term {@code epoch} and has applied every entry of earlier terms. */
    void startLeading(long epoch);

    /** This node no longer leads; precedes any other {@link #startLeading} or foreign entry. */
    void stopLeading();

    /** A heartbeat of the leader is overdue, so an election may follow. Called once per silence. */
    default void handleLeaderSilence() {}

    default LogTimeline createLogTimeline() {
      return new LogTimeline() {};
    }
  }

  /**
   * What this member knows about the group.
   *
   * @param caughtUp whether the restart gate is open and the log has reached its floor
   * @param awaitedMembers the members whose answer the restart gate still needs
   * @param laggingMembers on the leader, the members that are unreachable or have not caught up
   * @param readFailure the read error, while unreadable entries keep the restart gate closed
   */
  record Status(
      Optional<String> leader,
      long term,
      boolean caughtUp,
      List<String> awaitedMembers,
      List<String> laggingMembers,
      Optional<String> readFailure) {}

  /** Recovers the local log and joins the group. */
  void start(StateMachine stateMachine);

  /**
   * Appends {@code entry} if this node leads. {@code onResult} receives true after the entry was
   * committed and applied here, and false if the outcome is unknown.
   */
  void appendEntry(ByteSlice entry, Consumer<Boolean> onResult);

  /** Passes true if a quorum confirmed, after this call, that this node leads its current epoch. */
  void confirmLeadership(Consumer<Boolean> onResult);

  /**
   * Passes true if this member has caught up since its start, and has applied every entry that
   * {@code filter} accepts and that it stored before this call, committed or not. It needs no
   * leader. The filter runs on another thread.
   */
  void confirmApplied(Predicate<ByteSlice> filter, Consumer<Boolean> onResult);

  /** Makes a follower that knows a leader depose it. Any member may win the election. */
  void startElection();

  /**
   * Lets this start of the member join the group without the answers of {@code peerNames}. Neither
   * the membership nor the quorum changes.
   *
   * @return why this is refused, or empty
   */
  Optional<String> resumeWithout(List<String> peerNames);

  /** On the leader, returns the best origin that the logs of a majority of the members have. */
  RaftLogOrigin getMajorityOrigin();

  /**
   * Records that this leader's log has lost no committed entry. Its origin, and that of each member
   * that catches up with it, is then verified until that member's next start.
   */
  void markVerified();

  /** Returns the last batch that the log had at this start, whether or not it is applied. */
  TimelineMark getRecoveredAllocationMark();

  Status getStatus();
}
