package io.tallystream.simulation.model;

import io.tallystream.protocol.SegmentId;
import io.tallystream.simulation.workload.SentRecord;

/**
 * A resend that {@code batch} rejects as {@code unverified_duplicate}.
 *
 * @param exclusionMillis the simulated time of the plan that excluded the resend
 */
public record UnverifiedDuplicate(
    SentRecord.Id id,
    long batch,
    long exclusionMillis,
    SegmentId originalSegment,
    long originalBlockIndex) {}
