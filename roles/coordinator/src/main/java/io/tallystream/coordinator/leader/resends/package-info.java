/** Has resent records compared with their originals. */
@NullMarked
package io.tallystream.coordinator.leader.resends;

import org.jspecify.annotations.NullMarked;
