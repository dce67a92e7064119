package io.tallystream.protocol.archive;

import io.tallystream.protocol.proto.ArchiveClaim;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchiveMove;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The markers of a store that its cluster has left. Every method blocks. */
public record ArchiveMoves(ObjectStore store) {
  /**
   * Throws {@link InvalidArchiveException} if the store has neither the chain of {@code move} nor
   * an earlier state of it.
   */
  public void createMarker(ArchiveMove move, String clusterId) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    ArchiveManifest last = reader.readManifest(reader.findLastIndex());
    // If the cluster has reused the store, its chain has no batch from before the move.
    if (!last.getClusterId().equals(clusterId)
        || !last.hasArchivedBatch()
        || last.getBatch() >= move.getPosition().getBatch()) {
      reader.checkPosition(move.getPosition());
    }
    ArchiveObjects.createMessage(store, getKey(ArchiveLayout.MOVES, move), move);
  }

  /**
   * Ends the timeline of {@code move} with a claim, unless one follows it already. The claim fences
   * a cluster that is rolled back to before the move. Throws {@link InvalidArchiveException} if the
   * store lacks the move's position.
   *
   * @param historyNumber that of the cluster's latest fork resolution, which the claim must exceed
   */
  public void createClaim(ArchiveMove move, int historyNumber, long timeMillis) throws IOException {
    ArchiveReader reader = new ArchiveReader(store);
    ArchivePosition end = move.getPosition();
    reader.checkPosition(end);
    ArchiveManifest first = reader.readManifest(0);
    // A restore derives a branch id from claimantId, so it must differ from that of other claims.
    long claimantId = end.getHash().asReadOnlyByteBuffer().getLong();
    ArchiveClaim claim =
        first.getClaim().toBuilder()
            .setClaimantId(claimantId)
            .setNextUrl(move.getNextUrl())
            .build();
    while (true) {
      ArchiveManifest next =
          ManifestChain.createManifest(
              store,
              ManifestChain.startManifest(end, first.getClusterId(), timeMillis)
                  .setTimeline(Math.max(end.getTimeline(), historyNumber) + 1)
                  .setClaim(claim)
                  .build());
      if (next.hasClaim()) {
        return;
      }
      end = ManifestChain.getPosition(next);
    }
  }

  /** Returns the moves that no restore has ignored, oldest first. */
  public List<ArchiveMove> listMoves() throws IOException {
    List<ArchiveMove> moves = new ArrayList<>();
    for (ObjectKey key : store.listObjects(ArchiveLayout.MOVES)) {
      ArchiveObjects.findMessage(store, key, ArchiveMove.parser()).ifPresent(moves::add);
    }
    List<ObjectKey> ignoredKeys = store.listObjects(ArchiveLayout.IGNORED_MOVES);
    moves.removeIf(move -> ignoredKeys.contains(getKey(ArchiveLayout.IGNORED_MOVES, move)));
    return moves;
  }

  /** Voids the markers. It deletes none, because each new leader would create them again. */
  public void voidMarkers() throws IOException {
    for (ArchiveMove move : listMoves()) {
      store.createObject(getKey(ArchiveLayout.IGNORED_MOVES, move), new byte[0]);
    }
  }

  private static ObjectKey getKey(ObjectKey parent, ArchiveMove move) {
    return parent.resolveChild(ArchiveLayout.formatNumber(move.getPosition().getIndex()));
  }
}
