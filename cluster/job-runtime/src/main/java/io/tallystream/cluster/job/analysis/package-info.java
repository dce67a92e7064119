/** Refuses a job whose bytecode is not deterministic. */
@NullMarked
package io.tallystream.cluster.job.analysis;

import org.jspecify.annotations.NullMarked;
