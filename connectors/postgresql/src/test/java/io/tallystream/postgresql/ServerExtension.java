package io.tallystream.postgresql;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.api.sink.Sink;
import io.tallystream.postgresql.testing.TemporaryServer;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs one server for the tests of a class. */
final class ServerExtension implements BeforeAllCallback, AfterAllCallback {
  private TemporaryServer server;

  /** Returns a factory of sinks that merge every delta and keep {@code auditBytes} of manifests. */
  static Sink.Factory createEagerFactory(Database database, long auditBytes) {
    return PostgresSink.createFactory(
        database, new PostgresOptions(2, 2, 1, 1, auditBytes), new Metrics());
  }

  TemporaryServer getServer() {
    return server;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    assumeTrue(TemporaryServer.isInstalled(), "the package postgresql is not installed");
    server = TemporaryServer.createServer();
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    if (server != null) {
      server.close();
    }
  }
}
