package io.tallystream.worker.ingest;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.SiteTransfer;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.context.WorkerContext;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.BooleanSupplier;

/**
 * Chooses the sites that go to another receiver: those of the leader's {@link SiteTransfer}, and
 * all that have an alternative while this worker is degraded.
 */
public final class SiteRedirector {

  /** A younger connection's rate is unknown, and it may just have been transferred. */
  private static final long MIN_CONNECTION_AGE_MILLIS = 3_000;

  /** A site that returns after this many refusals in {@link #REFUSAL_WINDOW_MILLIS} is admitted. */
  private static final int MAX_REFUSAL_COUNT = 2;

  private static final long REFUSAL_WINDOW_MILLIS = 20_000;

  private final WorkerContext context;
  private final BooleanSupplier degraded;
  private final Long2IntOpenHashMap refusalCountsBySite = new Long2IntOpenHashMap();
  private long refusalWindow;
  private long refusalWindowEndMillis = Long.MIN_VALUE;
  private final Metric transferCount;
  private String receiver = "";
  private long remainingRate;
  private long deadlineMillis;
  private long receivedRecordCount;

  public SiteRedirector(WorkerContext context, BooleanSupplier degraded) {
    this.degraded = degraded;
    this.context = context;
    transferCount =
        context.getMetric("site_transfers_total", "Sites sent to a receiver with less input.");
  }

  /** Returns the records that sites have sent over the binary protocol since this start. */
  public long getReceivedRecordCount() {
    return receivedRecordCount;
  }

  public void startTransfer(SiteTransfer transfer) {
    receiver = transfer.getReceiver();
    remainingRate = transfer.getRecordsPerSecond();
    deadlineMillis = context.getMonotonicMillis() + Timeouts.SETTLE_MILLIS;
  }

  /** Returns the number of the current refusal window, or 0 while this worker is not degraded. */
  long getRefusalWindow() {
    if (!degraded.getAsBoolean()) {
      return 0;
    }
    if (context.getMonotonicMillis() > refusalWindowEndMillis) {
      refusalWindowEndMillis = context.getMonotonicMillis() + REFUSAL_WINDOW_MILLIS;
      refusalWindow++;
      refusalCountsBySite.clear();
    }
    return refusalWindow;
  }

  /** Returns whether to refuse a connection that {@code siteId} sends on, for this window. */
  boolean refuseConnection(long siteId) {
    return refusalCountsBySite.addTo(siteId, 1) < MAX_REFUSAL_COUNT;
  }

  /** Counts a frame, and returns the receiver that its site should use, or the empty string. */
  String steerFrame(int frameRecordCount, long connectionRecordCount, long connectedMillis) {
    receivedRecordCount += frameRecordCount;
    if (remainingRate == 0) {
      return "";
    }
    long nowMillis = context.getMonotonicMillis();
    long ageMillis = nowMillis - connectedMillis;
    if (nowMillis > deadlineMillis) {
      remainingRate = 0;
    } else if (ageMillis >= MIN_CONNECTION_AGE_MILLIS
        && connectionRecordCount * 1_000 / ageMillis <= remainingRate) {
      remainingRate -= connectionRecordCount * 1_000 / ageMillis;
      transferCount.increment();
      return receiver;
    }
    return "";
  }
}
