/** Writes a job's events to a Kafka topic exactly once. */
@NullMarked
package io.tallystream.kafka.delivery;

import org.jspecify.annotations.NullMarked;
