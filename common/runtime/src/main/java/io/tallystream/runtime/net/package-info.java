/** TCP sockets on Netty, and the {@code Network} built on them. */
@NullMarked
package io.tallystream.runtime.net;

import org.jspecify.annotations.NullMarked;
