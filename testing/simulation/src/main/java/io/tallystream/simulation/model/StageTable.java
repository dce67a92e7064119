package io.tallystream.simulation.model;

import io.tallystream.api.data.JobSchemas;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The expected rows of one stage, whose closed keys are reported once more and evicted. */
final class StageTable {
  private final String outputName;
  private final JobSchemas schemas;
  private final List<KeySweep> sweepsByPartition;
  private final Map<List<Object>, List<Long>> valuesByKey = new HashMap<>();

  StageTable(JobSchemas jobSchemas, int stageIndex, int partitionCount) {
    outputName = jobSchemas.stages().get(stageIndex).name();
    schemas = jobSchemas.selectStage(stageIndex);
    sweepsByPartition = Stream.generate(KeySweep::new).limit(partitionCount).toList();
  }

  List<Long> getValues(List<Object> key, List<Long> defaultValues) {
    return valuesByKey.getOrDefault(key, defaultValues);
  }

  void putValues(List<Object> key, List<Long> values, ExpectedOutput output) {
    sweepsByPartition
        .get(Rows.findPartition(schemas, key, sweepsByPartition.size()))
        .touchKey(key, valuesByKey.put(key, values) == null);
    reportRow(key, values, output);
  }

  /** Ends a batch, and evicts the keys whose field at {@code fieldIndex} is at most the bound. */
  void evictKeys(long versionNumber, int fieldIndex, long lastClosedValue, ExpectedOutput output) {
    long trigger = lastClosedValue == Long.MIN_VALUE ? 0 : versionNumber;
    Predicate<List<Object>> isClosed = key -> (long) key.get(fieldIndex) <= lastClosedValue;
    for (KeySweep sweep : sweepsByPartition) {
      for (List<Object> key : sweep.removeFinalKeys(trigger, isClosed)) {
        reportRow(key, Objects.requireNonNull(valuesByKey.remove(key)), output);
      }
    }
  }

  private void reportRow(List<Object> key, List<Long> values, ExpectedOutput output) {
    if (outputName.isEmpty()) {
      output.putRow(key, values);
    } else {
      output.putNamedRow(outputName, key, values);
    }
  }
}
