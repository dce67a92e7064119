package io.tallystream.worker.timelines;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StoredMarks;
import io.tallystream.protocol.proto.TimelineVerification;
import io.tallystream.worker.context.TimelineStore;
import io.tallystream.worker.context.WorkerContext;
import java.util.List;

/**
 * Lets a started worker accept input without a leader. A verified worker whose mark is no more than
 * two writes ahead shows that the started one's data directory is current.
 */
public final class PeerVerification {
  private final WorkerContext context;
  private final TimelineStore timeline;
  private final LeaderlessVerification leaderless;
  private final long nonce;
  private int nextPeerIndex;

  private PeerVerification(WorkerContext context) {
    this.context = context;
    timeline = context.timeline();
    leaderless = new LeaderlessVerification(context);
    nonce = context.environment().getRandom().nextLong();
    nextPeerIndex = context.cluster().getNodes(Role.WORKER).indexOf(context.node());
  }

  public static void start(WorkerContext context) {
    PeerVerification verification = new PeerVerification(context);
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.TIMELINE_VERIFICATION,
            (sender, envelope) ->
                verification.handleMessage(sender, envelope.getTimelineVerification()));
    verification.requestUntilVerified();
  }

  private void requestUntilVerified() {
    if (timeline.isVerified()) {
      return;
    }
    List<NodeSpec> peers = context.membership().getActiveWorkers();
    sendMessage(
        peers.get(Math.floorMod(++nextPeerIndex, peers.size())).name(),
        TimelineVerification.newBuilder().setNonce(nonce).setRequestMark(timeline.getMark()));
    for (String name : leaderless.startRoundIfDue()) {
      sendMessage(name, TimelineVerification.newBuilder().setNonce(nonce).setMarksRequest(true));
    }
    context.getEventLoop().schedule(Timeouts.POLL_MILLIS, this::requestUntilVerified);
  }

  private void handleMessage(String sender, TimelineVerification message) {
    if (message.getVerified() && message.getNonce() == nonce) {
      timeline.markVerified();
    } else if (message.hasStoredMarks() && message.getNonce() == nonce) {
      leaderless.handleMarks(sender, message.getStoredMarks());
    } else if (message.getMarksRequest()) {
      sendMessage(
          sender,
          message.toBuilder()
              .setStoredMarks(
                  StoredMarks.newBuilder()
                      .setWorkerMark(timeline.getMark())
                      .setArchiveFenced(timeline.hasPersistentArchiveFence())));
    } else if (message.hasRequestMark()
        && timeline.isVerified()
        && !timeline.isForked()
        && !timeline.isArchiveFenced()
        && message.getRequestMark().getHistoryNumber() == timeline.getMark().getHistoryNumber()
        && message.getRequestMark().getBatch() >= timeline.getSettledBatch()) {
      sendMessage(sender, message.toBuilder().setVerified(true));
    }
  }

  private void sendMessage(String peerName, TimelineVerification.Builder message) {
    context
        .messenger()
        .sendMessage(peerName, Envelope.newBuilder().setTimelineVerification(message));
  }
}
