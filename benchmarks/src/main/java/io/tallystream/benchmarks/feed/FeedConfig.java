package io.tallystream.benchmarks.feed;

import io.tallystream.benchmarks.traffic.RunPlan;
import io.tallystream.runtime.Endpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of one feed process, which simulates the sites of {@code part}.
 *
 * @param receivers the workers' endpoints for the plan's transport
 * @param credentialFile a gateway's credential, or null without TLS
 */
record FeedConfig(
    RunPlan plan, List<Endpoint> receivers, @Nullable String credentialFile, FeedPart part) {}
