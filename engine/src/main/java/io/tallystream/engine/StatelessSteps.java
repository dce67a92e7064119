package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.operator.Rejections;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;

/**
 * Runs a job's steps up to its keyed stage outside a cluster, to estimate the size of its state or
 * to predict its rejects. Every window is open, and joins return the made-up values of a {@link
 * SampleTask}. Not thread-safe.
 */
public final class StatelessSteps {
  private final SampleTask task;

  public StatelessSteps(Pipeline pipeline, long planTimeMillis) {
    this(pipeline, BatchHeader.newBuilder().setCutTimeMillis(planTimeMillis));
  }

  /** Runs the steps for records that arrive within {@code times}. */
  public StatelessSteps(Pipeline pipeline, BatchTimes times) {
    this(
        pipeline,
        BatchHeader.newBuilder().setCutTimeMillis(times.getLatestArrivalMillis()).setTimes(times));
  }

  private StatelessSteps(Pipeline pipeline, BatchHeader.Builder timedHeader) {
    BatchHeader header =
        timedHeader
            .setBatch(1)
            .setPlanVersion(5)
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

  /** Consumes {@link #getInput}, and visits the rows that a step before the first join rejects. */
  public void visitRejections(Rejections.Visitor visitor) {
    task.computeRejections().visitRejections(visitor);
  }
}
