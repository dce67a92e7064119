package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.BatchHeader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one attempt has received from the previous stage, and has forwarded to the next.
 */
final class StageBuffers {
  /** A batch under one of its plans. */
  record Plan(long batch, long planHash) {
    Plan(BatchHeader header) {
      this(header.getBatch(), header.getPlanHash());
    }
  }

  /** The blocks of one batch that have arrived. */
  static final class Input {
    final SortedMap<Integer, ByteSlice> blocksBySource = new TreeMap<>();
    long requestDueMillis = Long.MIN_VALUE;
  }

  private final Map<Plan, Input> inputs = new LinkedHashMap<>();
  private final Map<Plan, List<ByteSlice>> outputs = new LinkedHashMap<>();
  private long forwardsAfterBatch;

  StageBuffers(long startBatch) {
    forwardsAfterBatch = startBatch;
  }

  Input getInput(Plan plan) {
    return inputs.computeIfAbsent(plan, absent -> new Input());
  }

  /** Returns one block per partition of the next stage, or null. */
  @Nullable List<ByteSlice> findOutput(Plan plan) {
    return outputs.get(plan);
  }

  void addOutputs(Map<Plan, List<ByteSlice>> blocksByPlan) {
    outputs.putAll(blocksByPlan);
  }

  long getForwardsAfterBatch() {
    return forwardsAfterBatch;
  }

  /** Drops the inputs up to {@code appliedBatch}, and the outputs up to {@code obsoleteBatch}. */
  void dropBatches(long appliedBatch, long obsoleteBatch) {
    inputs.keySet().removeIf(plan -> plan.batch() <= appliedBatch);
    forwardsAfterBatch = Math.max(forwardsAfterBatch, Math.min(appliedBatch, obsoleteBatch));
    outputs.keySet().removeIf(plan -> plan.batch() <= forwardsAfterBatch);
  }
}
