/** A node's stored copy of the logged membership, and its comparison with the cluster's. */
@NullMarked
package io.tallystream.protocol.membership;

import org.jspecify.annotations.NullMarked;
