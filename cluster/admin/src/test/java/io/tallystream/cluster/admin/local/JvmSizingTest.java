package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.process.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
            .map(node -> sizing.createOptions(node.role(), List.of()).get(0))
            .mapToLong(option -> Long.parseLong(option.replaceAll("-Xmx|m", "")))
            .sum();
    assertThat(totalMebibytes).isBetween(18L << 10, 22L << 10);
  }

  @Test
  void onlyWorkersOfDenseClusterAreLean() {
    JvmSizing dense = createSizing(LARGE_MACHINE, 1000);
    assertThatCode(() -> dense.checkLimits(1004)).doesNotThrowAnyException();
    assertThat(dense.createOptions(Role.WORKER, List.of())).contains("-XX:+UseSerialGC");
    assertThat(dense.createOptions(Role.COORDINATOR, List.of())).contains("-XX:+UseG1GC");
    assertThat(createSizing(LARGE_MACHINE, 8).createOptions(Role.WORKER, List.of()))
        .contains("-XX:+UseG1GC");
  }

  @Test
  void namesTheLimitThatIsTooLow() {
    assertRefused(new MachineLimits(32, 125 * GIB, 1024, 32_768), "open file limit");
    assertRefused(new MachineLimits(32, 125 * GIB, 20_000, 4096), "thread limit");
    assertRefused(new MachineLimits(32, 24 * GIB, 20_000, 32_768), "memory");
  }

  @Test
  void fitsInitialSizesToConfiguredHeapLimit() {
    List<String> userOptions = List.of("-Xmx8G", "-Xmx128m");
    assertThat(createSizing(LARGE_MACHINE, 3).createOptions(Role.WORKER, userOptions))
        .contains("-Xms128m", "-XX:NewSize=32m", "-XX:MaxNewSize=32m");
    assertThat(createSizing(LARGE_MACHINE, 40).createOptions(Role.WORKER, userOptions))
        .contains("-Xms128m", "-Xmn32m");
  }

  @Test
  void refusesOpenFileLimitBelowAdmittedConnections() {
    JvmSizing sizing = createSizing(new MachineLimits(32, 125 * GIB, 1024, 32_768), 3);
    assertThatThrownBy(() -> sizing.checkLimits(7)).hasMessageContaining("open file limit");
  }

  @Test
  void followsLimitsOfCgroupAndItsAncestors(@TempDir Path root) throws IOException {
    Path group = Files.createDirectories(root.resolve("pod/node"));
    Files.writeString(root.resolve("pod/memory.max"), GIB + "\n");
    Files.writeString(root.resolve("pod/cpu.max"), "max 100000\n");
    Files.writeString(group.resolve("memory.max"), "max\n");
    Files.writeString(group.resolve("cpu.max"), "150000 100000\n");
    Path membershipFile = Files.writeString(root.resolve("cgroup"), "0::/pod/node\n");

    MachineLimits limits = LARGE_MACHINE.applyCgroups(Cgroup.listGroups(root, membershipFile));

    assertThat(limits).isEqualTo(new MachineLimits(2, GIB, 20_000, 32_768));
    NodeSpec worker = new NodeSpec("worker-0", Role.WORKER, "rack", "host", 1, 2, 3);
    assertThat(new JvmSizing(limits, List.of(worker)).createOptions(Role.WORKER, List.of()))
        .contains("-Xmx768m", "-XX:ActiveProcessorCount=2");
  }

  @Test
  void followsTheLowerOfMemoryHighAndMemoryMax(@TempDir Path group) throws IOException {
    Files.writeString(group.resolve("memory.max"), 2 * GIB + "\n");
    Files.writeString(group.resolve("memory.high"), GIB + "\n");

    assertThat(new Cgroup(group).readMemoryLimitBytes()).isEqualTo(GIB);
  }

  @Test
  void omitsItsCollectorIfTheOperatorSelectsOne() {
    for (int workerCount : List.of(3, 300)) {
      JvmSizing sizing = createSizing(LARGE_MACHINE, workerCount);
      assertThat(sizing.createOptions(Role.WORKER, List.of()))
          .containsAnyOf("-XX:+UseG1GC", "-XX:+UseSerialGC");
      assertThat(sizing.createOptions(Role.WORKER, List.of("-XX:+UseParallelGC")))
          .doesNotContain("-XX:+UseG1GC", "-XX:+UseSerialGC");
    }
  }

  private static void assertRefused(MachineLimits machine, String expectedLimit) {
    assertThatThrownBy(() -> createSizing(machine, 1000).checkLimits(1004))
        .isInstanceOf(ClusterException.class)
        .hasMessageContaining(expectedLimit);
  }
}
