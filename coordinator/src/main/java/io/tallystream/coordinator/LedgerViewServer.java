package io.tallystream.coordinator;

import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.LedgerViewMessage;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Tells ledger nodes which nodes hold the shards. A committed view is stored on a majority, and a
 * coordinator does not answer while it stores a view that it has not applied. So the answers of any
 * majority include every view that was committed before the request, with or without a leader.
 */
final class LedgerViewServer {
  private final Messenger messenger;
  private final MetadataLog log;
  private final Supplier<LedgerView> appliedView;
  private Map<String, Long> requestIdsBySender = new TreeMap<>();
  private boolean checking;

  LedgerViewServer(Messenger messenger, MetadataLog log, Supplier<LedgerView> appliedView) {
    this.messenger = messenger;
    this.log = log;
    this.appliedView = appliedView;
  }

  void handleRequest(String sender, Envelope envelope) {
    requestIdsBySender.put(sender, envelope.getLedgerView().getRequestId());
    startCheck();
  }

  private void startCheck() {
    if (checking || requestIdsBySender.isEmpty()) {
      return;
    }
    checking = true;
    Map<String, Long> requests = requestIdsBySender;
    requestIdsBySender = new TreeMap<>();
    log.confirmApplied(
        Metadata::isHolderChange,
        applied -> {
          checking = false;
          if (applied) {
            requests.forEach(this::sendView);
          }
          startCheck();
        });
  }

  private void sendView(String recipient, long requestId) {
    messenger.sendMessage(
        recipient,
        Envelope.newBuilder()
            .setLedgerView(
                LedgerViewMessage.newBuilder().setRequestId(requestId).setView(appliedView.get())));
  }
}
