/** A sink that keeps the ledger in PostgreSQL; see docs/postgresql.md. */
@NullMarked
package io.tallystream.postgresql;

import org.jspecify.annotations.NullMarked;
