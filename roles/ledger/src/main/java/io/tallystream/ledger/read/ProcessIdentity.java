package io.tallystream.ledger.read;

import io.tallystream.protocol.proto.LedgerProcess;
import io.tallystream.protocol.proto.LedgerProcessClaim;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.NodeRefusedException;

/**
 * Tells this process from others that run under the node's name and address. The leader logs it
 * before it fences any shard, and it halts once a later one is logged. Used on the main event loop.
 */
final class ProcessIdentity {
  private final NodeEnvironment environment;
  private LedgerProcess process;
  private long replacedStartNumber;
  private boolean logged;

  ProcessIdentity(NodeEnvironment environment, String nodeName) {
    this.environment = environment;
    process =
        LedgerProcess.newBuilder()
            .setNode(nodeName)
            .setNonce(environment.getRandom().nextLong())
            .build();
  }

  LedgerProcessClaim getClaim() {
    return LedgerProcessClaim.newBuilder()
        .setProcess(process)
        .setReplacedStartNumber(replacedStartNumber)
        .build();
  }

  /** Receives the node's process according to the metadata log, which may be outdated. */
  void handleLoggedProcess(LedgerProcess current) {
    replacedStartNumber = current.getStartNumber();
    if (current.equals(process)) {
      logged = true;
    } else if (logged && current.getStartNumber() > process.getStartNumber()) {
      environment.haltNode(
          new NodeRefusedException(
              "%s was replaced by a later process with that name".formatted(process.getNode())));
    } else if (current.getStartNumber() >= process.getStartNumber()) {
      // With the time, the numbers also keep their order between a restored log and its original.
      process =
          process.toBuilder()
              .setStartNumber(
                  Math.max(current.getStartNumber() + 1, environment.getWallClockMillis()))
              .build();
      logged = false;
    }
  }
}
