package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.process.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandTest {
  @Test
  void dividesMemoryUnlessTheNodesOwnCgroupHasALimit(@TempDir Path directory) throws IOException {
    List<NodeSpec> nodes =
        new ClusterTemplate().createConfig(directory.resolve("cluster.conf")).spec().nodes();
    NodeSpec node = nodes.get(0);
    Optional<Cgroup> ownGroup = Optional.of(new Cgroup(directory));

    assertThat(NodeCommand.listNodesSharingMemory(nodes, node, Optional.empty()))
        .hasSizeGreaterThan(1)
        .isEqualTo(nodes);
    Files.writeString(directory.resolve("memory.max"), "max\n");
    assertThat(NodeCommand.listNodesSharingMemory(nodes, node, ownGroup)).isEqualTo(nodes);
    Files.writeString(directory.resolve("memory.max"), "8589934592\n");
    assertThat(NodeCommand.listNodesSharingMemory(nodes, node, ownGroup)).containsExactly(node);
  }
}
