package io.tallystream.worker.storage;

import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Membership;
import java.util.ArrayList;
import java.util.List;

/** The active workers, as configured and then as the leader announces them. */
public final class Roster {
  private final ClusterSpec cluster;
  private final String ownName;
  private final Messenger messenger;
  private final List<Runnable> listeners = new ArrayList<>();
  private List<NodeSpec> activeWorkers;
  private long version;
  private boolean draining;

  Roster(ClusterSpec cluster, String ownName, Messenger messenger) {
    this.cluster = cluster;
    this.ownName = ownName;
    this.messenger = messenger;
    activeWorkers = Members.listActiveWorkers(cluster, Membership.getDefaultInstance());
  }

  public long getVersion() {
    return version;
  }

  /** Returns whether this worker is leaving or has left the cluster. */
  public boolean isDraining() {
    return draining;
  }

  public void applyMembership(Membership membership) {
    if (membership.getVersion() > version) {
      version = membership.getVersion();
      activeWorkers = Members.listActiveWorkers(cluster, membership);
      draining = activeWorkers.stream().noneMatch(worker -> worker.name().equals(ownName));
      Members.addPeers(membership, messenger);
      listeners.forEach(Runnable::run);
    }
  }

  List<NodeSpec> getActiveWorkers() {
    return activeWorkers;
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }
}
