package io.tallystream.archive.store;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class S3ObjectStoreTest extends ObjectStoreContract {
  private static S3Server server;

  @BeforeAll
  static void startServer(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    String executable = System.getenv("SEAWEEDFS_EXECUTABLE");
    assumeTrue(
        executable != null,
        "SEAWEEDFS_EXECUTABLE is not set; bin/test installs the server and sets it");
    server = S3Server.startServer(Path.of(executable), directory);
    server.createBucket();
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    if (server != null) {
      server.stopServer();
    }
  }

  @Override
  String createStoreUrl() {
    server.configureClients();
    return "s3://" + S3Server.BUCKET + "/Billing records/" + UUID.randomUUID();
  }

  @Override
  String getMissingStoreUrl() {
    return "s3://missing-bucket";
  }

  @Test
  void failsWithWrongCredential() throws IOException {
    System.setProperty("aws.secretAccessKey", "wrong");
    try (ObjectStore deniedStore = ObjectStores.openStore(store.toString())) {
      assertThatIOException()
          .isThrownBy(() -> deniedStore.findObject(KEY))
          .withMessageContainingAll(KEY.path(), "403");
    }
  }

  @Test
  void refusesServerThatIgnoresConditions() throws IOException {
    HttpServer unconditionalServer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    unconditionalServer.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    unconditionalServer.start();
    try {
      System.setProperty(
          "aws.endpointUrlS3", "http://127.0.0.1:" + unconditionalServer.getAddress().getPort());
      assertThatIOException()
          .isThrownBy(() -> ObjectStores.prepareStore("s3://archive"))
          .withMessageContaining("ignores conditional writes");
    } finally {
      unconditionalServer.stop(0);
    }
  }
}
