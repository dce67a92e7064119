/** The resent records that plans have excluded, until they are compared with their originals. */
@NullMarked
package io.tallystream.coordinator.metadata.resends;

import org.jspecify.annotations.NullMarked;
