/**
 * The configuration file that every node of a cluster reads, and the credential files that it
 * names.
 */
@NullMarked
package io.tallystream.cluster.config;

import org.jspecify.annotations.NullMarked;
