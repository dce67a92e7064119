package io.tallystream.cluster.security;

import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.http.Access;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.TlsContext;
import java.io.IOException;
import java.security.GeneralSecurityException;

/** Replaces a running node's credential when its file changes. */
public record CredentialReloader(NodeSpec node, TlsContext tls) {
  /** Serves {@link Credential#formatAuthorities} of the credential in use. */
  public static final String AUTHORITIES_PATH = "/v1/authorities";

  public void addRoute(HttpRoutes routes) {
    routes.addRoute(
        "GET",
        AUTHORITIES_PATH,
        Access.ADMIN,
        (request, responder) ->
            responder.sendResponse(
                HttpResponse.createText(
                    200, "text/plain", tls.getCredential().formatAuthorities())));
  }

  /** Reads the file, which blocks, and returns the credential that is then in use. */
  public Credential reloadCredential() {
    tls.reloadCredential(this::checkReplacement);
    return tls.getCredential();
  }

  private void checkReplacement(Credential replacement) throws IOException {
    try {
      if (!tls.getCredential().listAuthorities().contains(replacement.authorityCertificate())) {
        throw new GeneralSecurityException("an authority that this node does not trust issued it");
      }
      if (!replacement.getPrincipal().equals(CredentialStore.getPrincipal(node))) {
        throw new GeneralSecurityException("it was issued to " + replacement.getPrincipal());
      }
      if (!CredentialStore.namesHost(replacement, node.host())) {
        throw new GeneralSecurityException("it does not name host=" + node.host());
      }
    } catch (GeneralSecurityException invalid) {
      throw new IOException(
          "cannot use %s: %s".formatted(replacement.file(), invalid.getMessage()), invalid);
    }
  }
}
