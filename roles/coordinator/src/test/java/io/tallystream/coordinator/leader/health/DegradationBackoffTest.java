package io.tallystream.coordinator.leader.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.Degradation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DegradationBackoffTest {
  private static final long STEP_MILLIS = 500;

  private final DegradationBackoff backoff = new DegradationBackoff(1_000);

  /**
   * Each character is one step. An input is a slow disk (d), a slow link (l), no finding (.), or no
   * finding from a worker that has not started its test (?). An output is the state's initial.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one report of a link      | l..                        | PHH
          one slow sync             | dddd..                     | PPPPHH
          hung disk                 | ddddddd                    | PPPPDDD
          return after a test       | ll.........                | PDDDDTTTTHH
          test that does not start  | ll....????....             | PDDDDTTTTTTTTH
          failed test doubles delay | ll.....l............       | PDDDDTTDDDDDDDDTTTTH
          relapse doubles delay     | ll........ll............   | PDDDDTTTTHPDDDDDDDDTTTTH
          """)
  void advancesState(String caseName, String inputs, String expected) {
    assertThat(listStates(inputs)).as(caseName).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"200, DDDDDDDDT", "250, DDDDTTTTH"})
  void forgetsEarlierFindings(int healthyStepCount, String expectedEnd) {
    assertThat(listStates("ll" + ".".repeat(healthyStepCount) + "ll........"))
        .endsWith(expectedEnd);
  }

  @ParameterizedTest
  @CsvSource({"llll..., 1500", "ll....??????, 500", "ll.....l...., 6000"})
  void countsTimeAfterLastFindingOnlyAfterFailedTest(String inputs, long expectedMillis) {
    listStates(inputs);
    assertThat(backoff.getSlowMillis(inputs.length() * STEP_MILLIS)).isEqualTo(expectedMillis);
  }

  private String listStates(String inputs) {
    StringBuilder states = new StringBuilder();
    for (int index = 0; index < inputs.length(); index++) {
      char input = inputs.charAt(index);
      Degradation finding =
          switch (input) {
            case 'd' -> Degradation.newBuilder().setDisk(true).build();
            case 'l' -> Degradation.newBuilder().addPeers("worker-1").build();
            default -> null;
          };
      backoff.advanceState(finding, input != '?', index * STEP_MILLIS);
      states.append(backoff.getState().name().charAt(0));
    }
    return states.toString();
  }
}
