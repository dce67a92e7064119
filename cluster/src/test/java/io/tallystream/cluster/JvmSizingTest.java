package io.tallystream.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmSizingTest {
  private static final long GIB = 1L << 30;
  private static final MachineLimits LARGE_MACHINE =
      new MachineLimits(32, 125 * GIB, 20_000, 32_768);

  private static JvmSizing createSizing(MachineLimits machine, int workerCount) {
    List<NodeSpec> nodes =
        new ClusterTemplate()
            .setWorkerCount(workerCount)
            .createConfig(Path.of("/cluster.conf"))
            .spec()
            .nodes();
    return new JvmSizing(machine, nodes);
  }

  @Test
  void heapsOfDefaultClusterFitSmallMachine() {
    JvmSizing sizing = createSizing(new MachineLimits(2, 24 * GIB, 20_000, 32_768), 3);
    long totalMebibytes =
        sizing.localNodes().stream()
            .map(node -> sizing.createOptions(node.role()).get(0))
            .mapToLong(option -> Long.parseLong(option.replaceAll("-Xmx|m", "")))
            .sum();
    assertThat(totalMebibytes).isBetween(18L << 10, 22L << 10);
  }

  @Test
  void onlyWorkersOfDenseClusterAreLean() {
    JvmSizing dense = createSizing(LARGE_MACHINE, 1000);
    assertThatCode(() -> dense.checkLimits(1004)).doesNotThrowAnyException();
    assertThat(dense.createOptions(Role.WORKER)).contains("-XX:+UseSerialGC");
    assertThat(dense.createOptions(Role.COORDINATOR)).contains("-XX:+UseG1GC");
    assertThat(createSizing(LARGE_MACHINE, 8).createOptions(Role.WORKER)).contains("-XX:+UseG1GC");
  }

  @Test
  void namesTheLimitThatIsTooLow() {
    assertRefused(new MachineLimits(32, 125 * GIB, 1024, 32_768), "open file limit");
    assertRefused(new MachineLimits(32, 125 * GIB, 20_000, 4096), "thread limit");
    assertRefused(new MachineLimits(32, 24 * GIB, 20_000, 32_768), "memory");
  }

  private static void assertRefused(MachineLimits machine, String expectedLimit) {
    assertThatThrownBy(() -> createSizing(machine, 1000).checkLimits(1004))
        .isInstanceOf(ClusterException.class)
        .hasMessageContaining(expectedLimit);
  }
}
