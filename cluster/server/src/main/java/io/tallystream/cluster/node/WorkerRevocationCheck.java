package io.tallystream.cluster.node;

import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.TlsContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a worker that has missed the revocation list that it is revoked. No node port accepts such
 * a worker, so it asks a coordinator over HTTP when their connection closes or is refused.
 */
final class WorkerRevocationCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRevocationCheck.class);
  private static final String PATH_FORMAT = "/v1/revocations/workers/%s/%s";
  private static final long MIN_INTERVAL_MILLIS = 2_000;
  private static final int MAX_RESPONSE_BYTES = 256;

  private final NodeContext context;
  private final TlsContext tls;
  private final TaskExecutor executor;

  /** The coordinators whose request is pending, or ended within {@link #MIN_INTERVAL_MILLIS}. */
  private final Set<String> queriedNames = new HashSet<>();

  private WorkerRevocationCheck(NodeContext context, TlsContext tls) {
    this.context = context;
    this.tls = tls;
    executor = context.environment().createSerialExecutor("revocation-check");
  }

  /** Starts the checks on a worker, and answers them on a coordinator. */
  static void startChecks(NodeContext context, TlsContext tls) {
    if (context.node().role() == Role.WORKER) {
      context
          .messenger()
          .addDisconnectListener(new WorkerRevocationCheck(context, tls)::handleDisconnect);
    } else if (context.node().role() == Role.COORDINATOR) {
      // A revoked credential counts as anonymous.
      context
          .routes()
          .addRoute(
              "GET",
              PATH_FORMAT.formatted("{name}", "{generation}"),
              Access.PUBLIC,
              (request, responder) -> responder.sendResponse(createResponse(request, tls)));
    }
  }

  private static HttpResponse createResponse(HttpRequest request, TlsContext tls) {
    String generation = request.getPathParameter("generation");
    if (!generation.matches("[0-9]{1,18}")) {
      return HttpResponse.createError(
          400, "generation=%s must be a number of at most 18 digits".formatted(generation));
    }
    Principal worker = new Principal(Principal.Kind.WORKER, request.getPathParameter("name"));
    boolean revoked =
        tls.getRevocations().isRevoked(new Identity(worker, Long.parseLong(generation)));
    return HttpResponse.createJson(200, Json.formatJson(Map.of("revoked", revoked)));
  }

  private void handleDisconnect(String peerName) {
    NodeSpec peer = context.messenger().findPeer(peerName).orElse(null);
    if (peer == null
        || peer.role() != Role.COORDINATOR
        || tls.isCredentialRevoked()
        || !queriedNames.add(peerName)) {
      return;
    }
    Credential credential = tls.getCredential();
    executor.submitTask(
        () -> fetchRevoked(peer, credential),
        revoked -> {
          if (revoked) {
            tls.markRevoked(credential);
          }
          scheduleExpiry(peerName);
        },
        failure -> {
          LOGGER.debug("Cannot ask {} about the revocation: {}", peerName, failure.toString());
          scheduleExpiry(peerName);
        });
  }

  private void scheduleExpiry(String peerName) {
    context
        .environment()
        .getEventLoop()
        .schedule(MIN_INTERVAL_MILLIS, () -> queriedNames.remove(peerName));
  }

  /** Only a server with a coordinator's valid credential can report a revocation. */
  private boolean fetchRevoked(NodeSpec coordinator, Credential credential)
      throws IOException, CertificateException {
    long generation = Identity.parseCertificate(credential.certificate()).generation();
    String path = PATH_FORMAT.formatted(context.node().name(), generation);
    HttpsURLConnection request =
        (HttpsURLConnection)
            NodeHttpRequests.createRequest(context.config(), coordinator, path, credential);
    try {
      request.connect();
      X509Certificate certificate = (X509Certificate) request.getServerCertificates()[0];
      Principal server =
          tls.checkPeer(certificate, TlsContext.Side.NODE_CLIENT).identity().principal();
      try (InputStream body = request.getInputStream()) {
        String text = new String(body.readNBytes(MAX_RESPONSE_BYTES), StandardCharsets.UTF_8);
        return server.kind() == Principal.Kind.COORDINATOR
            && Json.parseJson(text).path("revoked").asBoolean();
      }
    } finally {
      request.disconnect();
    }
  }
}
