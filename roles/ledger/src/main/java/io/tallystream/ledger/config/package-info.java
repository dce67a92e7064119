/** The ledger's settings. */
@NullMarked
package io.tallystream.ledger.config;

import org.jspecify.annotations.NullMarked;
