package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Fuzzes the recovery of every stored format, on real data directories in a running cluster. */
class CorruptFilesTest extends ScenarioTestBase {
  @ParameterizedTest
  @EnumSource(Role.class)
  void recoversFromArbitrarilyCorruptFiles(Role role) {
    shape.putSetting(LedgerSettings.FILE_BYTES, 4_096);
    shape.putSetting(LedgerSettings.COMPACTION_MIN_BYTES, 200);
    shape.putSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES, 20);
    startCluster(1);
    SimulatedNode node = cluster.listNodes(role).get(0);
    for (int round = 0; round < 100; round++) {
      ActiveFault outage = faults.killNodes(List.of(node));
      recordDamage(node);
      node.recordLatentDamage();
      for (long count = simulator.drawLogUniform(1, 8); count > 0; count--) {
        node.corruptRandomFile();
      }
      outage.endFault();
      run.waitForBatches(2);
    }
    run.finishRun();
    assertThat(getCount("file_corruption")).isGreaterThan(100);
  }
}
