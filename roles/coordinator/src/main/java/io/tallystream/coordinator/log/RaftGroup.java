package io.tallystream.coordinator.log;

import io.microraft.RaftEndpoint;
import io.microraft.model.impl.log.DefaultRaftGroupMembersViewOrBuilder;
import io.microraft.model.log.RaftGroupMembersView;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.util.List;

/** The fixed membership, in configuration order. Members are identified by name, not by address. */
record RaftGroup(String localName, List<String> memberNames, long leaderTimeoutMillis) {
  static final String GROUP_ID = "metadata";
  static final int HEARTBEATS_PER_TIMEOUT = 5;

  /** MicroRaft iterates hash maps of endpoints, so the hash code must depend on the name alone. */
  record Member(String name) implements RaftEndpoint {
    @Override
    public String getId() {
      return name;
    }
  }

  RaftGroup {
    if (!memberNames.contains(localName)) {
      throw new IllegalArgumentException(
          "nodeName=%s must be one of the coordinators %s".formatted(localName, memberNames));
    }
  }

  static RaftGroup fromSpec(ClusterSpec spec, String localName) {
    return new RaftGroup(
        localName,
        spec.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).toList(),
        Math.max(
            spec.getSetting(MetadataLogSettings.LEADER_TIMEOUT_MILLIS),
            Math.max(2L * spec.getNodes(Role.WORKER).size(), spec.partitionCount() / 32)));
  }

  static String getName(RaftEndpoint endpoint) {
    return ((Member) endpoint).name();
  }

  List<String> listPeerNames() {
    return memberNames.stream().filter(name -> !name.equals(localName)).toList();
  }

  boolean isPeer(String name) {
    return !name.equals(localName) && memberNames.contains(name);
  }

  long getHeartbeatMillis() {
    return leaderTimeoutMillis / HEARTBEATS_PER_TIMEOUT;
  }

  RaftGroupMembersView createMembersView() {
    List<RaftEndpoint> members = memberNames.stream().<RaftEndpoint>map(Member::new).toList();
    return new DefaultRaftGroupMembersViewOrBuilder()
        .setLogIndex(0)
        .setMembers(members)
        .setVotingMembers(members)
        .build();
  }
}
