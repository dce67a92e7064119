/** Reads and changes the code, parameters and lookup tables of a running cluster. */
@NullMarked
package io.tallystream.cluster.admin.job;

import org.jspecify.annotations.NullMarked;
