/** Compares ways to keep running totals in PostgreSQL; see journal/postgresql-layout.md. */
@NullMarked
package io.tallystream.benchmarks.postgresql;

import org.jspecify.annotations.NullMarked;
