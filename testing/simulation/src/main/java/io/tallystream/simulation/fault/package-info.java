/** Random faults that stay within the fault model. */
@NullMarked
package io.tallystream.simulation.fault;

import org.jspecify.annotations.NullMarked;
