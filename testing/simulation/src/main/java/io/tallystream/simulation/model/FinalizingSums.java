package io.tallystream.simulation.model;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** {@link UsageSums} whose keys become final, and are then reported once more and dropped. */
final class FinalizingSums {
  private final UsageSums sums = new UsageSums();
  private final Map<List<Object>, KeySweep> sweepsByKey = new HashMap<>();
  private final JobSchemas schemas;
  private final List<KeySweep> sweepsByPartition;

  FinalizingSums(JobSchemas schemas, int partitionCount) {
    this.schemas = schemas;
    sweepsByPartition = Stream.generate(KeySweep::new).limit(partitionCount).toList();
  }

  void addRecord(List<Object> key, SentRecord record, ExpectedOutput output) {
    if (sums.addRecord(key, record, output)) {
      touchKey(key);
    }
  }

  BilledKeys getBilledKeys() {
    return sums.getBilledKeys();
  }

  void subtractUsage(List<Object> key, SentRecord.Usage usage, ExpectedOutput output) {
    sums.subtractUsage(key, usage, output);
    touchKey(key);
  }

  private void touchKey(List<Object> key) {
    boolean isNew = !sweepsByKey.containsKey(key);
    sweepsByKey.computeIfAbsent(key, this::findSweep).touchKey(key, isNew);
  }

  /** Ends a batch; see {@link KeySweep#removeFinalKeys}. */
  void finalizeKeys(long trigger, Predicate<List<Object>> isFinal, ExpectedOutput output) {
    for (KeySweep sweep : sweepsByPartition) {
      for (List<Object> key : sweep.removeFinalKeys(trigger, isFinal)) {
        sweepsByKey.remove(key);
        output.putRow(key, sums.removeKey(key));
      }
      if (sweep.isSweeping()) {
        output.markUnfinishedSweep();
      }
    }
  }

  private KeySweep findSweep(List<Object> key) {

    return sweepsByPartition.get(Rows.findPartition(schemas, key, sweepsByPartition.size()));
  }
}
