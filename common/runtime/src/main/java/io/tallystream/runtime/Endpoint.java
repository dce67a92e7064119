package io.tallystream.runtime;

/** A TCP address. An IPv6 host has brackets only in the text form. */
public record Endpoint(String host, int port) {
  public Endpoint {
    if (host.startsWith("[") && host.endsWith("]")) {
      host = host.substring(1, host.length() - 1);
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
