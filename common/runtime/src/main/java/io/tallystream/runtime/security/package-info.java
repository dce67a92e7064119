/** Mutual TLS: credentials, their authority and their revocation. */
@NullMarked
package io.tallystream.runtime.security;

import org.jspecify.annotations.NullMarked;
