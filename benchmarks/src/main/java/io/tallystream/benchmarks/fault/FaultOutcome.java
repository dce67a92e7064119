package io.tallystream.benchmarks.fault;

import io.tallystream.benchmarks.workload.Fault;
import java.util.List;

/**
 * What became of one fault.
 *
 * @param nodeNames empty for a fault on the sites and for a skipped one
 */
public record FaultOutcome(
    Fault fault, boolean applied, List<String> nodeNames, long startMillis, long endMillis) {}
