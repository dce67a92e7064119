/**
 * What nodes, child JVMs and commands share: JVM defaults, the JSON mapper and process statistics.
 */
@NullMarked
package io.tallystream.cluster.process;

import org.jspecify.annotations.NullMarked;
