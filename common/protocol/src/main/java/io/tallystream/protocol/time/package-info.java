/** The rules for event time that the coordinators, the engine and its test kit share. */
@NullMarked
package io.tallystream.protocol.time;

import org.jspecify.annotations.NullMarked;
