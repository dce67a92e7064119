package io.tallystream.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.audit.StoredAudit;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineSnapshot;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The resolution of a fork loses no open reject, although their batches have expired. */
class AuditTruncationTest {
  private static final long LAST_BATCH = 40;

  @ParameterizedTest
  @ValueSource(longs = {0, 5, 30, 33, 36, 39})
  void keepsOrExportsEveryOpenReject(long loggedBatch) {
    LedgerFixture ledger =
        new LedgerFixture(1, 1, Map.of(LedgerSettings.AUDIT_BYTES.name(), 2000L));
    for (long batch = 1; batch <= LAST_BATCH; batch++) {
      ledger.publishThrough(batch);
      ledger.simulator.runFor(600);
    }
    List<Long> exported = new ArrayList<>();
    List<Long> kept = new ArrayList<>();
    List<Long> lastBatches = new ArrayList<>();
    ledger.getHost("ledger-0").killProcess();
    ledger
        .getHost("ledger-0")
        .startProcess(
            environment -> {
              try {
                StoredAudit.visitAbandonedBatches(
                    environment.getDisk(),
                    0,
                    mark -> mark.getBatch() <= loggedBatch,
                    (mark, summary, runs, rejects) ->
                        rejects.forEach(entry -> exported.add(entry.getBatch())));
                lastBatches.add(truncateStore(environment.getDisk(), loggedBatch, kept));
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
    ledger.simulator.runUntil("the truncation", 60_000, () -> !lastBatches.isEmpty());

    long lastBatch = lastBatches.get(0);
    assertThat(lastBatch).isIn(loggedBatch < 36 ? 0L : loggedBatch, loggedBatch);
    for (long batch : LongStream.rangeClosed(1, LAST_BATCH).toArray()) {
      assertThat(batch <= lastBatch ? kept : exported).contains(batch);
    }
  }

  /**
   * Returns the last batch that remains, and adds the batch of each remaining reject to {@code
   * kept}.
   */
  private static long truncateStore(Disk disk, long loggedBatch, List<Long> kept)
      throws IOException {
    try (AuditStore store = openStore(disk)) {
      store.truncateBatches(
          AuditTruncation.newBuilder()
              .setLastMark(store.getPosition().getMark())
              .setTimeline(
                  TimelineSnapshot.newBuilder()
                      .addBranches(TimelineBranch.newBuilder().setLastBatch(loggedBatch)))
              .setLoggedBatch(loggedBatch)
              .build());
    }
    try (AuditStore store = openStore(disk)) {
      for (long batch = store.findRejectBatch(1);
          batch != 0;
          batch = store.findRejectBatch(batch + 1)) {
        store.readRejects(batch, true, true).stream()
            .map(PartitionRows::getBatch)
            .forEach(kept::add);
      }
      return store.getPosition().getBatch();
    }
  }

  private static AuditStore openStore(Disk disk) throws IOException {
    return AuditStore.openStore(
        new StoreContext(disk, new Metrics(), Long.MAX_VALUE, 0), 0, Long.MAX_VALUE);
  }
}
