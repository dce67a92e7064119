/** The binary protocol between a site and a receiver, which docs/protocol.md specifies. */
@NullMarked
package io.tallystream.protocol.site;

import org.jspecify.annotations.NullMarked;
