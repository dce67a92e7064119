package io.tallystream.protocol.config;

import io.tallystream.runtime.Endpoint;
import java.util.List;

/**
 * One node of the cluster.
 *
 * @param domain the failure domain; data is durable once it is synced in two domains
 * @param sitePort the port of the site protocol, which only a worker opens
 * @param zone the data centre that contains the domain; empty in a cluster without zones
 */
public record NodeSpec(
    String name,
    Role role,
    String domain,
    String host,
    int nodePort,
    int httpPort,
    int sitePort,
    String zone) {
  /** Creates a node without a zone. */
  public NodeSpec(
      String name,
      Role role,
      String domain,
      String host,
      int nodePort,
      int httpPort,
      int sitePort) {
    this(name, role, domain, host, nodePort, httpPort, sitePort, "");
  }

  public NodeSpec withZone(String newZone) {
    return new NodeSpec(name, role, domain, host, nodePort, httpPort, sitePort, newZone);
  }

  public Endpoint getNodeEndpoint() {
    return new Endpoint(host, nodePort);
  }

  public Endpoint getHttpEndpoint() {
    return new Endpoint(host, httpPort);
  }

  /** Returns every address on which the node listens. */
  public List<Endpoint> listEndpoints() {
    return role == Role.WORKER
        ? List.of(getNodeEndpoint(), getHttpEndpoint(), getSiteEndpoint())
        : List.of(getNodeEndpoint(), getHttpEndpoint());
  }

  public Endpoint getSiteEndpoint() {
    return new Endpoint(host, sitePort);
  }
}
