package io.tallystream.api.sink;

import java.util.List;

/**
 * What a shard needs to resume from a sink. In a new sink, every number is 0, each partition has a
 * head at batch 0 with hash 0, and there are no commits.
 *
 * @param heads each partition's head at {@code publishedBatch}; while reseeding, the seeds' heads
 * @param unpublishedCommits those of one partition are in batch order
 */
public record SinkState(
    WriteToken token,
    long publishedBatch,
    long publishedPlanHash,
    boolean reseeding,
    List<PartitionHead> heads,
    List<CommitSummary> unpublishedCommits) {}
