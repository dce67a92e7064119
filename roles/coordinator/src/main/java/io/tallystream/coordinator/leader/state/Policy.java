package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.metadata.Metadata;
import java.util.List;

/**
 * One job's decisions, as a pure function of the cluster state, the metadata and the time. A policy
 * writes nothing and sends nothing.
 */
public interface Policy {
  /** Binds a policy to its inputs; usually its constructor. */
  interface Factory {
    Policy createPolicy(ClusterState state, Metadata metadata, long nowMillis);
  }

  /** Returns the commands to execute, in order. */
  List<Command> planCommands();
}
