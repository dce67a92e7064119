package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.WindowedUsageModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** No node receives a schema that the resolution of a fork could drop. */
class SchemaDistributionTest extends ScenarioTestBase {
  @SeededTest
  void sendsSchemaOnlyAfterTheLogCopiesHaveItsUpgrade(long seed) {
    model = new WindowedUsageModel(shape.getPartitionCount());
    createCluster(seed);
    List<Long> sentNumbers = new ArrayList<>();
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              sentNumbers.add(message.envelope().getWorkerPoll().getSchemas().getNumber());
              sentNumbers.add(message.envelope().getFence().getSchemas().getNumber());
            });
    ActiveFault delay =
        faults.withholdMessages(
            message -> message.envelope().hasLogCopyRequest() && getLoggedNumber() > 0);
    run.waitUntil("a change of the schema", () -> getLoggedNumber() > 0);
    simulator.runFor(2_000);
    faults.killNodes(List.of(getLeader())).endFault();
    simulator.runFor(3_000);
    assertThat(sentNumbers.stream().distinct()).containsExactly(0L);

    delay.endFault();
    run.waitUntil(
        "the schema on every worker",
        () ->
            cluster.listNodes(Role.WORKER).stream()
                .allMatch(worker -> worker.getWorkerSchema().getNumber() > 0));
    run.finishRun();
  }

  private long getLoggedNumber() {
    return cluster.listNodes(Role.COORDINATOR).stream()
        .map(node -> node.findCoordinator())
        .filter(Objects::nonNull)
        .map(Coordinator::getMetadata)
        .flatMap(metadata -> metadata.getJobRegistry().findSchemas().stream())
        .mapToLong(SchemaVersion::getNumber)
        .max()
        .orElse(0);
  }
}
