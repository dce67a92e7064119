package io.tallystream.worker.execution;

import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.worker.context.InputSchemaTracker;
import io.tallystream.worker.spill.SpillDirectory;
import io.tallystream.worker.spill.StateCache;
import io.tallystream.worker.storage.WorkerStorage;

/** What the parts of the executor share. */
record ExecutorContext(
    NodeEnvironment environment,
    ClusterSpec cluster,
    Messenger messenger,
    CompiledJob job,
    JobSandbox sandbox,
    WorkerStorage storage,
    SpillDirectory spillDirectory,
    StateCache stateCache,
    InputSchemaTracker schemas,
    JobErrorTracker jobErrors) {
  long getMonotonicMillis() {
    return environment.getEventLoop().getMonotonicMillis();
  }

  Metrics.Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric(name, help);
  }
}
