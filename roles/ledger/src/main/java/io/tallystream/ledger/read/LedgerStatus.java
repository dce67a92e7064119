package io.tallystream.ledger.read;

/**
 * The state of the whole ledger. The counters are sums over the shards' current processes.
 *
 * @param visibleBatch the last batch that every shard has published
 * @param firstUnarchivedBatch the first batch that a restore would lose, or 0 if there is none
 */
public record LedgerStatus(
    long visibleBatch,
    long epoch,
    long duplicateWrites,
    long staleEpochWrites,
    long checksumConflictWrites,
    long firstUnarchivedBatch) {}
