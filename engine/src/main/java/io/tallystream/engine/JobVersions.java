package io.tallystream.engine;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.proto.JobVersion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads and writes {@link JobVersion}s, and decides whether one may follow another. */
public final class JobVersions {
  private JobVersions() {}

  public static JobParameters getParameters(JobVersion version) {
    Map<String, String> values = new TreeMap<>();
    version.getParametersList().forEach(entry -> values.put(entry.getName(), entry.getValue()));
    return new JobParameters(values);
  }

  public static JobVersion createVersion(
      long number, String jobName, String jarHash, JobParameters parameters) {
    JobVersion.Builder version =
        JobVersion.newBuilder().setNumber(number).setJobName(jobName).setJarHash(jarHash);
    parameters
        .values()
        .forEach(
            (name, value) ->
                version.addParameters(
                    JobVersion.Parameter.newBuilder().setName(name).setValue(value)));
    return version.build();
  }

  /**
   * Checks that {@code next} can continue from the state, the blocks and the ledger of {@code
   * current}.
   *
   * @throws IllegalArgumentException naming the first difference that prevents it
   */
  public static void checkCompatible(Pipeline current, Pipeline next) {
    List<Pipeline> stages = current.listStages();
    checkEqual("stage count", stages.size(), next.listStages().size());
    for (int index = 0; index < stages.size(); index++) {
      checkStageCompatible(stages.get(index), next.listStages().get(index));
    }
    if (stages.size() > 1) {
      checkEqual("fields of a job with several stages", current.getSchemas(), next.getSchemas());
      // A table's rows are stored in the partitions of the stage that joined it at its load.
      checkEqual("tables of each stage", listTableNames(current), listTableNames(next));
    }
  }

  private static void checkStageCompatible(Pipeline current, Pipeline next) {
    checkInputFields(current.source().getInputSchema(), next.source().getInputSchema());
    checkCoveredFields("key", new Schema(current.keyFields()), new Schema(next.keyFields()));
    checkEqual("partition field count", current.partitionFieldCount(), next.partitionFieldCount());
    checkCoveredValues("output", current.getOutputSchema(), next.getOutputSchema());
    checkCoveredValues("state", current.getStateSchema(), next.getStateSchema());
    checkEqual("event outputs", current.eventOutputs(), next.eventOutputs());
    checkEqual("output name", current.outputName(), next.outputName());
    checkEqual("aggregates", describeAggregates(current), describeAggregates(next));
    checkEqual(
        "use of expiry", StateLayout.needsStatusField(current), StateLayout.needsStatusField(next));
    if (current.restartsOutput() && !next.restartsOutput()) {
      throw new IllegalArgumentException(
          "incompatible upgrade: restartAfter cannot be removed, because the totals of restarted keys are gone; give it a longer duration instead");
    }
    current.keyBound().ifPresent(bound -> checkBoundKept(bound, next.keyBound()));
    checkEqual("window", describeWindow(current), describeWindow(next));
    for (LookupTable table : next.getLookupTables()) {
      for (LookupTable previous : current.getLookupTables()) {
        if (previous.name().equals(table.name())) {
          checkSameFields("lookup table " + table.name(), previous.getSchema(), table.getSchema());
        }
      }
    }
  }

  /**
   * Returns whether {@code next}, which is compatible with {@code current}, closes further keys.
   */
  public static boolean closesKeys(Pipeline current, Pipeline next) {
    return !listLastClosedValues(current).equals(listLastClosedValues(next));
  }

  private static List<Optional<Long>> listLastClosedValues(Pipeline job) {
    return job.listStages().stream()
        .map(stage -> stage.keyBound().map(KeyBound::lastClosedValue))
        .toList();
  }

  /** Returns whether {@code pipeline} resets private fields that it does not name. */
  public static boolean resetsUnnamedFields(Pipeline pipeline) {
    return pipeline.timeToLive().isPresent()
        && !pipeline.restartsOutput()
        && pipeline.explicitOutput()
        && !pipeline.getPrivateFields().isEmpty();
  }

