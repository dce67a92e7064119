package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.postgresql.Database;
import io.tallystream.postgresql.testing.TemporaryServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fork between restored nodes and a PostgreSQL ledger, in a cluster that Kafka feeds. */
class ForkConnectorsIT {
  @TempDir Path directory;

  @Test
  void keepsTheDatabaseAndBillsEachMessageOnce() throws Exception {
    assumeTrue(TemporaryServer.isInstalled(), "the package postgresql is not installed");
    try (TemporaryServer server = TemporaryServer.createServer();
        KafkaFixture kafka = new KafkaFixture(directory)) {
      Database database = server.getDatabase();
      ClusterFixture cluster = kafka.cluster;
      cluster.createCluster(
          "--ledger", database.url(), "--ledger-password-file", database.passwordFile());
      kafka.broker.createTopic("usage", 1, Map.of());
      kafka.sendRecords("usage", "7", 2);
      kafka.runUntilCaughtUp("usage").requireSuccess();
      kafka.assertRecordCount("7", 2);
      restartAfterScript(cluster, "cp -a data night").requireSuccess();
      kafka.sendRecords("usage", "7", 3);
      kafka.runUntilCaughtUp("usage").requireSuccess();
      waitForSqlRecordCount(database, 5);

      assertThat(restartAfterScript(cluster, "mv data current && cp -a night data").errors())
          .contains("ledger-0 is ahead");
      assertThat(cluster.runClusterCommand("resolve-fork", "--yes").errors())
          .contains("No metadata log has the plan");

      assertThat(
              restartAfterScript(
                      cluster,
                      "rm -r data/ledger-* data/worker-* && mv current/ledger-* current/worker-* data")
                  .errors())
          .contains("has forked");
      cluster.runClusterCommand("resolve-fork", "--yes").requireSuccess();
      waitForSqlRecordCount(database, 5);

      kafka.sendRecords("usage", "7", 1);
      kafka.runUntilCaughtUp("usage").requireSuccess();
      kafka.assertRecordCount("7", 6);
      waitForSqlRecordCount(database, 6);
    }
  }

  private static Tally.Result restartAfterScript(ClusterFixture cluster, String script) {
    cluster.runClusterCommand("stop").requireSuccess();
    Tally.runProcess(new ProcessBuilder("sh", "-c", script).directory(cluster.directory.toFile()))
        .requireSuccess();
    return cluster.runClusterCommand("start");
  }

  private static void waitForSqlRecordCount(Database database, long expectedCount) {
    waitUpToTimeout()
        .untilAsserted(() -> assertThat(querySqlRecordCount(database)).isEqualTo(expectedCount));
  }

  private static long querySqlRecordCount(Database database) throws IOException, SQLException {
    try (Connection connection = database.openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT sum(record_count) FROM totals")) {
      assertThat(result.next()).isTrue();
      return result.getLong(1);
    }
  }
}
