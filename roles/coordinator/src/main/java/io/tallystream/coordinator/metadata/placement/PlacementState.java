package io.tallystream.coordinator.metadata.placement;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.proto.LedgerProcess;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.ShardPrimary;

/** The ledger's view: the nodes of each shard, and the process that runs each node. */
public final class PlacementState {
  private static final int MAX_VIEW_CHANGE_BYTES = 4096;

  private LedgerView ledgerView = LedgerView.getDefaultInstance();

  /** Returns whether {@code encoded} changes the ledger's view. It parses no large entry. */
  public static boolean isViewChange(ByteSlice encoded) {
    if (encoded.length() > MAX_VIEW_CHANGE_BYTES) {
      return false;
    }
    MetadataEntry entry = ByteStrings.parseMessage(MetadataEntry.parser(), encoded);
    return entry.hasShardPrimary() || entry.hasLedgerProcess();
  }

  public LedgerView getLedgerView() {
    return ledgerView;
  }

  public void applyProcess(LedgerProcess process) {
    ledgerView = LedgerViews.mergeProcess(ledgerView, process);
  }

  public void applyPrimary(ShardPrimary primary) {
    ledgerView = LedgerViews.mergePrimary(ledgerView, primary);
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.setLedgerView(ledgerView);
  }

  public void readSnapshot(MetadataSnapshot snapshot) {
    ledgerView = snapshot.getLedgerView();
  }
}
