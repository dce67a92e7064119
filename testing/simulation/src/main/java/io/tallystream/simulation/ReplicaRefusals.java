package io.tallystream.simulation;

import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.Simulator;

/** Observes whether replicas keep refusing blocks, from its construction on. */
final class ReplicaRefusals {
  /** A writer probes a refusing replica again after up to 3 s, depending on the settings. */
  private static final long MAX_GAP_MILLIS = 3_000;

  private final Simulator simulator;
  private long lastRefusalMillis;

  ReplicaRefusals(SimulatedCluster cluster) {
    simulator = cluster.getSimulator();
    lastRefusalMillis = simulator.getNowMillis();
    cluster
        .getMessageFaults()
        .addSendListener(message -> handleMessage(message.envelope().getStorage()));
  }

  /** Returns whether no gap between refusals has exceeded {@link #MAX_GAP_MILLIS}. */
  boolean isContinuous() {
    return simulator.getNowMillis() - lastRefusalMillis <= MAX_GAP_MILLIS;
  }

  private void handleMessage(StorageMessage message) {
    if (message.hasReplicaStatus()
        && !message.getReplicaStatus().getAvailable()
        && isContinuous()) {
      lastRefusalMillis = simulator.getNowMillis();
    }
  }
}
