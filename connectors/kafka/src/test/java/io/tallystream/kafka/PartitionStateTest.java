package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.kafka.PartitionCursor.Continuity;
import io.tallystream.protocol.TimelineStatus;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class PartitionStateTest {
  private static final StoredPosition.Owner OWNER = new StoredPosition.Owner("cluster", "kafka");
  private static final int LAST_BATCH = 5000;

  /** Offset 10 b is acknowledged while batch b is the latest, so a later batch has its records. */
  @Property(tries = 40)
  void rewindsBeforeEveryLostBatchAndNotMuchFurther(
      @ForAll @IntRange(max = LAST_BATCH - 1) int ancestorBatch) {
    PartitionState state = createState(0, HistoryCheckpoints.EMPTY);
    OffsetAndMetadata commit = null;
    for (long batch = 1; batch <= LAST_BATCH; batch++) {
      commit = commitOffset(state, 10 * batch, createHistory(batch, batch));
    }
    assertThat(commit.metadata().length()).isLessThan(400);

    PartitionState resumed =
        createState(commit.offset(), StoredPosition.parseCommit(commit).checkpoints());
    assertThat(resumed.isContainedIn(createHistory(LAST_BATCH, LAST_BATCH + 9))).isTrue();
    TimelineStatus fork = createHistory(ancestorBatch, LAST_BATCH + 9);
    assertThat(resumed.isContainedIn(fork)).isFalse();
    resumed.rewindToAncestor(fork);
    long lostBatchCount = (long) LAST_BATCH - ancestorBatch;
    assertThat(resumed.getCursor().getOffset())
        .isBetween(
            10L * (ancestorBatch - 3 * lostBatchCount - 1), 10L * Math.max(0, ancestorBatch - 1));
  }

  @Test
  void keepsAnIdlePartitionsOffsetAcrossALaterFork() {
    PartitionState state = createState(0, HistoryCheckpoints.EMPTY);
    commitOffset(state, 7, createHistory(1, 1));
    OffsetAndMetadata commit = commitOffset(state, 7, createHistory(2, 2));
    assertThat(commitOffset(state, 7, createHistory(9, 9))).isEqualTo(commit);
    state.rewindToAncestor(createHistory(2, 5));
    assertThat(state.getCursor().getOffset()).isEqualTo(7);
  }

  @Test
  void recognizesALogThatNeverHadTheLastEpoch() {
    PartitionCursor cursor = createState(0, HistoryCheckpoints.EMPTY).getCursor();
    assertThat(cursor.checkFirstMessage(0, Optional.of(0))).isEqualTo(Continuity.CONTINUES);
    cursor.advanceTo(new OffsetAndMetadata(10, Optional.of(2), ""));
    assertThat(List.of(1, 2, 4, 4))
        .map(epoch -> cursor.checkFirstMessage(10, Optional.of(epoch)))
        .containsExactly(
            Continuity.DIVERGED,
            Continuity.CONTINUES,
            Continuity.REREAD_PREVIOUS,
            Continuity.CONTINUES);
    assertThat(List.of(1, 2, 3))
        .as("the epoch of the previous message")
        .map(epoch -> cursor.checkFirstMessage(9, Optional.of(epoch)))
        .containsExactly(Continuity.DIVERGED, Continuity.CONTINUES, Continuity.DIVERGED);
  }

  private static OffsetAndMetadata commitOffset(
      PartitionState state, long offset, TimelineStatus history) {
    state.getCursor().advanceTo(new OffsetAndMetadata(offset));
    state.setCommittable(state.getCursor().copyCursor());
    return state.createCommit(OWNER, history);
  }

  private static PartitionState createState(long offset, HistoryCheckpoints checkpoints) {
    PartitionCursor cursor = new PartitionCursor(new Uuid(12, 5), 0);
    cursor.seekTo(new OffsetAndMetadata(offset));
    return new PartitionState(new OffsetAuditor.Start(cursor, checkpoints, false, ""));
  }

  /** Branch -1 planned the batches up to {@code ancestorBatch}, and branch 2 the others. */
  private static TimelineStatus createHistory(long ancestorBatch, long batch) {
    return new TimelineStatus(
        "cluster",
        0,
        batch,
        batch == ancestorBatch ? -1 : 2,
        false,
        List.of(),
        "",
        List.of(new TimelineStatus.Branch(-1, ancestorBatch), new TimelineStatus.Branch(2, batch)));
  }
}
