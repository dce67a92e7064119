package io.tallystream.api.sink;

/**
 * The right to write. A sink applies a write only if both values equal the stored ones.
 *
 * @param epoch the term of the leader that fenced the shard; 0 in a new sink
 * @param generation the number of discards; 0 in a new sink
 */
public record WriteToken(long epoch, long generation) {}
