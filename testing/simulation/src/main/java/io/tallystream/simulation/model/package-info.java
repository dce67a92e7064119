/** The expected results, computed from the sites' records without the engine. */
@NullMarked
package io.tallystream.simulation.model;

import org.jspecify.annotations.NullMarked;
