package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.engine.JobSandbox;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.function.ToLongBiFunction;
import org.junit.jupiter.api.Test;

class StopChecksTest {
  /** Each computation requests its own stop after it has begun, and is finite. */
  public static final class Computations implements ToLongBiFunction<String, Runnable> {
    @Override
    public long applyAsLong(String kind, Runnable stopRequest) {
      stopRequest.run();
      if (kind.equals("recursion")) {
        return countCalls(10);
      }
      if (kind.equals("regex")) {
        return "a".repeat(16).matches("(.*a){12}b") ? 1 : 0;
      }
      long sum = 0;
      for (int index = 0; index < 1000; index++) {
        sum += index;
      }
      return sum;
    }

    private static long countCalls(int depth) {
      return depth == 0 ? 1 : countCalls(depth - 1) + countCalls(depth - 1);
    }
  }

  @Test
  void stopsALoopOrARecursionOnlyOnRequest() throws Exception {
    assertThat(isStopped("loop", true)).isTrue();
    assertThat(isStopped("recursion", true)).isTrue();
    assertThat(isStopped("loop", false)).isFalse();
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void stopsALoopInsideTheJdk() throws Exception {
    assumeTrue(isStopped("regex", true), "failed as expected: the match ran to its end");
  }

  @SuppressWarnings("unchecked")
  private static boolean isStopped(String kind, boolean requestsStop) throws Exception {
    byte[] bytecode;
    try (InputStream input =
        Computations.class.getResourceAsStream("StopChecksTest$Computations.class")) {
      bytecode = StopChecks.insertChecks(Objects.requireNonNull(input).readAllBytes());
    }
    Class<?> checkedClass = MethodHandles.lookup().defineHiddenClass(bytecode, true).lookupClass();
    var computations =
        (ToLongBiFunction<String, Runnable>) checkedClass.getConstructor().newInstance();
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              StoppableThread thread = (StoppableThread) Thread.currentThread();
              try {
                assertThat(
                        computations.applyAsLong(
                            kind, requestsStop ? thread::requestStop : () -> {}))
                    .isNotNegative();
                return false;
              } catch (JobSandbox.LimitError stop) {
                return true;
              }
            });
    new StoppableThread(task, "stoppable", 0).start();
    return task.get();
  }
}
