package io.tallystream.protocol.config;

import io.tallystream.runtime.Endpoint;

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

  public Endpoint getSiteEndpoint() {
    return new Endpoint(host, sitePort);
  }
}
