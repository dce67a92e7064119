/** Checks the outputs of a batch and publishes it. */
@NullMarked
package io.tallystream.coordinator.leader.commit;

import org.jspecify.annotations.NullMarked;
