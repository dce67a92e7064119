/** The configuration file that every node of a cluster reads. */
@NullMarked
package io.tallystream.cluster.config;

import org.jspecify.annotations.NullMarked;
