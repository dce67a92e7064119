package io.tallystream.api.sink;

/**
 * What {@link Sink#compactStorage} must keep.
 *
 * @param floorBatch totals must stay readable as of this batch and every later one
 * @param pinnedBatch at most {@code floorBatch}: the oldest batch of a running scan, which should
 *     stay readable unless that takes twice the space of {@code historyBytes} or the disk is short
 * @param archivedBatch the history of later batches must be kept whatever its size
 * @param historyBytes the size above which the oldest history is deleted
 */
public record Retention(long floorBatch, long pinnedBatch, long archivedBatch, long historyBytes) {}
