package io.tallystream.api.sink;

import io.tallystream.api.data.ByteSlice;

/**
 * A commit without its rows.
 *
 * @param details opaque bytes that a sink returns unchanged: epoch, attempt and control totals
 */
public record CommitSummary(PartitionHead head, ByteSlice details) {}
