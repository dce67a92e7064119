package io.tallystream.coordinator.metadata.disks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.DirectoryVersion;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.PossibleLoss;
import io.tallystream.protocol.proto.WorkerDisks;
import org.junit.jupiter.api.Test;

class WorkerDiskStateTest {
  private final WorkerDiskState state = new WorkerDiskState();

  @Test
  void recognizesLossOfLevel4RestoreAtLevel5() {
    applyChange(WorkerDisks.newBuilder().setPossibleLoss(PossibleLoss.newBuilder().setNumber(1)));
    assertThat(state.getRestoreLossNumber(4)).isZero();
    assertThat(state.mayLackFields(5)).isTrue();

    applyChange(WorkerDisks.newBuilder().setConfirmedSchemaLossNumber(1));
    assertThat(state.mayLackFields(5)).isFalse();
    assertThat(state.hasOpenRestoreLoss(5)).isTrue();

    applyChange(WorkerDisks.newBuilder().setDismissedLossNumber(1));
    assertThat(state.hasOpenRestoreLoss(5)).isFalse();
  }

  @Test
  void distinguishesLossOfDisksFromRestore() {
    applyChange(
        WorkerDisks.newBuilder()
            .setPossibleLoss(
                PossibleLoss.newBuilder()
                    .setNumber(1)
                    .addWorkers(DirectoryVersion.newBuilder().setWorkerName("worker-0"))));

    assertThat(state.hasOpenLoss()).isTrue();
    assertThat(state.hasOpenRestoreLoss(5)).isFalse();
  }

  private void applyChange(WorkerDisks.Builder change) {
    state.applyChange(change.build(), Membership.getDefaultInstance());
  }
}
