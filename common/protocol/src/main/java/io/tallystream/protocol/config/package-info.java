/** The configuration that every node of a cluster shares. */
@NullMarked
package io.tallystream.protocol.config;

import org.jspecify.annotations.NullMarked;
