/**
 * Refuses a job whose bytecode is not deterministic. The analyses are frozen: determinism is
 * undecidable, so a job that evades them is no reason to extend them.
 */
@NullMarked
package io.tallystream.cluster.job.analysis;

import org.jspecify.annotations.NullMarked;
