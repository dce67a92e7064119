package io.tallystream.worker.ingest;

import io.tallystream.protocol.proto.SiteTransfer;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.storage.WorkerContext;

/** Chooses the sites that the leader's {@link SiteTransfer} sends to another receiver. */
public final class SiteSteering {
  private static final long TRANSFER_TIMEOUT_MILLIS = 2_000;

  /** A younger connection's rate is unknown, and it may just have been transferred. */
  private static final long MIN_CONNECTION_AGE_MILLIS = 3_000;

  private final WorkerContext context;
  private final Metric transferCount;
  private String receiver = "";
  private long remainingRate;
  private long deadlineMillis;
  private long receivedRecordCount;

  public SiteSteering(WorkerContext context) {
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
    deadlineMillis = context.getMonotonicMillis() + TRANSFER_TIMEOUT_MILLIS;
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
