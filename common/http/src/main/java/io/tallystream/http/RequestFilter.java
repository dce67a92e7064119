package io.tallystream.http;

import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Principal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides from the request line and headers alone whether a request reaches a handler. */
final class RequestFilter {
  static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  static final int MAX_HEADER_BYTES = 32 << 10;

  /** Without TLS and without the secret, another user of the machine may only monitor. */
  private static final Principal OTHER_USER = new Principal(Principal.Kind.MONITOR, "local");

  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d*$");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[::1]", Pattern.CASE_INSENSITIVE);

  /**
   * A request that awaits only its body.
   *
   * @param needsTrustedPeer whether the handler may run only for root and this process's user
   */
  record Admission(HttpHandler handler, HttpRequest head, boolean needsTrustedPeer) {
    HttpRequest attachBody(ByteSlice body) {
      return new HttpRequest(
          head.method(),
          head.path(),
          head.pathParameters(),
          head.queryParameters(),
          head.headers(),
          body,
          head.principal());
    }
  }

  private final Endpoint endpoint;
  private final HttpRoutes routes;
  private final @Nullable AdminAuthenticator authenticator;

  RequestFilter(Endpoint endpoint, HttpRoutes routes, @Nullable AdminAuthenticator authenticator) {
    this.authenticator = authenticator;
    this.endpoint = endpoint;
    this.routes = routes;
  }

  Admission admitRequest(io.netty.handler.codec.http.HttpRequest head, Principal principal)
      throws RefusedRequestException {
    checkSyntax(head.decoderResult().cause());
    Map<String, String> headers = new LinkedHashMap<>();
    for (Map.Entry<String, String> header : head.headers()) {
      headers.merge(
          header.getKey().toLowerCase(Locale.ROOT),
          header.getValue(),
          (first, second) -> first + ", " + second);
    }
    checkOrigin(headers, Principal.LOCAL.equals(principal));
    String path;
    Map<String, List<String>> queryParameters;
    try {
      QueryStringDecoder target = new QueryStringDecoder(head.uri());
      path = target.path();
      queryParameters = target.parameters();
    } catch (IllegalArgumentException invalidEscape) {
      throw new RefusedRequestException(400, "the request target has an invalid percent escape");
    }
    String method = head.method().name();
    HttpRoutes.Match route = findRoute(method, path);
    checkAccess(route.access(), principal);
    String clusterId = headers.getOrDefault(HttpRoutes.CLUSTER_HEADER, routes.getClusterId());
    if (route.access() != Access.PUBLIC && !clusterId.equals(routes.getClusterId())) {
      throw new RefusedRequestException(
          421,
          "%s belongs to cluster_id=%s, expected %s; stop that cluster, or use other ports"
              .formatted(endpoint, routes.getClusterId(), clusterId));
    }
    boolean needsTrustedPeer =
        Principal.LOCAL.equals(principal)
            && !route.access().isGrantedTo(OTHER_USER)
            && (authenticator == null
                || !authenticator.isAuthorized(headers.getOrDefault("authorization", "")));
    if (needsTrustedPeer && route.access() == Access.ADMIN) {
      throw new RefusedRequestException(createSecretRefusal("an admin request"));
    }
    if (HttpUtil.getContentLength(head, 0L) > HttpRequest.MAX_BODY_BYTES) {
      throw RefusedRequestException.createBodyTooLarge();
    }
    String encoding = headers.getOrDefault("content-encoding", "identity");
    if (!encoding.equalsIgnoreCase("identity")) {
      throw new RefusedRequestException(
          415, "Content-Encoding=%s is not supported; expected identity".formatted(encoding));
    }
    return new Admission(
        route.handler(),
        new HttpRequest(
            method,
            path,
            route.pathParameters(),
            queryParameters,
            headers,
            ByteSlice.EMPTY,
            principal),
        needsTrustedPeer);
  }

  static void checkSyntax(@Nullable Throwable decoderFailure) throws RefusedRequestException {
    if (decoderFailure instanceof TooLongHttpLineException) {
      throw new RefusedRequestException(
          414, "the request line must be at most %d bytes".formatted(MAX_REQUEST_LINE_BYTES));
    } else if (decoderFailure instanceof TooLongHttpHeaderException) {
      throw new RefusedRequestException(
          431, "the headers must be at most %d bytes".formatted(MAX_HEADER_BYTES));
    } else if (decoderFailure != null) {
      throw new RefusedRequestException(400, "the request is not valid HTTP/1.1");
    }
  }

  /**
   * Refuses what a foreign web page makes a browser send: a cross-origin request, which carries an
   * Origin, or, without TLS, a request to the page's own host name rebound to a loopback address.
   */
  private void checkOrigin(Map<String, String> headers, boolean plaintext)
      throws RefusedRequestException {
    String authority = headers.getOrDefault("host", endpoint.toString());
    String host = PORT_SUFFIX.matcher(authority).replaceFirst("");
    if (plaintext
        && !LOOPBACK_HOST.matcher(host).matches()
        && !host.equalsIgnoreCase(endpoint.host())) {
      throw new RefusedRequestException(
          403, "Host=%s must be localhost or a loopback address".formatted(authority));
    }
    String origin = headers.get("origin");
    if (origin != null
        && !origin.equalsIgnoreCase((plaintext ? "http://" : "https://") + authority)) {
      throw new RefusedRequestException(
          403, "Origin=%s is refused: cross-origin requests are not allowed".formatted(origin));
    }
  }

  private HttpRoutes.Match findRoute(String method, String path) throws RefusedRequestException {
    List<HttpRoutes.Match> matches = routes.findMatches(path);
    if (matches.isEmpty()) {
      throw new RefusedRequestException(
          404,
          "path=%s does not exist on this node; workers accept records, ledger shards answer reads, and coordinators serve the dashboard"
              .formatted(path));
    }
    for (HttpRoutes.Match match : matches) {
      if (match.method().equals(method.equals("HEAD") ? "GET" : method)) {
        return match;
      }
    }
    String allowed = String.join(", ", matches.stream().map(HttpRoutes.Match::method).toList());
    throw new RefusedRequestException(
        HttpResponse.createError(405, "method=%s must be %s".formatted(method, allowed))
            .withHeader("Allow", allowed));
  }

  static HttpResponse createSecretRefusal(String requestDescription) {
    return HttpResponse.createError(
            401,
            requestDescription
                + " needs the header 'Authorization: Bearer SECRET', with the content of admin.secret in the cluster's directory")
        .withHeader("WWW-Authenticate", "Bearer");
  }

  private static void checkAccess(Access access, Principal principal)
      throws RefusedRequestException {
    if (access.isGrantedTo(principal)) {
      return;
    }
    throw principal.equals(Principal.ANONYMOUS)
        ? new RefusedRequestException(401, "a valid, unrevoked client certificate is required")
        : new RefusedRequestException(
            403,
            "the %s credential does not have the %s right".formatted(principal.kind(), access));
  }
}
