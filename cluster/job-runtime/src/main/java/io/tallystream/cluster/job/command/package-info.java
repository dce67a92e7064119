/** Validates job upgrades and lookup table loads before the leader logs them. */
@NullMarked
package io.tallystream.cluster.job.command;

import org.jspecify.annotations.NullMarked;
