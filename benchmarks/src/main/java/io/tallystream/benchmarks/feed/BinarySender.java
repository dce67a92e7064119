package io.tallystream.benchmarks.feed;

import io.tallystream.api.data.Columns;
import io.tallystream.client.Frame;
import io.tallystream.client.FrameListener;
import io.tallystream.client.SiteClient;

/** Sends through the client library. */
record BinarySender(SiteClient client) implements RecordSender {
  @Override
  public boolean isConnected() {
    return client.isConnected();
  }

  @Override
  public boolean hasCapacity() {
    return client.hasCapacity();
  }

  @Override
  public void sendRecords(
      long siteId, long streamId, long firstSequence, Columns records, FrameListener listener) {
    client.sendFrame(Frame.encodeFrames(siteId, streamId, firstSequence, records).get(0), listener);
  }

  @Override
  public void close() {
    client.close();
  }
}
