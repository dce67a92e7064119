/** A cluster's credential files, and the distribution of revocations among its nodes. */
@NullMarked
package io.tallystream.cluster.security;

import org.jspecify.annotations.NullMarked;
