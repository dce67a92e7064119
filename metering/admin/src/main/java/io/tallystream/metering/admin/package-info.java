/**
 * Loads cycle days into a cluster that runs the period-totals job, and closes its billing periods.
 */
@NullMarked
package io.tallystream.metering.admin;

import org.jspecify.annotations.NullMarked;
