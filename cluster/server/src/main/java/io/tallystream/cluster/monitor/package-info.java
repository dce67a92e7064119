/** Prometheus metrics, the coordinator's status report and the dashboard. */
@NullMarked
package io.tallystream.cluster.monitor;

import org.jspecify.annotations.NullMarked;
