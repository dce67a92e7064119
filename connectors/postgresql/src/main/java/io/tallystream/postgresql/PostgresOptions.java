package io.tallystream.postgresql;

import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;

/**
 * The values of the settings that a {@link PostgresSink} uses.
 *
 * @param auditBytes the size of a shard's manifests and rejects above which the oldest are deleted
 */
public record PostgresOptions(
    int writeConnections,
    int mergeConnections,
    long compactionRatioPercent,
    long compactionMinBytes,
    long auditBytes,
    Lease lease) {
  /**
   * The times of a shard's confirmation to SQL readers.
   *
   * @param expiryWaitMillis the delay before a shard opens a server on which it has no lease
   */
  public record Lease(long durationMillis, long expiryWaitMillis) {
    /** The wait also covers a former primary's last renewal, which may follow its replacement. */
    public static final Lease DEFAULT =
        new Lease(Timeouts.RESTART_MILLIS, Timeouts.RESTART_MILLIS + Timeouts.REPORT_MILLIS);
  }

  /**
   * No free space bounds the database's tables, so they do not follow the audit trail's default.
   */
  private static final long DEFAULT_AUDIT_BYTES = 32_000_000_000L;

  public static PostgresOptions readSettings(ClusterSpec cluster) {
    return new PostgresOptions(
        (int) cluster.getSetting(PostgresSettings.WRITE_CONNECTIONS),
        (int) cluster.getSetting(PostgresSettings.WRITE_CONNECTIONS),
        cluster.getSetting(PostgresSettings.COMPACTION_RATIO_PERCENT),
        cluster.getSetting(LedgerSettings.COMPACTION_MIN_BYTES),
        cluster.settings().getOrDefault(LedgerSettings.AUDIT_BYTES.name(), DEFAULT_AUDIT_BYTES),
        Lease.DEFAULT);
  }
}
