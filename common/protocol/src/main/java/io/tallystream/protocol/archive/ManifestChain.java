package io.tallystream.protocol.archive;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;

/** Extends the hash chain of an archive. */
public final class ManifestChain {
  private ManifestChain() {}

  /** Returns the end of the chain whose last manifest is {@code manifest}. */
  public static ArchivePosition getPosition(ArchiveManifest manifest) {
    return ArchivePosition.newBuilder()
        .setIndex(manifest.getIndex())
        .setHash(ArchiveObjects.computeHash(ByteSlice.wrap(manifest.toByteArray())))
        .setTimeline(manifest.getTimeline())
        .setBatch(manifest.getBatch())
        .build();
  }

  /** Returns the id of the metadata log's branch that a restore starts with {@code claim}. */
  public static int getBranchId(ArchiveManifest claim) {
    return (int) claim.getClaim().getClaimantId() | 1;
  }

  /** Starts the manifest after {@code end}, with the timeline and the batch of {@code end}. */
  public static ArchiveManifest.Builder startManifest(
      ArchivePosition end, String clusterId, long timeMillis) {
    return ArchiveManifest.newBuilder()
        .setIndex(end.getIndex() + 1)
        .setPreviousHash(end.getHash())
        .setClusterId(clusterId)
        .setTimeline(end.getTimeline())
        .setBatch(end.getBatch())
        .setTimeMillis(timeMillis);
  }

  /**
   * Creates {@code manifest} unless its index is taken, and then the index's receipt. Blocks.
   *
   * @return the manifest that has the index now
   */
  public static ArchiveManifest createManifest(ObjectStore store, ArchiveManifest manifest)
      throws IOException {
    ArchiveManifest stored =
        ArchiveObjects.createMessage(
                store, ArchiveLayout.getManifestKey(manifest.getIndex()), manifest)
            ? manifest
            : new ArchiveReader(store).readManifest(manifest.getIndex());
    createReceipt(store, manifest.getIndex());
    return stored;
  }

  /** Records that the manifest {@code index} exists. It precedes the batch's publication. */
  public static void createReceipt(ObjectStore store, long index) throws IOException {
    store.createObject(ArchiveLayout.getReceiptKey(index), new byte[0]);
  }
}
