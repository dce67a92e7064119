package io.tallystream.protocol.config;

import io.tallystream.runtime.Endpoint;
import java.util.List;

/**
 * One node of the cluster.
 *
 * @param domain the failure domain; data is durable once it is synced in two domains
 * @param sitePort the port of the site protocol, which only a worker opens
 */
public record NodeSpec(
    String name, Role role, String domain, String host, int nodePort, int httpPort, int sitePort) {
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
