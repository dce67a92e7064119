package io.tallystream.postgresql;

import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.config.Timeouts;
import java.util.function.ToLongFunction;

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

  public static PostgresOptions readSettings(ToLongFunction<Setting> settings) {
    return new PostgresOptions(
        (int) settings.applyAsLong(PostgresSettings.WRITE_CONNECTIONS),
        (int) settings.applyAsLong(PostgresSettings.WRITE_CONNECTIONS),
        settings.applyAsLong(PostgresSettings.COMPACTION_RATIO_PERCENT),
        settings.applyAsLong(LedgerSettings.COMPACTION_MIN_BYTES),
        settings.applyAsLong(LedgerSettings.AUDIT_BYTES),
        Lease.DEFAULT);
  }
}
