package io.tallystream.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.runtime.security.AdminSecret;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.UUID;

/**
 * Checks the Authorization header of a request without TLS. It has either the {@link AdminSecret}
 * or a token, which is a MAC of one process's nonce and its node's name. A program on the port of a
 * stopped node can therefore use the token that it receives with no node.
 */
public final class AdminAuthenticator {
  public static final String NONCE_PATH = "/v1/admin-nonce";

  private final AdminSecret secret;
  private final String nodeName;
  private final String nonce = UUID.randomUUID().toString();

  public AdminAuthenticator(AdminSecret secret, String nodeName) {
    this.secret = secret;
    this.nodeName = nodeName;
  }

  /** Returns the Authorization header for the process of {@code nodeName} with {@code nonce}. */
  public static String computeAuthorization(AdminSecret secret, String nodeName, String nonce)
      throws IOException {
    // The suffix keeps the listener's choice of a nonce from yielding a proof for a node port.
    byte[] token = secret.computeMac((nonce + " administering " + nodeName).getBytes(UTF_8));
    return "Bearer " + HexFormat.of().formatHex(token);
  }

  void addNonceRoute(HttpRoutes routes) {
    routes.addRoute(
        "GET",
        NONCE_PATH,
        Access.PUBLIC,
        (request, responder) ->
            responder.sendResponse(HttpResponse.createText(200, "text/plain", nonce)));
  }

  /** Returns false if the secret's file is unusable. */
  boolean isAuthorized(String authorization) {
    try {
      return !authorization.isEmpty()
          && (secret.matchesAuthorization(authorization)
              || MessageDigest.isEqual(
                  computeAuthorization(secret, nodeName, nonce).getBytes(UTF_8),
                  authorization.getBytes(UTF_8)));
    } catch (IOException unusable) {
      return false;
    }
  }
}
