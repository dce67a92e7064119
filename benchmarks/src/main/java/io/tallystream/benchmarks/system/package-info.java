/** The cluster under test, and the operating system tools that act on it. */
@NullMarked
package io.tallystream.benchmarks.system;

import org.jspecify.annotations.NullMarked;
