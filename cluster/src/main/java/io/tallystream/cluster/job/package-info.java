/** Loads jobs, and changes the code, parameters and lookup tables of a running cluster. */
@NullMarked
package io.tallystream.cluster.job;

import org.jspecify.annotations.NullMarked;
