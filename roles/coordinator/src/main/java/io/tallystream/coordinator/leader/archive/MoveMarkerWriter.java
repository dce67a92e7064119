package io.tallystream.coordinator.leader.archive;

import io.tallystream.protocol.archive.ArchiveMoves;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.proto.ArchiveMove;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Marks and claims each former store once it answers, so that neither a restore nor a rolled-back
 * cluster takes it for the current one.
 */
final class MoveMarkerWriter {
  private static final long RETRY_MILLIS = Duration.ofSeconds(30).toMillis();

  private final ArchiveContext context;
  private final Map<ArchiveMove, Long> nextAttemptMillisByMove = new HashMap<>();

  MoveMarkerWriter(ArchiveContext context) {
    this.context = context;
  }

  void writeDueMarkers() {
    for (ArchiveMove move : context.getArchive().getMoves()) {
      if (context.getMonotonicMillis()
          >= nextAttemptMillisByMove.getOrDefault(move, Long.MIN_VALUE)) {
        nextAttemptMillisByMove.put(move, Long.MAX_VALUE);
        writeMarker(move);
      }
    }
  }

  private void writeMarker(ArchiveMove move) {
    int historyNumber = context.metadata().getTimeline().getResolution().getHistoryNumber();
    String clusterId = context.state().cluster.clusterId();
    long timeMillis = context.getPlanTimeMillis();
    context.submitTask(
        move.getFormerUrl(),
        store -> {
          try {
            ArchiveMoves moves = new ArchiveMoves(store);
            moves.createMarker(move, clusterId);
            moves.createClaim(move, historyNumber, timeMillis);
          } catch (InvalidArchiveException reused) {
            // The store was emptied, holds another archive, or lacks the end that a claim would
            // follow.
          }
          return move;
        },
        finished -> {},
        error -> nextAttemptMillisByMove.put(move, context.getMonotonicMillis() + RETRY_MILLIS));
  }
}
