package io.tallystream.worker.timelines;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.HistoryVerification;
import io.tallystream.protocol.proto.StoredMarks;
import io.tallystream.worker.context.HistoryWitness;
import io.tallystream.worker.context.WorkerContext;
import java.util.List;

/**
 * Lets a started worker accept input without a leader. A verified worker whose mark is no more than
 * two writes ahead shows that the started one's data directory is current.
 */
public final class PeerVerification {
  private final WorkerContext context;
  private final HistoryWitness history;
  private final LeaderlessVerification leaderless;
  private final long nonce;
  private int nextPeerIndex;

  private PeerVerification(WorkerContext context) {
    this.context = context;
    history = context.history();
    leaderless = new LeaderlessVerification(context);
    nonce = context.environment().getRandom().nextLong();
    nextPeerIndex = context.cluster().getNodes(Role.WORKER).indexOf(context.node());
  }

  public static void start(WorkerContext context) {
    PeerVerification verification = new PeerVerification(context);
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.HISTORY_VERIFICATION,
            (sender, envelope) ->
                verification.handleMessage(sender, envelope.getHistoryVerification()));
    verification.requestUntilVerified();
  }

  private void requestUntilVerified() {
    if (history.isVerified()) {
      return;
    }
    List<NodeSpec> peers = context.membership().getActiveWorkers();
    sendMessage(
        peers.get(Math.floorMod(++nextPeerIndex, peers.size())).name(),
        HistoryVerification.newBuilder().setNonce(nonce).setRequestMark(history.getMark()));
    for (String name : leaderless.startRoundIfDue()) {
      sendMessage(name, HistoryVerification.newBuilder().setNonce(nonce).setMarksRequest(true));
    }
    context.getEventLoop().schedule(Timeouts.POLL_MILLIS, this::requestUntilVerified);
  }

  private void handleMessage(String sender, HistoryVerification message) {
    if (message.getVerified() && message.getNonce() == nonce) {
      history.markVerified();
    } else if (message.hasStoredMarks() && message.getNonce() == nonce) {
      leaderless.handleMarks(sender, message.getStoredMarks());
    } else if (message.getMarksRequest()) {
      sendMessage(
          sender,
          message.toBuilder()
              .setStoredMarks(StoredMarks.newBuilder().setWorkerMark(history.getMark())));
    } else if (message.hasRequestMark()
        && history.isVerified()
        && !history.isForked()
        && message.getRequestMark().getHistoryNumber() == history.getMark().getHistoryNumber()
        && message.getRequestMark().getBatch() >= history.getSettledBatch()) {
      sendMessage(sender, message.toBuilder().setVerified(true));
    }
  }

  private void sendMessage(String peerName, HistoryVerification.Builder message) {
    context
        .messenger()
        .sendMessage(peerName, Envelope.newBuilder().setHistoryVerification(message));
  }
}
