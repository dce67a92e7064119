package io.tallystream.ledger.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskShortageTest {
  private static final long MIB = 1 << 20;

  /** The trail takes a third of what each batch writes, and the disk is far below the reserve. */
  @Test
  void findsAShortageBeforeASmallDiskFillsInFiftyBatches() {
    DiskShortage shortage = new DiskShortage(32 * MIB);
    int batch = 1;
    while (!shortage.addSample((150 - 3L * batch) * MIB, batch * MIB)) {
      batch++;
    }

    assertThat(batch).isBetween(38, 48);
  }
}
