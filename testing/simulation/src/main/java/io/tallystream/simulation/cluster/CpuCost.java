package io.tallystream.simulation.cluster;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.PartitionState;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;

/**
 * Charges a worker's map and reduce tasks to its host's CPU, by their input. At first it is free.
 */
public final class CpuCost {
  private final Supplier<SimulatedHost> host;
  private long microsPerMappedRecord;
  private long microsPerReducedByte;

  CpuCost(Supplier<SimulatedHost> host) {
    this.host = host;
  }

  public void setCosts(long newMicrosPerMappedRecord, long newMicrosPerReducedByte) {
    microsPerMappedRecord = newMicrosPerMappedRecord;
    microsPerReducedByte = newMicrosPerReducedByte;
  }

  CompiledJob wrapJob(CompiledJob job) {
    return wrapCalls(CompiledJob.class, job);
  }

  private <T> T wrapCalls(Class<T> type, T target) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          long cpuMicros = computeCostMicros(method.getName(), arguments);
          if (cpuMicros > 0) {
            host.get().chargeCpu(cpuMicros);
          }
          try {
            Object result = method.invoke(target, arguments);
            return result instanceof PartitionState state
                ? wrapCalls(PartitionState.class, state)
                : result;
          } catch (InvocationTargetException failure) {
            throw failure.getTargetException();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private long computeCostMicros(String methodName, Object[] arguments) {
    return switch (methodName) {
      case "mapRange" -> microsPerMappedRecord * ((PlanRange) arguments[1]).getRecordCount();
      case "applyBatch", "applyBatchWithChanges", "replayBatch" ->
          microsPerReducedByte
              * ((List<?>) arguments[1])
                  .stream().mapToLong(shuffleBlock -> ((ByteSlice) shuffleBlock).length()).sum();
      default -> 0;
    };
  }
}
