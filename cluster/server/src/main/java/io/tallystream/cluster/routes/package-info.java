/** The health and administration HTTP endpoints, one class per feature. */
@NullMarked
package io.tallystream.cluster.routes;

import org.jspecify.annotations.NullMarked;
