package io.tallystream.worker;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.TestRecords.StoredRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One connection that speaks the site protocol, records every answer and never resends. */
public final class TestSite implements ConnectionHandler {
  public static final long STREAM_ID = 9;

  public final List<SiteMessage> answers = new ArrayList<>();
  public final List<StoredRow> acknowledgedRows = new ArrayList<>();
  private final Simulator simulator;
  private final long siteId;
  private final Connection connection;
  private final Map<Long, DataFrame> framesByRequestId = new HashMap<>();
  private final Map<Long, SiteMessage> answersByRequestId = new HashMap<>();
  private long nextSequence;
  private boolean closed;

  TestSite(Simulator simulator, SimulatedHost host, TestWorker receiver, long siteId) {
    this.simulator = simulator;
    this.siteId = siteId;
    connection =
        host.callOnEventLoop(
            () ->
                host.getEnvironment()
                    .getNetwork()
                    .connect(receiver.node.getSiteEndpoint(), Audience.SITES, this));
  }

  public void sendBytes(ByteSlice message) {
    connection.sendMessage(message);
  }

  public void sendMessage(SiteMessage message) {
    sendBytes(SiteCodec.encodeMessage(message));
  }

  /** Sends the stream's next records and returns the request id. */
  public long sendNextFrame(int recordCount) {
    nextSequence += recordCount;
    return sendFrame(STREAM_ID, nextSequence - recordCount, recordCount);
  }

  public long sendFrame(long streamId, long firstSequence, int recordCount) {
    long requestId = framesByRequestId.size() + 1L;
    ByteSlice body = TestRecords.encodeRows(TestRecords.createRows(firstSequence, recordCount));
    DataFrame frame = new DataFrame(requestId, siteId, streamId, firstSequence, recordCount, body);
    framesByRequestId.put(requestId, frame);
    sendMessage(frame);
    return requestId;
  }

  public boolean hasAnswer(long requestId) {
    return answersByRequestId.containsKey(requestId);
  }

  public SiteMessage waitForAnswer(long requestId, long timeoutMillis) {
    simulator.runUntil(
        "request " + requestId + " has an answer", timeoutMillis, () -> hasAnswer(requestId));
    return answersByRequestId.get(requestId);
  }

  /** Sends frames one at a time, and fails unless each is acknowledged within a second. */
  public void sendAcknowledgedFrames(int frameCount, int recordCount) {
    for (int frameIndex = 0; frameIndex < frameCount; frameIndex++) {
      SiteMessage answer = waitForAnswer(sendNextFrame(recordCount), 1_000);
      if (!(answer instanceof Acknowledgement)) {
        throw new AssertionError("answer=%s, expected an acknowledgement".formatted(answer));
      }
    }
  }

  public boolean isClosed() {
    return closed;
  }

  @Override
  public void handleMessage(ByteSlice encoded) {
    SiteMessage answer = SiteCodec.decodeMessage(encoded);
    answers.add(answer);
    if (answer instanceof Acknowledgement acknowledgement) {
      answersByRequestId.put(acknowledgement.requestId(), answer);
      DataFrame frame = framesByRequestId.get(acknowledgement.requestId());
      for (int index = 0; index < frame.recordCount(); index++) {
        long sequence = frame.firstSequence() + index;
        acknowledgedRows.add(
            new StoredRow(siteId, frame.streamId(), sequence, TestRecords.getVolume(sequence)));
      }
    } else if (answer instanceof SiteMessage.RetryLater retry) {
      answersByRequestId.put(retry.requestId(), answer);
    } else if (answer instanceof SiteMessage.Refusal refusal) {
      answersByRequestId.put(refusal.requestId(), answer);
    }
  }

  @Override
  public void handleClose() {
    closed = true;
  }
}
