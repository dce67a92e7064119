package io.tallystream.coordinator.metadata.membership;

import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.WorkerMember;
import java.util.List;

/** The logged definition of the cluster, and the state of each worker. */
public final class MembershipState {
  private Membership membership = Membership.getDefaultInstance();

  public Membership getMembership() {
    return membership;
  }

  public void applyMembership(Membership next) {
    if (next.getVersion() > membership.getVersion()) {
      membership = next;
    }
  }

  public void applyWorkerChange(WorkerMember worker) {
    membership = Members.replaceMembers(membership, List.of(worker));
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.setMembership(membership);
  }

  public void readSnapshot(MetadataSnapshot snapshot) {
    membership = snapshot.getMembership();
  }
}
