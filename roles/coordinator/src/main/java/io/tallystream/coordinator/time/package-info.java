/** The policies that give a batch its plan time and its watermark. See docs/time.md. */
@NullMarked
package io.tallystream.coordinator.time;

import org.jspecify.annotations.NullMarked;
