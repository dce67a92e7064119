/** The interface and the commands of the source registry. */
@NullMarked
package io.tallystream.protocol.sources;

import org.jspecify.annotations.NullMarked;
