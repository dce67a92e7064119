package io.tallystream.api.sink;

/**
 * A partition's position in its hash chain: {@code outputHash} covers every batch up to {@code
 * batch}.
 */
public record PartitionHead(int partition, long batch, long outputHash) {}
