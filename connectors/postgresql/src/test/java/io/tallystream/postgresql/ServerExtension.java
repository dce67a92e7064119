package io.tallystream.postgresql;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.api.sink.Sink;
import io.tallystream.postgresql.testing.TemporaryServer;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs one server for the tests of a class. */
final class ServerExtension implements BeforeAllCallback, AfterAllCallback {
  /** For tests in which no cluster renews the lease. */
  private static final PostgresOptions.Lease LONG_LEASE =
      new PostgresOptions.Lease(Duration.ofDays(1).toMillis(), 0);

  private TemporaryServer server;

  /** Returns a factory of sinks that merge every delta and keep {@code auditBytes} of manifests. */
  static Sink.Factory createEagerFactory(Database database, long auditBytes) {
    return createEagerFactory(database, auditBytes, LONG_LEASE);
  }

  static Sink.Factory createEagerFactory(
      Database database, long auditBytes, PostgresOptions.Lease lease) {
    return createEagerFactory(database, auditBytes, lease, () -> FeatureLevel.BUILD_LEVEL);
  }

  static Sink.Factory createFactoryAtLevel(Database database, IntSupplier featureLevel) {
    return createEagerFactory(database, Long.MAX_VALUE, LONG_LEASE, featureLevel);
  }

  private static Sink.Factory createEagerFactory(
      Database database, long auditBytes, PostgresOptions.Lease lease, IntSupplier featureLevel) {
    return PostgresSink.createFactory(
        database, new PostgresOptions(2, 2, 1, 1, auditBytes, lease), new Metrics(), featureLevel);
  }

  /** Returns {@code database} with further URL parameters. */
  static Database addParameters(Database database, String parameters) {
    return new Database(
        new DatabaseUrl(database.url() + "&" + parameters), database.passwordFile());
  }

  /** Returns {@code database} at other loopback ports. */
  static Database replacePorts(Database database, int... ports) {
    String hosts =
        Arrays.stream(ports).mapToObj(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
    return new Database(
        new DatabaseUrl(database.url().text().replaceFirst("//[^/]+", "//" + hosts)),
        database.passwordFile());
  }

  /** Runs statements on a new connection, and returns the number that the last query selects. */
  static long runSql(Database database, String script) throws IOException, SQLException {
    try (Connection connection = database.openConnection()) {
      return new Session(connection).executeScript(script);
    }
  }

  static ConditionFactory waitUpToTimeout() {
    return Awaitility.await().atMost(Duration.ofMinutes(1));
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
