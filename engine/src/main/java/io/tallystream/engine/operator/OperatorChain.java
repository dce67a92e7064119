package io.tallystream.engine.operator;

import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Transform;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Consecutive operators with their buffers. Not thread-safe.
 *
 * <p>To detect nondeterminism, each step first runs twice on a copy of its first row. If the two
 * results differ, that record is rejected with a reason that names the step.
 */
public final class OperatorChain {
  /** An operator and a second instance of it, with separate buffers, for the determinism check. */
  private record Step(Operator operator, Optional<Operator> probe) {}

  private final RowBatch input;
  private final RowBatch output;
  private final List<Step> steps = new ArrayList<>();
  private final Rejections probeRejections = new Rejections();

  private final boolean dropsRows;
  private int[] inputOrigins = new int[0];

  /** Returns the chain of {@code transforms}, which are the first ones of {@code pipeline}. */
  public static OperatorChain createMapChain(Pipeline pipeline, List<Transform> transforms) {
    return new OperatorChain(
        pipeline.source().getInputSchema(),
        transforms,
        1,
        rows -> Optional.of(new ShuffleGuard(rows, pipeline)));
  }

  /** Returns the chain of {@code transforms}, the last ones of {@code pipeline}, and its window. */
  public static OperatorChain createReduceChain(
      Pipeline pipeline, Schema inputSchema, List<Transform> transforms) {
    OperatorChain chain =
        new OperatorChain(
            inputSchema,
            transforms,
            pipeline.source().getTransforms().size() - transforms.size() + 1,
            rows ->
                pipeline.window().map(window -> new BuiltInOperators.AssignWindows(rows, window)));
    pipeline
        .keyBound()
        .ifPresent(
            bound ->
                chain.steps.add(
                    new Step(new ClosedKeyGuard(chain.output, pipeline, bound), Optional.empty())));
    if (pipeline.finalPredicate().isPresent() && !pipeline.restartsFinalKeys()) {
      chain.steps.add(new Step(new FinalKeyGuard(chain.output, pipeline), Optional.empty()));
    }
    return chain;
  }

  private OperatorChain(
      Schema inputSchema,
      List<Transform> transforms,
      int firstStepNumber,
      Function<RowBatch, Optional<Operator>> createLastOperator) {
    input = new RowBatch(inputSchema);
    RowBatch current = input;
    for (Transform transform : transforms) {
      int stepNumber = firstStepNumber + steps.size();
      Operator operator = createOperator(transform, stepNumber, current);
      RowBatch probeInput = new RowBatch(current.getColumns().getSchema());
      boolean builtIn =
          transform instanceof Transform.Join || transform instanceof Transform.WithRecordId;
      steps.add(
          new Step(
              operator,
              builtIn
                  ? Optional.empty()
                  : Optional.of(createOperator(transform, stepNumber, probeInput))));
      current = operator.output;
    }
    Optional<Operator> last = createLastOperator.apply(current);
    last.ifPresent(operator -> steps.add(new Step(operator, Optional.empty())));
    output = last.isPresent() ? last.get().output : current;
    dropsRows =
        transforms.stream()
            .anyMatch(
                step -> step instanceof Transform.Filter || step instanceof Transform.FlatMap);
  }

  public RowBatch getInput() {
    return input;
  }

  public RowBatch getOutput() {
    return output;
  }

  /**
   * Transforms the input, which it may modify. The output has no row of a rejected origin.
   *
   * @param filteredOrigins receives each origin that was not rejected and has no output row
   */
  public void run(OperatorContext context, Rejections rejections, IntConsumer filteredOrigins) {
    int inputCount = input.getRowCount();
    if (dropsRows) {
      inputOrigins = RowBatch.ensureLength(inputOrigins, inputCount);
      System.arraycopy(input.getOrigins(), 0, inputOrigins, 0, inputCount);
    }
    for (Step step : steps) {
      Operator operator = step.operator();
      int rejectedCount = rejections.getCount();
      if (step.probe().isPresent()
          && operator.input.getRowCount() > 0
          && !CallMonitor.getCurrent().isIsolated()) {
        Operator probe = step.probe().get();
        long firstDigest = runProbe(probe, operator.input, context);
        if (firstDigest != runProbe(probe, operator.input, context)) {
          rejections.rejectNondeterministic(operator.input.getOrigins()[0], operator.stepName);
        }
      }
      operator.run(context, rejections);
      if (rejections.getCount() != rejectedCount) {
        removeRejectedRows(operator.output, rejections);
      }
    }
    if (dropsRows) {
      reportFilteredOrigins(
          inputCount,
          rejections,
          origin -> {
            if (context.isRecomputation(origin)) {
              // A filtered completion would close its reject without reaching the refusing stage.
              rejections.rejectOrigin(origin, Rejections.FORWARDED_ROWS_DIFFER);
            } else {
              filteredOrigins.accept(origin);
            }
          });
    }
  }

  private long runProbe(Operator probe, RowBatch source, OperatorContext context) {
    probeRejections.clear();
    probe.input.copyFrom(source, 1);
    probe.run(context, probeRejections);
    return probeRejections.getCount() == 0
        ? RowDigest.computeDigest(probe.output.getColumns())
        : probeRejections.computeDigest();
  }

  private static void removeRejectedRows(RowBatch batch, Rejections rejections) {

    int[] origins = batch.getOrigins();
    batch.retainRows(rowIndex -> !rejections.isRejected(origins[rowIndex]));
  }

  /** Merges the origins of the input and the output, which both ascend. */
  private void reportFilteredOrigins(int inputCount, Rejections rejections, IntConsumer consumer) {
    int[] outputOrigins = output.getOrigins();
    int outputCount = output.getRowCount();
    int position = 0;
    int previous = -1;
    for (int index = 0; index < inputCount; index++) {
      int origin = inputOrigins[index];
      int firstPosition = position;
      while (position < outputCount && outputOrigins[position] == origin) {
        position++;
      }
      if (position == firstPosition && origin != previous && !rejections.isRejected(origin)) {
        consumer.accept(origin);
      }
      previous = origin;
    }
  }

  private static Operator createOperator(Transform transform, int stepNumber, RowBatch input) {
    Schema schema = transform.getOutputSchema(input.getColumns().getSchema());
    String prefix = "step " + stepNumber + " ";
    if (transform instanceof Transform.Filter filter) {
      return new FunctionOperators.Filter(prefix + "(filter)", input, filter);
    } else if (transform instanceof Transform.RejectIf rejectIf) {
      return new FunctionOperators.RejectIf(prefix + "(rejectIf)", input, rejectIf);
    } else if (transform instanceof Transform.WithLong withLong) {
      return new FunctionOperators.WithLong(prefix + "(withLong)", input, schema, withLong);
    } else if (transform instanceof Transform.WithString withString) {
      return new FunctionOperators.WithString(prefix + "(withString)", input, schema, withString);
    } else if (transform instanceof Transform.MapRow map) {
      return new FunctionOperators.MapRow(prefix + "(map)", input, map);
    } else if (transform instanceof Transform.FlatMap flatMap) {
      return new FunctionOperators.FlatMap(prefix + "(flatMap)", input, schema, flatMap.function());
    } else if (transform instanceof Transform.WithRecordId) {
      return new BuiltInOperators.WithRecordId(prefix + "(withRecordId)", input, schema);
    } else if (transform instanceof Transform.Join join) {
      return new BuiltInOperators.Join(prefix + "(join)", input, schema, join.table());
    }
    throw new IllegalStateException("unknown transform=" + transform);
  }
}
