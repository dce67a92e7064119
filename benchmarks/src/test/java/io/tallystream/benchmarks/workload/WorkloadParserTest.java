package io.tallystream.benchmarks.workload;

import static io.tallystream.benchmarks.TestWorkloads.parseWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  @Test
  void appliesEveryFieldOfShippedWorkloads() throws IOException {
    try (Stream<Path> listing = Files.list(Path.of("workloads"))) {
      List<Path> files = listing.toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        Workload workload = WorkloadParser.parseWorkload(Files.readString(file), List.of());
        assertThat(workload.ignoredFields()).as(file.toString()).isEmpty();
      }
    }
  }

  @Test
  void listsFieldsWithoutEffect() {
    Workload workload =
        parseWorkload(
            """
            {"colour": 1, "limits": {"visible_p99_ms": 5, "p42_ms": 1},
             "faults": [{"at_s": 1, "action": "kill", "target": "worker", "one_way": true}]}
            """);
    assertThat(workload.ignoredFields())
        .containsExactlyInAnyOrder("colour", "limits.p42_ms", "faults[0].one_way");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"sites": 0}                                  | sites=0 must be an integer between 1
          {"workers": "8"}                              | workers="8" must be an integer
          {"phases": []}                                | phases=[] must be a non-empty array
          {"phases": [{"duration_s": 1}]}               | phases[0].records_per_s is required
          {"subscriber_id_pattern": "x"}                | must be one of imsi, strided, random
          {"faults": [{"at_s": 1, "action": "kill"}]}   | faults[0].target is required
          {"faults": [{"at_s": 99, "action": "pause"}]} | faults[0].at_s=99 must be at most
          {"sites": 1,                                  | invalid JSON at line 1
          """)
  void namesInvalidFieldAndValue(String json, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseWorkload(json))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void drawsRepeatableRandomFaultsWithinFaultModel() {
    String json =
        """
        {"phases": [{"duration_s": 5000, "records_per_s": 1}], "random_faults": {"mean_gap_s": 10}}
        """;
    List<Fault> faults = parseWorkload(json).faults();
    assertThat(faults).isEqualTo(parseWorkload(json).faults());
    assertThat(faults).extracting(Fault::action).contains(Fault.Action.values());
    assertThat(faults)
        .filteredOn(fault -> fault.action().damagesDisk())
        .allMatch(fault -> fault.count() == 1 && fault.hasFlag(Fault.Flag.AWAIT_REPAIR));
  }
}
