package io.tallystream.api.sink;

/**
 * The output of one batch for one partition.
 *
 * @param rows the new totals of the keys that changed, each key once
 * @param finalRows the last totals of keys that left the job's state, each key once
 * @param rejects the records that the job rejected
 */
public record Commit(
    CommitSummary summary, PackedRows rows, PackedRows finalRows, PackedRows rejects) {}
