/** Monitors the expiry of certificates, and distributes revocations among the nodes. */
@NullMarked
package io.tallystream.cluster.security;

import org.jspecify.annotations.NullMarked;
