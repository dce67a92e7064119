package io.tallystream.cluster.node;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** The blocking HTTP requests of a node that cannot use the other nodes' node ports. */
final class NodeHttpRequests {
  static final int TIMEOUT_MILLIS = 5_000;

  private NodeHttpRequests() {}

  /** Creates a GET request for {@code path} on {@code server}, without connecting. */
  static HttpURLConnection createRequest(
      ClusterConfig config, NodeSpec server, String path, @Nullable Credential credential)
      throws IOException {
    HttpURLConnection request =
        (HttpURLConnection)
            URI.create(config.getHttpUrl(server) + path).toURL().openConnection(Proxy.NO_PROXY);
    if (credential != null && request instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(credential.createSslContext().getSocketFactory());
    }
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setRequestProperty("Connection", "close");
    request.setRequestProperty(HttpRoutes.CLUSTER_HEADER, config.spec().clusterId());
    return request;
  }
}
