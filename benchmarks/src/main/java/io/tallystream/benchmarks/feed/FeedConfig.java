package io.tallystream.benchmarks.feed;

import io.tallystream.benchmarks.traffic.RunPlan;
import io.tallystream.runtime.Endpoint;
import java.util.List;

/**
 * The input of one feed process, which simulates every {@code processCount}th site.
 *
 * @param receivers the workers' endpoints for the plan's transport
 */
record FeedConfig(RunPlan plan, List<Endpoint> receivers, int processIndex, int processCount) {}
