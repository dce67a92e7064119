package io.tallystream.cluster.admin.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.config.ClusterSpec;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class WorkerDomainsTest {
  private static ClusterSpec createSpec(UnaryOperator<String> hostResolver) {
    return new ClusterTemplate()
        .setHostResolver(hostResolver)
        .createConfig(Path.of("/cluster.conf"))
        .spec();
  }

  @Test
  void notesOnlyDomainsThatShareOneHost() {
    assertThat(WorkerDomains.fromReport(createSpec(name -> "127.0.0.1"), null).listNotes())
        .singleElement()
        .asString()
        .startsWith("3 failure domains share one host");
    assertThat(WorkerDomains.fromReport(createSpec(name -> name), null).listNotes()).isEmpty();
  }

  @Test
  void prefersLoggedDomainsAndNamesDifferences() {
    ClusterSpec spec = createSpec(name -> name);
    WorkerDomains domains = new WorkerDomains(spec, Map.of("worker-0", "rack", "worker-9", "x"));

    assertThat(domains.getDomain(spec.findNode("worker-0").orElseThrow())).isEqualTo("rack");
    assertThat(domains.listNotes())
        .satisfiesExactly(
            note -> assertThat(note).contains("another domain for worker-0"),
            note -> assertThat(note).contains("lacks the members worker-9"));
  }
}
