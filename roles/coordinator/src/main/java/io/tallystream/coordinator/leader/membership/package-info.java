/** Logs the configuration, and adds, drains and removes workers. */
@NullMarked
package io.tallystream.coordinator.leader.membership;

import org.jspecify.annotations.NullMarked;
