/** Limits input by the rate of publication, by state memory and by the size of the id index. */
@NullMarked
package io.tallystream.coordinator.leader.admission;

import org.jspecify.annotations.NullMarked;
