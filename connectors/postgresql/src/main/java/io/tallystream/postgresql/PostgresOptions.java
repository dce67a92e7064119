package io.tallystream.postgresql;

import io.tallystream.ledger.LedgerSettings;
import io.tallystream.protocol.config.Setting;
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
    long auditBytes) {
  public static PostgresOptions readSettings(ToLongFunction<Setting> settings) {
    return new PostgresOptions(
        (int) settings.applyAsLong(PostgresSettings.WRITE_CONNECTIONS),
        (int) settings.applyAsLong(PostgresSettings.WRITE_CONNECTIONS),
        settings.applyAsLong(PostgresSettings.COMPACTION_RATIO_PERCENT),
        settings.applyAsLong(LedgerSettings.COMPACTION_MIN_BYTES),
        settings.applyAsLong(LedgerSettings.AUDIT_BYTES));
  }
}
