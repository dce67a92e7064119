/** The retained plans, the publish intent and the release. */
@NullMarked
package io.tallystream.coordinator.metadata.plans;

import org.jspecify.annotations.NullMarked;
