/** The worker role, which receives, stores and processes records. */
@NullMarked
package io.tallystream.worker;

import org.jspecify.annotations.NullMarked;
