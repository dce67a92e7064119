/** Accepts records from sites and over HTTP, and acknowledges them once they are durable. */
@NullMarked
package io.tallystream.worker.ingest;

import org.jspecify.annotations.NullMarked;
