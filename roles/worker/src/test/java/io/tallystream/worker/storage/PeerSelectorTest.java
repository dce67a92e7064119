package io.tallystream.worker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.worker.TestWorkers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerSelectorTest {
  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcdefgh", "aaaabbbbcccc", "aabbccddee"})
  void spreadsReplicasEvenlyOverDistinctDomains(String domains) {
    ClusterSpec cluster = TestWorkers.createSpec(domains, Map.of());
    Map<String, Integer> replicaCountsByWorker = new HashMap<>();
    for (NodeSpec node : cluster.nodes()) {
      PeerSelector selector = new PeerSelector(cluster, node);
      assertThat(selector.getPeers())
          .extracting(NodeSpec::domain)
          .hasSize(2)
          .doesNotHaveDuplicates()
          .doesNotContain(node.domain());
      selector
          .getPeers()
          .forEach(peer -> replicaCountsByWorker.merge(peer.name(), 1, Integer::sum));
    }
    assertThat(replicaCountsByWorker.values()).hasSize(domains.length()).containsOnly(2);
  }

  @Test
  void usesDegradedWorkerOnlyForDurability() {
    ClusterSpec cluster = TestWorkers.createSpec("abc", Map.of());
    PeerSelector selector = new PeerSelector(cluster, cluster.nodes().get(0));
    selector.setDegradedWorkers(List.of("worker-1"));
    assertThat(selector.getPeers()).extracting(NodeSpec::name).containsExactly("worker-2");
    selector.suspectPeer("worker-2", 0);
    assertThat(selector.getPeers()).extracting(NodeSpec::name).containsExactly("worker-1");
  }

  @Test
  void doesNotCountOwnDomainTwice() {
    ClusterSpec cluster = TestWorkers.createSpec("aaab", Map.of());
    PeerSelector selector = new PeerSelector(cluster, cluster.nodes().get(0));
    assertThat(selector.getPeers()).extracting(NodeSpec::domain).containsExactly("b", "a");
    assertThat(selector.canReachDurability()).isTrue();
    selector.suspectPeer("worker-3", 0);
    assertThat(selector.getPeers()).extracting(NodeSpec::domain).containsExactly("a", "a");
    assertThat(selector.canReachDurability()).isFalse();
  }
}
