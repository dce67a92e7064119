package io.tallystream.ledger.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchSummary;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AuditRetentionTest {
  private static final long GIGABYTE = 1_000_000_000;
  private static final int SITE_COUNT = 40_000;
  private static final int BATCH_COUNT = 10;

  /** The rest of a summary, with the winners of 1,000 partitions. */
  private static final int DETAIL_BYTES = 4_000;

  /** Even sites are the worst case of 2 million records a second: each run takes two bytes. */
  @Test
  void defaultHolds100DaysOf40000Sites() {
    Random random = new Random(1);
    AuditState state = new AuditState(1);
    long[] sequences = new long[SITE_COUNT];
    long summaryBytes = 0;
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      RunList runs = new RunList();
      for (int site = 0; site < SITE_COUNT; site++) {
        int count = 35 + random.nextInt(31);
        runs.addRun(site, new Random(site).nextLong() >>> 24, sequences[site], count, 0);
        sequences[site] += count;
      }
      BatchSummary summary =
          BatchSummary.newBuilder().setCompactedRuns(state.compactRuns(runs, false)).build();
      state.applySummary(summary, new Columns(AuditSchemas.RUNS, 0));
      summaryBytes = summary.getSerializedSize();
    }
    long checkpointBytes =
        state.encodeCheckpoint().length() / LedgerSettings.AUDIT_CHECKPOINT_BATCHES.defaultValue();

    assertThat(Duration.ofDays(100).toSeconds() * (summaryBytes + checkpointBytes + DETAIL_BYTES))
        .isLessThan(LedgerSettings.AUDIT_BYTES.defaultValue());
  }

  @Test
  void stopsGrowingButDoesNotShrinkWhileTheDiskIsFourFifthsFull() {
    GrowthLimit limit = new GrowthLimit(500 * GIGABYTE);

    assertThat(limit.updateLimit(101 * GIGABYTE, 200 * GIGABYTE)).isEqualTo(GrowthLimit.UNLIMITED);
    assertThat(limit.updateLimit(99 * GIGABYTE, 202 * GIGABYTE)).isEqualTo(202 * GIGABYTE);
    assertThat(limit.updateLimit(10 * GIGABYTE, 201 * GIGABYTE)).isEqualTo(202 * GIGABYTE);
    assertThat(limit.updateLimit(101 * GIGABYTE, 203 * GIGABYTE)).isEqualTo(202 * GIGABYTE);
    assertThat(limit.updateLimit(125 * GIGABYTE, 202 * GIGABYTE)).isEqualTo(GrowthLimit.UNLIMITED);
  }

  @Test
  void allowsTheFormerDefaultOnAFullerDisk() {
    assertThat(new GrowthLimit(500 * GIGABYTE).updateLimit(50 * GIGABYTE, GIGABYTE))
        .isEqualTo(32 * GIGABYTE);
  }
}
