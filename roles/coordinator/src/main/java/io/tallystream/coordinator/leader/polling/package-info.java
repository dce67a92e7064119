/** Polls the workers, and delivers the commands that wait for them. */
@NullMarked
package io.tallystream.coordinator.leader.polling;

import org.jspecify.annotations.NullMarked;
