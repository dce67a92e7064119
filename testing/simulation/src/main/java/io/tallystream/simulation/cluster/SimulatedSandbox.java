package io.tallystream.simulation.cluster;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.IsolatedTask;
import io.tallystream.engine.JobSandbox;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** A sandbox without threads or processes. An {@link Error} stands for a call that is stopped. */
record SimulatedSandbox(Simulator simulator, CompiledJob childJob) implements JobSandbox {
  private static final double CHILD_FAILURE_PROBABILITY = 0.01;

  @Override
  public <T> T runTask(Limit limit, Supplier<T> task) {
    return task.get();
  }

  @Override
  public IsolatedRunResult isolateTask(
      IsolatedRunRequest request, List<ByteSlice> stateChunks, List<ByteSlice> inputs)
      throws IOException {
    if (simulator.drawChance(CHILD_FAILURE_PROBABILITY)) {
      throw new IOException("the child process was killed");
    }
    return new IsolatedTask(request, IsolatedTask::describeThrown)
        .runTask(childJob, stateChunks, inputs);
  }
}
