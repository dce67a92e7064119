/** The coordinator's settings. */
@NullMarked
package io.tallystream.coordinator.config;

import org.jspecify.annotations.NullMarked;
