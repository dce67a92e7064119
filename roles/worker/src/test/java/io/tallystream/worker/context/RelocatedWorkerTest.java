package io.tallystream.worker.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.TestWorkers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelocatedWorkerTest {
  private final ClusterSpec cluster = TestWorkers.createSpec("ab", Map.of());
  private final Membership initial =
      Members.createInitial(cluster, Membership.getDefaultInstance());

  @Test
  void announcesNoAddressFromBeforeRelocation() {
    List<WorkerMember> originals =
        initial.getWorkersList().stream()
            .map(member -> member.toBuilder().setHost("original").build())
            .toList();

    assertThat(listSiteEndpoints(originals)).isEmpty();
  }

  @Test
  void announcesOnlyMembersWithAnAddress() {
    assertThat(listSiteEndpoints(List.of(WorkerMember.newBuilder().setName("unlisted").build())))
        .extracting(Endpoint::host)
        .containsExactly("worker-0", "worker-1");
  }

  private List<Endpoint> listSiteEndpoints(List<WorkerMember> loggedMembers) {
    SimulatedHost host = new Simulator(1).createHost("worker-0");
    host.startProcess(environment -> {});
    return host.callOnEventLoop(
        () -> {
          NodeEnvironment environment = host.getEnvironment();
          WorkerMembership membership =
              WorkerContext.createContext(
                      environment,
                      cluster,
                      "worker-0",
                      NetworkMessenger.start(environment, cluster, "worker-0"))
                  .membership();
          membership.applyMembership(Members.replaceMembers(initial, loggedMembers));
          return membership.listSiteEndpoints();
        });
  }
}
