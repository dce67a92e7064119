package io.tallystream.worker.ingest;

import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Threads that parse requests, apart from the compute pool so that a large request delays no batch.
 * One is added whenever all are busy, up to the size of that pool. Runs on the main event loop.
 */
final class ParserPool {
  private static final class Parser {
    final TaskExecutor executor;
    long pendingBytes;

    Parser(TaskExecutor executor) {
      this.executor = executor;
    }
  }

  private final NodeEnvironment environment;
  private final List<Parser> parsers = new ArrayList<>();

  ParserPool(NodeEnvironment environment) {
    this.environment = environment;
  }

  /**
   * Runs {@code task}, whose cost is proportional to the positive {@code byteCount}, on one of the
   * first {@code maxParserCount} threads.
   */
  <T> void submitTask(
      int maxParserCount,
      long byteCount,
      Callable<T> task,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    Parser parser = chooseParser(maxParserCount);
    parser.pendingBytes += byteCount;
    parser.executor.submitTask(
        task,
        result -> {
          parser.pendingBytes -= byteCount;
          onSuccess.accept(result);
        },
        failure -> {
          parser.pendingBytes -= byteCount;
          onFailure.accept(failure);
        });
  }

  private Parser chooseParser(int maxParserCount) {
    if (parsers.size() < Math.min(maxParserCount, environment.getComputeExecutor().getParallelism())
        && parsers.stream().allMatch(parser -> parser.pendingBytes > 0)) {
      parsers.add(new Parser(environment.createSerialExecutor("text-ingest-" + parsers.size())));
    }
    return parsers.stream()
        .limit(maxParserCount)
        .min(Comparator.comparingLong(parser -> parser.pendingBytes))
        .orElseThrow();
  }
}
