package io.tallystream.benchmarks.feed;

import org.jspecify.annotations.Nullable;

/**
 * One line of a feed process's output. The first one means that its sites are connected.
 *
 * @param log present in the last message only
 */
record FeedMessage(long scheduledRecords, long acknowledgedRecords, @Nullable FeedLog log) {}
