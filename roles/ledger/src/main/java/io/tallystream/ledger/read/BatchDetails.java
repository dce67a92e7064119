package io.tallystream.ledger.read;

import io.tallystream.api.data.Columns;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.protocol.proto.ControlTotals;

/**
 * One visible batch.
 *
 * @param duplicateCount the resent records that the plan excluded, without the sequence conflicts
 * @param runs the accepted records, as rows of {@link AuditSchemas#RUNS}
 * @param partitions the winning write of each partition, as rows of {@link AuditSchemas#PARTITIONS}
 */
public record BatchDetails(
    long batch,
    long cutTimeMillis,
    long recordCount,
    long duplicateCount,
    ControlTotals totals,
    Columns runs,
    Columns partitions) {}
