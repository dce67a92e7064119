package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.capacity.LeaderCapacityCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LeaderCapacityTest {
  @Test
  void reportsCpuTimeAndPublishedFrames() {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new LeaderCapacityCommand())
            .setOut(new PrintWriter(output))
            .execute("--workers=4", "--sites=400", "--partitions=8", "--seconds=10");
    assertThat(exitCode).isZero();
    assertThat(output.toString())
        .containsPattern("main_loop_cores=.* published_frames_per_s=[34]\\d\\d ");
  }
}
