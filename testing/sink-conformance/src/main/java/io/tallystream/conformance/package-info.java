/** The tests that every {@link io.tallystream.api.sink.Sink} must pass; see docs/sinks.md. */
@NullMarked
package io.tallystream.conformance;

import org.jspecify.annotations.NullMarked;
