package io.tallystream.simulation.capacity;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.Frame;
import io.tallystream.client.FrameListener;
import io.tallystream.client.SendException;
import io.tallystream.client.SiteClient;
import io.tallystream.metering.UsageRecord;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.simulation.workload.Workload;

/**
 * Sends one frame a second for each site of one receiver, over one connection. A frame has one
 * record, since the leader's work depends on the number of frames and not on their size.
 */
final class SiteFeed implements FrameListener {
  private static final int SUBSCRIBER_COUNT = 1_000_000;

  private final NodeEnvironment environment;
  private final EventLoop eventLoop;
  private final SiteClient client;
  private final long[] siteIds;
  private final long startMillis;
  private long frameCount;

  SiteFeed(NodeEnvironment environment, ClientOptions options, int receiverIndex, long[] siteIds) {
    this.environment = environment;
    this.siteIds = siteIds;
    eventLoop = environment.getEventLoop();
    client = new SiteClient(environment, options, receiverIndex);
    startMillis = eventLoop.getMonotonicMillis() + environment.getRandom().nextInt(1_000);
  }

  void sendDueFrames() {
    while (getNextFrameMillis() <= eventLoop.getMonotonicMillis()) {
      long siteId = siteIds[(int) (frameCount % siteIds.length)];
      long streamId = (siteId * 0x9E3779B97F4A7C15L) >>> 1;
      client.sendFrame(
          new Frame(siteId, streamId, frameCount++ / siteIds.length, 1, drawBody()), this);
    }
    eventLoop.schedule(getNextFrameMillis() - eventLoop.getMonotonicMillis(), this::sendDueFrames);
  }

  @Override
  public void handleAcknowledgement() {}

  @Override
  public void handleFailure(SendException failure) {
    throw new AssertionError("A valid frame failed", failure);
  }

  private long getNextFrameMillis() {
    return startMillis + frameCount * 1_000 / siteIds.length;
  }

  private ByteSlice drawBody() {
    Columns record = new Columns(UsageRecord.SCHEMA, 1);
    int rowIndex = record.addRows(1);
    int rank = environment.getRandom().nextInt(SUBSCRIBER_COUNT);
    record.setLong(0, rowIndex, Workload.getSubscriberId(rank));
    record.setLong(1, rowIndex, environment.getWallClockMillis());
    return Frame.encodeFrames(0, 0, 0, record).get(0).body();
  }
}
