package io.tallystream.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.runtime.security.RecentClients.OutdatedClient;
import io.tallystream.runtime.security.TlsContext;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.security.auth.x500.X500Principal;

/**
 * Reports the clients that use the previous authority of a rotation. A PUT names the new
 * authority's subject, and makes the other clients reconnect. A GET then returns one line {@code
 * KIND NAME IDLE_MILLIS} for each of them.
 */
public record OutdatedClientsRoute(TlsContext tls) {
  public static final String PATH = "/v1/authorities/outdated-clients";

  public void addRoutes(HttpRoutes routes) {
    routes.addRoute(
        "PUT",
        PATH,
        Access.ADMIN,
        (request, responder) -> responder.sendResponse(requestReconnects(request)));
    routes.addRoute(
        "GET",
        PATH,
        Access.ADMIN,
        (request, responder) ->
            responder.sendResponse(
                tls.getRecentClients()
                    .findOutdatedClients()
                    .map(this::formatClients)
                    .orElseGet(
                        () -> HttpResponse.createError(409, "no PUT has named an authority"))));
  }

  private HttpResponse requestReconnects(HttpRequest request) {
    String subject = new String(request.body().toByteArray(), UTF_8);
    Optional<X500Principal> issuer =
        tls.getCredential().listAuthorities().stream()
            .map(X509Certificate::getSubjectX500Principal)
            .filter(candidate -> candidate.getName().equals(subject))
            .findFirst();
    issuer.ifPresent(tls.getRecentClients()::requestReconnects);
    return issuer.isPresent()
        ? HttpResponse.createText(200, "text/plain", "")
        : HttpResponse.createError(409, "the body must be the subject of a trusted authority");
  }

  private HttpResponse formatClients(List<OutdatedClient> clients) {
    return HttpResponse.createText(
        200,
        "text/plain",
        clients.stream()
            .filter(client -> !tls.getRevocations().isRevoked(client.identity()))
            .map(
                client ->
                    String.join(
                        " ",
                        client.identity().principal().kind().name(),
                        client.identity().principal().name(),
                        Long.toString(client.idleTime().toMillis())))
            .collect(Collectors.joining("\n")));
  }
}
