package io.tallystream.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** A server's routing table. Thread-safe; routes may be added while the server runs. */
public final class HttpRoutes {
  /** The optional request header that names the cluster for which a request is meant. */
  public static final String CLUSTER_HEADER = "tally-cluster";

  private record Route(String method, List<String> segments, Access access, HttpHandler handler) {}

  /** A route whose pattern matches a path. */
  public record Match(
      String method, Access access, HttpHandler handler, Map<String, String> pathParameters) {}

  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private volatile String clusterId = "";

  /** Makes the server refuse a request whose {@link #CLUSTER_HEADER} has another value. */
  public void setClusterId(String clusterId) {
    this.clusterId = clusterId;
  }

  String getClusterId() {
    return clusterId;
  }

  /** Adds a route. In {@code pattern}, a segment <code>{name}</code> matches any one segment. */
  public void addRoute(String method, String pattern, Access access, HttpHandler handler) {
    routes.add(new Route(method, List.of(pattern.split("/", -1)), access, handler));
  }

  /** Returns the routes of any method that match {@code path}, in the order of their addition. */
  public List<Match> findMatches(String path) {
    String[] segments = path.split("/", -1);
    List<Match> matches = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = new LinkedHashMap<>();
      boolean matched = route.segments().size() == segments.length;
      for (int index = 0; matched && index < segments.length; index++) {
        String expected = route.segments().get(index);
        if (expected.startsWith("{") && !segments[index].isEmpty()) {
          parameters.put(expected.substring(1, expected.length() - 1), segments[index]);
        } else {
          matched = expected.equals(segments[index]);
        }
      }
      if (matched) {
        matches.add(new Match(route.method(), route.access(), route.handler(), parameters));
      }
    }
    return matches;
  }
}
