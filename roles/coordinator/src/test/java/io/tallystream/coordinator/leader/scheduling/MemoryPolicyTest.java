package io.tallystream.coordinator.leader.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.scheduling.MemoryPolicy.Worker;
import io.tallystream.coordinator.leader.state.Command.Shortage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPolicyTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    // description, workers, domains, heap of each in MiB, total state in MiB, expected
    "90M subscribers on 8 workers, 8, 8, 2048, 4120, healthy",
    "90M subscribers on 300 lean workers, 300, 300, 256, 4120, healthy",
    "one worker keeps no reserve, 1, 1, 1080, 479, healthy",
    "one worker is warned, 1, 1, 1080, 480, warned",
    "one worker is full, 1, 1, 1080, 600, spilling",
    "three workers below the warning, 3, 3, 1080, 959, healthy",
    "three workers are warned, 3, 3, 1080, 960, warned",
    "two of three workers just hold the state, 3, 3, 1080, 1199, warned",
    "two of three workers cannot hold the state, 3, 3, 1080, 1200, warned",
    "added workers end the warning, 6, 6, 1080, 1200, healthy",
    "larger heaps end the warning, 3, 3, 2000, 1200, healthy",
    "the reserve covers a whole domain, 6, 2, 1080, 1800, warned",
  })
  void judgesEvenlyLoadedCluster(
      String description,
      int workerCount,
      int domainCount,
      long heapMebibytes,
      long stateMebibytes,
      String expected) {
    List<Worker> workers =
        IntStream.range(0, workerCount)
            .mapToObj(
                index ->
                    new Worker(
                        "worker-" + index,
                        "domain-" + index % domainCount,
                        heapMebibytes * MIB,
                        stateMebibytes * MIB / workerCount))
            .toList();
    assertThat(judgeCluster(workers, stateMebibytes)).as(description).isEqualTo(expected);
  }

  @Test
  void staysHealthyWhileSurvivorsUseTheReserve() {
    List<Worker> workers =
        List.of(
            createWorker("a", 1080, 450), createWorker("b", 1080, 450), createWorker("c", 0, 0));
    assertThat(judgeCluster(workers, 900)).isEqualTo("healthy");
  }

  @Test
  void reportsSpillingUntilAddedWorkersHaveTakenPartitionsOfFullWorker() {
    List<Worker> workers =
        List.of(
            createWorker("a", 1080, 650), createWorker("b", 4000, 0), createWorker("c", 4000, 0));
    assertThat(MemoryPolicy.listShortages(workers, 650 * MIB))
        .containsExactly(
            new Shortage(
                "a",
                true,
                "The job's state on a takes 650 MiB of the 600 MiB that its heap of 1080 MiB can hold."));
  }

  @Test
  void reservesForTheLargestDomain() {
    List<Worker> workers = List.of(createWorker("a", 1080, 300), createWorker("b", 9000, 300));
    assertThat(judgeCluster(workers, 600)).isEqualTo("warned");
  }

  private static Worker createWorker(String name, long heapMebibytes, long stateMebibytes) {
    return new Worker(name, name, heapMebibytes * MIB, stateMebibytes * MIB);
  }

  private static String judgeCluster(List<Worker> workers, long stateMebibytes) {
    List<Shortage> shortages = MemoryPolicy.listShortages(workers, stateMebibytes * MIB);
    if (shortages.isEmpty()) {
      return "healthy";
    }
    return shortages.stream().anyMatch(Shortage::isExceeded) ? "spilling" : "warned";
  }
}
