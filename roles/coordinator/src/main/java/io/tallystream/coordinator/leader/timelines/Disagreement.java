package io.tallystream.coordinator.leader.timelines;

/**
 * How one timeline differs from the metadata log.
 *
 * @param hasLostBatches whether the copy proves that the log lacks a batch, which replacing the
 *     copy does not undo
 */
public record Disagreement(String description, boolean hasLostBatches) {}
