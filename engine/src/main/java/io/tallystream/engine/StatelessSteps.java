package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.proto.BatchHeader;

/**
 * Runs a job's steps up to its keyed stage outside a cluster, to estimate the size of its state.
 * Every window is open, and joins return the made-up values of a {@link SampleTask}. Not
 * thread-safe.
 */
public final class StatelessSteps {
  private final SampleTask task;

  public StatelessSteps(Pipeline pipeline, long planTimeMillis) {
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(1)
            .setPlanVersion(5)
            .setCutTimeMillis(planTimeMillis)
            .addAllLoadedTableNames(
                pipeline.getLookupTables().stream().map(LookupTable::name).toList())
            .build();
    task = new SampleTask(new Program(pipeline, 0, pipeline.listStages().size()), header);
  }

  /** Returns the buffer to which the caller appends input records. */
  public Columns getInput() {
    return task.getInput();
  }

  /**
   * Consumes {@link #getInput}. The result has the key fields, and is valid until the next call.
   */
  public Columns computeKeyedRows() {
    return task.computeKeyedRows();
  }
}
