package io.tallystream.benchmarks.feed;

import io.tallystream.api.data.Columns;
import io.tallystream.benchmarks.traffic.RecordGenerator;
import io.tallystream.benchmarks.traffic.RecordRange;
import io.tallystream.benchmarks.traffic.SubscriberIds;
import io.tallystream.benchmarks.traffic.TrafficModel;
import io.tallystream.client.FrameListener;
import io.tallystream.metering.UsageRecord;
import io.tallystream.protocol.site.SiteMessage;
import java.util.function.Function;

/** Generates the records of a range and passes them to a sender under their ids. */
final class FrameBuilder implements RecordGenerator.RecordVisitor {
  private final TrafficModel model;
  private final SubscriberIds subscriberIds;
  private final Columns records = new Columns(UsageRecord.SCHEMA, SiteMessage.MAX_FRAME_RECORDS);
  private final long[] idColumn = getColumn("subscriber_id");
  private final long[] eventTimeColumn = getColumn("event_time");
  private final long[] ratingGroupColumn = getColumn("rating_group");
  private final long[] uplinkColumn = getColumn("uplink_bytes");
  private final long[] downlinkColumn = getColumn("downlink_bytes");
  private int rowCount;

  FrameBuilder(TrafficModel model) {
    this.model = model;
    subscriberIds = model.getSubscriberIds();
  }

  /** Sends the longest prefix of {@code range} that fits one frame, and returns its end. */
  long sendFrame(
      RecordRange range, RecordSender sender, Function<RecordRange, FrameListener> listeners) {
    int site = range.site();
    int streamIndex = 0;
    while (model.getStreamStart(site, streamIndex + 1) <= range.start()) {
      streamIndex++;
    }
    long end =
        Math.min(
            Math.min(range.end(), range.start() + SiteMessage.MAX_FRAME_RECORDS),
            model.getStreamStart(site, streamIndex + 1));
    rowCount = 0;
    model.getGenerator().generateRecords(site, range.start(), end, this);
    records.clear();
    records.addRows(rowCount);
    sender.sendRecords(
        site,
        model.getPlan().firstStreamId() + streamIndex,
        range.start() - model.getStreamStart(site, streamIndex),
        records,
        listeners.apply(new RecordRange(site, range.start(), end)));
    return end;
  }

  @Override
  public void visitRecord(
      int subscriberRank, long eventTime, int ratingGroup, long uplinkBytes, long downlinkBytes) {
    idColumn[rowCount] = subscriberIds.getId(subscriberRank);
    eventTimeColumn[rowCount] = eventTime;
    ratingGroupColumn[rowCount] = ratingGroup;
    uplinkColumn[rowCount] = uplinkBytes;
    downlinkColumn[rowCount] = downlinkBytes;
    rowCount++;
  }

  private long[] getColumn(String fieldName) {
    return records.getColumn(UsageRecord.SCHEMA.findFieldIndex(fieldName));
  }
}
