package io.tallystream.cluster.sandbox;

import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Transform;
import io.tallystream.engine.operator.EngineError;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The functions of one job version, whose classes can be replaced between two calls of a running
 * task. A call that fails can leave the job's static fields half written.
 */
final class ReloadableFunctions {
  private final Supplier<Pipeline> loadPipeline;
  private final Runnable afterCall;
  private @Nullable Pipeline current;
  private final Optional<ReloadableFunctions> nextStage;

  /** {@code afterCall} runs whenever a function returns or throws, and may throw in its place. */
  ReloadableFunctions(Supplier<Pipeline> loadPipeline, Runnable afterCall) {
    this.loadPipeline = loadPipeline;
    this.afterCall = afterCall;
    current = loadPipeline.get();
    nextStage =
        current
            .nextStage()
            .map(
                unused ->
                    new ReloadableFunctions(
                        () -> getPipeline().nextStage().orElseThrow(), afterCall));
  }

  /** Releases the previous pipeline first, since the heap may not hold its tables twice. */
  void reloadFunctions() {
    releaseFunctions();
    current = loadPipeline.get();
    nextStage.ifPresent(ReloadableFunctions::reloadFunctions);
  }

  /** Drops the pipeline. A later call of a function ends the task, and makes no record poison. */
  void releaseFunctions() {
    current = null;
    nextStage.ifPresent(ReloadableFunctions::releaseFunctions);
  }

  private Pipeline getPipeline() {
    if (current == null) {
      throw new EngineError(new IllegalStateException("the job's functions are not loaded"));
    }
    return current;
  }

  /** Returns a pipeline whose functions call those that were loaded last. */
  Pipeline createPipeline() {
    RecordStream stream = Pipeline.readFrom(getPipeline().source().getInputSchema());
    for (int index = 0; index < getPipeline().source().getTransforms().size(); index++) {
      stream = appendStep(stream, index);
    }
    return new Pipeline(
        stream,
        getPipeline().keyFields(),
        getPipeline().partitionFieldCount(),
        IntStream.range(0, getPipeline().aggregates().size())
            .mapToObj(this::createAggregate)
            .toList(),
        getPipeline().window(),
        getPipeline().explicitOutput(),
        getPipeline().timeToLive(),
        getPipeline().restartsOutput(),
        getPipeline()
            .finalPredicate()
            .map(unused -> row -> getPipeline().finalPredicate().orElseThrow().test(row)),
        getPipeline().restartsFinalKeys(),
        getPipeline().overwritableFields(),
        getPipeline().resettableFields(),
        getPipeline().fieldExpiry(),
        getPipeline().keyBound(),
        getPipeline().eventOutputs(),
        getPipeline().outputName(),
        nextStage.map(ReloadableFunctions::createPipeline));
  }

  private RecordStream appendStep(RecordStream stream, int index) {
    Transform transform = getPipeline().source().getTransforms().get(index);
    if (transform instanceof Transform.Filter) {
      return stream.filter(
          row -> callStep(index, Transform.Filter.class, step -> step.predicate().test(row)));
    } else if (transform instanceof Transform.RejectIf rejectIf) {
      return stream.rejectIf(
          row -> callStep(index, Transform.RejectIf.class, step -> step.predicate().test(row)),
          rejectIf.reason());
    } else if (transform instanceof Transform.WithLong withLong) {
      return stream.withLong(
          withLong.field(),
          row ->
              callStep(index, Transform.WithLong.class, step -> step.function().applyAsLong(row)));
    } else if (transform instanceof Transform.WithString withString) {
      return stream.withString(
          withString.field(),
          row -> callStep(index, Transform.WithString.class, step -> step.function().apply(row)));
    } else if (transform instanceof Transform.MapRow map) {
      return stream.map(
          map.schema(),
          (row, output) ->
              runStep(index, Transform.MapRow.class, step -> step.function().accept(row, output)));
    } else if (transform instanceof Transform.FlatMap flatMap) {
      return stream.flatMap(
          flatMap.schema(),
          (row, emitter) ->
              runStep(
                  index, Transform.FlatMap.class, step -> step.function().accept(row, emitter)));
    } else if (transform instanceof Transform.WithRecordId) {
      return stream.withRecordId();
    } else if (transform instanceof Transform.Join join) {
      return stream.join(join.table());
    }
    throw new IllegalStateException("unknown transform=" + transform);
  }

  private Aggregate createAggregate(int index) {
    if (!(getPipeline().aggregates().get(index) instanceof Aggregate.UserDefined aggregate)) {
      return getPipeline().aggregates().get(index);
    }
    return Aggregate.ofFunction(
        aggregate.outputFields(),
        aggregate.privateFields(),
        (row, state) ->
            runFunction(
                () ->
                    ((Aggregate.UserDefined) getPipeline().aggregates().get(index))
                        .function()
                        .accept(row, state)));
  }

  private <T extends Transform, R> R callStep(int index, Class<T> type, Function<T, R> call) {
    try {
      return call.apply(type.cast(getPipeline().source().getTransforms().get(index)));
    } finally {
      afterCall.run();
    }
  }

  private <T extends Transform> void runStep(int index, Class<T> type, Consumer<T> call) {
    runFunction(() -> call.accept(type.cast(getPipeline().source().getTransforms().get(index))));
  }

  private void runFunction(Runnable call) {
    try {
      call.run();
    } finally {
      afterCall.run();
    }
  }
}
