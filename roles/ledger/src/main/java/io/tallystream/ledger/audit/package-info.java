/** The audit trail (manifests, rejects and final rows) and its replication to the coordinators. */
@NullMarked
package io.tallystream.ledger.audit;

import org.jspecify.annotations.NullMarked;
