/**
 * The part of each feature that outlives an epoch. A service registers the feature's message
 * handlers, and answers requests from the leader's controller or, on a follower, without it.
 */
@NullMarked
package io.tallystream.coordinator.service;

import org.jspecify.annotations.NullMarked;
