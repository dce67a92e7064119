/** Loads a job from its JAR files into a class loader of its own. */
@NullMarked
package io.tallystream.cluster.job;

import org.jspecify.annotations.NullMarked;
