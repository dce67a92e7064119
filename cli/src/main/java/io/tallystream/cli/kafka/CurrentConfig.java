package io.tallystream.cli.kafka;

import io.tallystream.cluster.config.ClusterConfig;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the edits of {@code cluster.conf}, so that a command that runs for months finds nodes
 * that were moved or replaced. Thread-safe.
 */
final class CurrentConfig implements Supplier<ClusterConfig> {
  private static final Logger LOG = LoggerFactory.getLogger(CurrentConfig.class);

  private ClusterConfig config;

  /** The first call reads the file, which may have changed since the caller read it. */
  private long modifiedMillis = -1;

  CurrentConfig(ClusterConfig config) {
    this.config = config;
  }

  /** Returns the latest valid configuration of the same cluster. */
  @Override
  public synchronized ClusterConfig get() {
    long currentMillis = config.file().toFile().lastModified();
    if (currentMillis != modifiedMillis) {
      try {
        ClusterConfig edited = ClusterConfig.readFile(config.file());
        if (!edited.spec().clusterId().equals(config.spec().clusterId())) {
          LOG.warn(
              "Ignoring {}, which now has cluster_id={}", config.file(), edited.spec().clusterId());
        } else if (!edited.spec().equals(config.spec())) {
          config = edited;
        }
      } catch (RuntimeException invalid) {
        LOG.warn(
            "Keeping the earlier addresses, because {} is invalid: {}",
            config.file(),
            invalid.getMessage());
      }
      modifiedMillis = currentMillis;
    }
    return config;
  }
}
