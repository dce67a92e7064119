/** The job API. Start with {@link io.tallystream.api.job.Job}. */
@NullMarked
package io.tallystream.api.job;

import org.jspecify.annotations.NullMarked;
