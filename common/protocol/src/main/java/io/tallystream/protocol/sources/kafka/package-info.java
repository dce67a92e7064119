/** What the Kafka source and the planner share: ids from offsets, and the registry's entries. */
@NullMarked
package io.tallystream.protocol.sources.kafka;

import org.jspecify.annotations.NullMarked;
