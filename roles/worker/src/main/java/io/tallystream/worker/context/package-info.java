/** The state and settings that the components of one worker share. */
@NullMarked
package io.tallystream.worker.context;

import org.jspecify.annotations.NullMarked;
