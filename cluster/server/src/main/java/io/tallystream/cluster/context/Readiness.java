package io.tallystream.cluster.context;

import java.util.Optional;

/** Tells whether a node can do its role's work. Called on the main event loop. */
@FunctionalInterface
public interface Readiness {
  /** Returns why the node is not ready, or nothing if it is. */
  Optional<String> findRefusalReason();
}
