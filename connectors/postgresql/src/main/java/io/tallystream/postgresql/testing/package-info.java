/** A disposable PostgreSQL server for tests and benchmarks. */
@NullMarked
package io.tallystream.postgresql.testing;

import org.jspecify.annotations.NullMarked;
