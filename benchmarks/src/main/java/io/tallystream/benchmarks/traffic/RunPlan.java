package io.tallystream.benchmarks.traffic;

import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.benchmarks.workload.Traffic;
import java.util.List;

/**
 * Everything that determines the records of one run and their ids.
 *
 * @param firstStreamId differs between runs, so that they can share a cluster
 */
public record RunPlan(
    Traffic traffic, List<Fault> faults, long firstStreamId, long eventTimeStartMillis) {}
