package io.tallystream.ledger;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.AuditRepair;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerMessage;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Sends repair messages from one holder of the audit trail to the others. */
record RepairSender(ClusterSpec cluster, String nodeName, Messenger messenger) {
  /** Returns whether this node and {@code names} are every coordinator and some ledger node. */
  boolean coversOtherHolders(Set<String> names) {
    Predicate<NodeSpec> covered =
        node -> node.name().equals(nodeName) || names.contains(node.name());
    return cluster.getNodes(Role.COORDINATOR).stream().allMatch(covered)
        && messenger.listLedgerNodes().stream().anyMatch(covered);
  }

  void sendRequests(List<AuditRepair> requests) {
    for (AuditRepair request : requests) {
      Stream.concat(
              messenger.listLedgerNodes().stream(), cluster.getNodes(Role.COORDINATOR).stream())
          .map(NodeSpec::name)
          .filter(holder -> !holder.equals(nodeName))
          .forEach(holder -> sendRepair(holder, request));
    }
  }

  void sendRepair(String recipient, AuditRepair repair) {
    messenger.sendMessage(
        recipient,
        Priority.SPARE_COPY,
        Envelope.newBuilder().setLedger(LedgerMessage.newBuilder().setAuditRepair(repair)).build());
  }
}