  /**
   * Checks a pipeline that does not run yet.
   *
   * @throws IllegalArgumentException with the call to write, if {@link #resetsUnnamedFields}
   */
  public static void checkResetsAreNamed(Pipeline pipeline) {
    if (resetsUnnamedFields(pipeline)) {
      List<String> names = pipeline.getPrivateFields().stream().map(Field::name).toList();
      throw new IllegalArgumentException(
          ("expireAfter(duration) would reset all private fields %s. Name the fields to reset: "
                  + ".expireAfter(Duration.parse(\"%s\"), %s). Leave out each field that a total depends on, "
                  + "such as a sum or the last value of a cumulative counter; if none is left, remove the call")
              .formatted(
                  names,
                  pipeline.timeToLive().orElseThrow(),
                  String.join(", ", names).toUpperCase(Locale.ROOT)));
    }
  }

  private static void checkBoundKept(KeyBound current, Optional<KeyBound> next) {
    if (next.isEmpty()
        || !next.get().keyField().coversField(current.keyField())
        || next.get().lastClosedValue() < current.lastClosedValue()) {
      throw new IllegalArgumentException(
          "incompatible upgrade: the job must keep closeBy on field=%s with %s=%s or later, because the closed keys are evicted"
              .formatted(
                  current.keyField().name(), KeyBound.CLOSED_THROUGH, current.formatValue()));
    }
  }

  private static List<String> describeAggregates(Pipeline pipeline) {
    return pipeline.aggregates().stream().map(StateLayout::describeAggregate).toList();
  }

  /** Includes the lateness, because raising it would reopen windows whose state is gone. */
  private static Optional<String> describeWindow(Pipeline pipeline) {
    return pipeline
        .window()
        .map(
            window ->
                "time field %s, size %d ms, slide %d ms, lateness %d ms"
                    .formatted(
                        window.timeField().name(),
                        window.sizeMillis(),
                        window.slideMillis(),
                        window.latenessMillis()));
  }

  private static void checkInputFields(Schema current, Schema next) {
    int keptCount = Math.min(current.getFieldCount(), next.getFieldCount());
    checkCoveredFields("input", current, new Schema(next.fields().subList(0, keptCount)));
    for (int index = keptCount; index < next.getFieldCount(); index++) {
      Field field = next.getField(index);
      if (!field.optional() || index == next.findEventTimeIndex()) {
        throw new IllegalArgumentException(
            "incompatible upgrade: the input fields would change from %s to %s, but the appended field %s %s"
                .formatted(
                    describeFields(current),
                    describeFields(next),
                    field.name(),
                    field.optional() ? "would become the event time" : "is not optional"));
      }
    }
  }

  /** Allows only wider ranges. */
  private static void checkCoveredFields(String part, Schema current, Schema next) {
    checkEqual(part + " fields", describeFields(current), describeFields(next));
    for (int index = 0; index < current.getFieldCount(); index++) {
      if (!next.getField(index).coversField(current.getField(index))) {
        checkEqual(part + " field", current.getField(index), next.getField(index));
      }
    }
  }

  /**
   * As {@link #checkCoveredFields}, for fields that no input has. Being optional only adds the
   * value 0 to those, so a range that contains 0 covers that.
   */
  private static void checkCoveredValues(String part, Schema current, Schema next) {
    checkEqual(part + " fields", describeFields(current), describeFields(next));
    for (int index = 0; index < current.getFieldCount(); index++) {
      Field field = next.getField(index);
      Field previous = current.getField(index);
      if (!field.coversField(previous)
          && !(field.isInRange(0) && field.asOptional().coversField(previous))) {
        checkEqual(part + " field", previous, field);
      }
    }
  }

  private static void checkSameFields(String part, Schema current, Schema next) {
    checkEqual(part + " fields", describeFields(current), describeFields(next));
    for (int index = 0; index < current.getFieldCount(); index++) {
      checkEqual(part + " field", current.getField(index), next.getField(index));
    }
  }

  private static List<String> describeFields(Schema schema) {
    return schema.fields().stream().map(field -> field.name() + " " + field.type()).toList();
  }

  private static void checkEqual(String part, Object current, Object next) {
    if (!current.equals(next)) {
      throw new IllegalArgumentException(
          "incompatible upgrade: the %s would change from %s to %s".formatted(part, current, next));
    }
  }

  private static List<List<String>> listTableNames(Pipeline job) {
    return job.listStages().stream()
        .map(stage -> stage.getJoinedTables().stream().map(LookupTable::name).toList())
        .toList();
  }
}
