/** Benchmarks of the sockets and the record log alone, without any role. */
@NullMarked
package io.tallystream.benchmarks.transport;

import org.jspecify.annotations.NullMarked;
