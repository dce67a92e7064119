package io.tallystream.protocol.archive;

import io.tallystream.protocol.proto.ArchiveMove;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.Optional;

/** The markers of a store that its cluster has left. Every method blocks. */
public record ArchiveMoves(ObjectStore store) {
  /**
   * Throws {@link InvalidArchiveException} if the store no longer has the chain of {@code move}.
   */
  public void createMarker(ArchiveMove move) throws IOException {
    new ArchiveReader(store).checkPosition(move.getPosition());
    ArchiveObjects.createMessage(
        store,
        ArchiveLayout.MOVES.resolveChild(ArchiveLayout.formatNumber(move.getPosition().getIndex())),
        move);
  }

  /** Returns the move that has ended {@code timeline}, if there is one. */
  public Optional<ArchiveMove> findMove(int timeline) throws IOException {
    for (ObjectKey key : store.listObjects(ArchiveLayout.MOVES)) {
      Optional<ArchiveMove> move =
          ArchiveObjects.findMessage(store, key, ArchiveMove.parser())
              .filter(candidate -> candidate.getPosition().getTimeline() == timeline);
      if (move.isPresent()) {
        return move;
      }
    }
    return Optional.empty();
  }
}
