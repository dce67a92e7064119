/** Workload files: their model, their parser and random fault schedules. */
@NullMarked
package io.tallystream.benchmarks.workload;

import org.jspecify.annotations.NullMarked;
