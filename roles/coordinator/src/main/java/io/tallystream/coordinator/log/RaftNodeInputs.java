package io.tallystream.coordinator.log;

import io.microraft.RaftConfig;
import io.microraft.model.impl.persistence.DefaultRaftEndpointPersistentStateOrBuilder;
import io.microraft.model.impl.persistence.DefaultRaftTermPersistentStateOrBuilder;
import io.microraft.persistence.RestoredRaftState;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.RaftTermState;

/** Builds MicroRaft's configuration, in {@link RaftClock} time, and its initial state. */
final class RaftNodeInputs {
  private static final int MAX_UNCOMMITTED_ENTRIES = 4096;

  private RaftNodeInputs() {}

  static RaftConfig createConfig(ClusterSpec spec, int recoveredEntryCount) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(RaftGroup.HEARTBEATS_PER_TIMEOUT)
        .setLeaderElectionTimeoutMillis(1000)
        .setCommitCountToTakeSnapshot(
            (int) spec.getSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES))
        // Recovered entries count as uncommitted, and this limit also sizes the ring buffer.
        .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES + recoveredEntryCount)
        // Members take snapshots at different indexes and may divide them differently.
        .setTransferSnapshotsFromFollowersEnabled(false)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .build();
  }

  static RestoredRaftState createRestoredState(
      RaftGroup group,
      LogCompactor compactor,
      LogStore.Recovered recovered,
      RaftTermState termState) {
    return new RestoredRaftState(
        new DefaultRaftEndpointPersistentStateOrBuilder()
            .setLocalEndpoint(new RaftGroup.Member(group.localName()))
            .setVoting(true)
            .build(),
        group.createMembersView(),
        new DefaultRaftTermPersistentStateOrBuilder()
            .setTerm(termState.getTerm())
            .setVotedFor(new RaftGroup.Member(termState.getVotedFor()))
            .build(),
        compactor.restoreSnapshotEntry(recovered.snapshot()),
        recovered.entries().stream().map(new RaftCodec(group)::decodeEntry).toList());
  }
}
