package io.tallystream.cluster.admin.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Compares the member workers and their failure domains with a configuration file. */
record WorkerDomains(ClusterSpec spec, Map<String, String> domainsByMember) {
  private static final int MAX_LISTED_COUNT = 5;

  /** Takes the members from the leader's status or, without a leader, from the file. */
  static WorkerDomains fromReport(ClusterSpec spec, @Nullable JsonNode leaderReport) {
    Map<String, String> domains = new LinkedHashMap<>();
    if (leaderReport == null) {
      spec.getNodes(Role.WORKER).forEach(node -> domains.put(node.name(), node.domain()));
    } else {
      for (JsonNode worker : leaderReport.at("/leader_status/workers")) {
        domains.put(worker.path("name").asText(), worker.path("domain").asText());
      }
    }
    return new WorkerDomains(spec, domains);
  }

  boolean isMember(NodeSpec node) {
    return node.role() != Role.WORKER || domainsByMember.containsKey(node.name());
  }

  String getDomain(NodeSpec node) {
    return domainsByMember.getOrDefault(node.name(), node.domain());
  }

  List<String> listNotes() {
    Map<String, Set<String>> domainsByHost = new TreeMap<>();
    Set<String> unlisted = new TreeSet<>(domainsByMember.keySet());
    List<String> edited = new ArrayList<>();
    for (NodeSpec worker : spec.getNodes(Role.WORKER)) {
      if (unlisted.remove(worker.name())) {
        String host = worker.host().startsWith("127.") ? "127.0.0.1" : worker.host();
        domainsByHost.computeIfAbsent(host, absent -> new TreeSet<>()).add(getDomain(worker));
        if (!getDomain(worker).equals(worker.domain())) {
          edited.add(worker.name());
        }
      }
    }
    List<String> notes = new ArrayList<>();
    domainsByHost.entrySet().stream()
        .filter(host -> host.getValue().size() > 1)
        .limit(MAX_LISTED_COUNT)
        .forEach(
            host ->
                notes.add(
                    "%s failure domains share one host, %s; losing it can lose every copy of a record."
                        .formatted(host.getValue().size(), host.getKey())));
    if (!edited.isEmpty()) {
      notes.add(
          "The file has another domain for %s; to apply it, restart the coordinators and then those workers."
              .formatted(String.join(", ", edited)));
    }
    if (!unlisted.isEmpty()) {
      notes.add(
          "The file lacks the members %s; only 'tally cluster remove-worker' removes a worker."
              .formatted(String.join(", ", unlisted)));
    }
    return notes;
  }
}
