/** The {@code NodeEnvironment} of a real process: threads, clocks and the file system. */
@NullMarked
package io.tallystream.runtime.process;

import org.jspecify.annotations.NullMarked;
