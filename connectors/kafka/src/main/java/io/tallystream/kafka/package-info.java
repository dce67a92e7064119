/** A client of the cluster that forwards the messages of Kafka topics. */
@NullMarked
package io.tallystream.kafka;

import org.jspecify.annotations.NullMarked;
