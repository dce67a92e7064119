/** Node-to-node messaging and the value types that the roles share. */
@NullMarked
package io.tallystream.protocol;

import org.jspecify.annotations.NullMarked;
