package io.tallystream.ledger.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.AuditBatchRange;
import io.tallystream.protocol.proto.AuditIndexUpdate;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.StoredAuditItem;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditIndexTest {
  /** The old holder carried the rejects of batch 1 into batch 2, and the new one into batch 3. */
  @Test
  void keepsRejectsThatAnotherHolderCarriedIntoAnotherBatch() {
    AuditIndex oldCopy = new AuditIndex();
    AuditIndex newHolder = new AuditIndex();
    for (AuditIndex index : List.of(oldCopy, newHolder)) {
      applyItems(index, 1, List.of(createRejects(1, AuditItem.Kind.REJECTS, 0)));
      applyItems(index, 2, List.of(createRejects(2, AuditItem.Kind.REJECTS, 0)));
    }
    applyItems(oldCopy, 2, listCarriedItems(oldCopy, 1, 2));
    applyItems(oldCopy, 3, List.of());
    applyItems(newHolder, 3, listCarriedItems(newHolder, 1, 3));

    List<StoredAuditItem> items = listCarriedItems(newHolder, 2, 4);
    applyItems(newHolder, 4, items);
    applyItems(oldCopy, 4, items);

    assertThat(newHolder.rejectBytesByBatch).containsOnlyKeys(3L, 4L);
    assertThat(oldCopy.rejectBytesByBatch).containsOnlyKeys(2L, 4L);
    AuditIndex reopened = new AuditIndex();
    reopened.applyUpdate(oldCopy.toImage());
    assertThat(reopened.rejectBytesByBatch).isEqualTo(oldCopy.rejectBytesByBatch);
  }

  private static void applyItems(AuditIndex index, long batch, List<StoredAuditItem> items) {
    index.applyUpdate(
        AuditIndexUpdate.newBuilder()
            .setFormatVersion(AuditIndex.FORMAT_VERSION)
            .setLastBatch(batch)
            .setCarriedBatch(batch)
            .addAllAddedItems(items)
            .build());
  }

  private static List<StoredAuditItem> listCarriedItems(
      AuditIndex index, long source, long target) {
    return List.of(
        createRejects(target, AuditItem.Kind.CARRIED_REJECTS, (int) source),
        StoredAuditItem.newBuilder()
            .setBatch(target)
            .setKind(AuditItem.Kind.CARRIED_REJECTS_VALUE)
            .setReplacedBatches(
                AuditBatchRange.newBuilder()
                    .setFirstBatch(source)
                    .setLastBatch(source)
                    .addRejectHashes(index.hashRejects(source)))
            .build());
  }

  private static StoredAuditItem createRejects(long batch, AuditItem.Kind kind, int checksum) {
    return StoredAuditItem.newBuilder()
        .setBatch(batch)
        .setKind(kind.getNumber())
        .setChecksum(checksum)
        .setPayload(RecordReference.newBuilder().setLength(24))
        .build();
  }
}
