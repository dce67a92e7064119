package io.tallystream.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs one cluster with two ledger shards for all tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedClusterTestBase {
  Path scratchDirectory;
  ClusterFixture cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    scratchDirectory = directory;
    cluster = new ClusterFixture(directory.resolve("cluster"));
    cluster.createCluster("--ledger-shards", 2);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }
}
