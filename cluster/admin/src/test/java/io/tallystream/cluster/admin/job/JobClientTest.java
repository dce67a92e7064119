package io.tallystream.cluster.admin.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.job.JobParameters;
import io.tallystream.engine.JobVersions;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.RejectFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobClientTest extends FakeLeaderTestBase {
  @Test
  void sendsACommandFirstToTheLeaderThatGaveItsDeadline() {
    client.dismissRejects(RejectFilter.getDefaultInstance(), /* allowsUnarchived= */ false);

    assertThat(followerRequestCount).hasValue(0);
  }

  @Test
  void sendsItsDeadlineWithADismissal() {
    client.dismissRejects(RejectFilter.getDefaultInstance(), /* allowsUnarchived= */ false);

    assertThat(commands).map(ControlCommand::getDeadlineMillis).containsOnly(30_000L);
  }

  /** The time status has a short delay throughout, because it trusts restarted workers' disks. */
  @Test
  void waitsForUnreportedInputBeforeAClose() {

    client.waitForEarlierInput();

    historyDelayMillis = Long.MAX_VALUE;

    assertThatThrownBy(() -> new JobClient(config, Duration.ofSeconds(1)).waitForEarlierInput())
        .hasMessageContaining("nothing was closed");
  }

  /** The upgrade is planned in batch 3, behind the stalled batch 2. */
  @Test
  void repeatsUpgradeThatIsBehindStalledBatch() throws IOException {
    client.waitForUpgrade(3);

    assertThat(commands)
        .map(JobCommands::parseUpgrade)
        .map(JobUpgrade::getVersion)
        .containsOnly(
            JobVersions.createVersion(
                2, "example.Job", "hash", new JobParameters(Map.of("rate", "5"))));
  }
}
