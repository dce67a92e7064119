package io.tallystream.cluster.job.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.UsageTotalsJob;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeProbeTest {
  /** Its parameter {@code defect} selects how {@link #definePipeline} fails to return. */
  public static final class DefectiveJob implements Job {
    @Override
    public Pipeline definePipeline(JobParameters parameters) {
      List<byte[]> buffers = new ArrayList<>();
      while (parameters.values().containsKey("defect")) {
        if (parameters.values().get("defect").equals("heap")) {
          buffers.add(new byte[(1 << 20) + buffers.size()]);
        }
      }
      return new UsageTotalsJob().definePipeline(JobParameters.EMPTY);
    }
  }

  @Test
  void refusesOnlyVersionThatDoesNotReturn() throws Exception {
    checkUpgrade(Map.of(), Duration.ofMinutes(5));
    assertThatThrownBy(() -> checkUpgrade(Map.of("defect", "heap"), Duration.ofMinutes(5)))
        .hasMessageContaining("exhausted a heap");
    assertThatThrownBy(() -> checkUpgrade(Map.of("defect", "loop"), Duration.ofSeconds(3)))
        .hasMessageContaining("did not return within 3 s");
  }

  @Test
  void sendsBothJarsWithoutCopyingThem() throws Exception {
    int jarBytes = 8 << 20;
    ControlCommand command =
        JobCommands.createUpgrade(
            "upgrade",
            JobUpgrade.newBuilder().setJar(ByteString.copyFrom(new byte[jarBytes])).build());
    ByteSlice currentJar = ByteSlice.wrap(new byte[jarBytes]);
    UpgradeProbe probe =
        new UpgradeProbe(
            new JobConfig("usage-totals", Map.of(), List.of()), Duration.ofMinutes(5), 0);
    checkUpgrade(Map.of(), Duration.ofMinutes(5)); // Loads the classes.
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    probe.checkUpgrade(command, JobVersion.getDefaultInstance(), currentJar);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(jarBytes);
  }

  private static void checkUpgrade(Map<String, String> options, Duration timeout) throws Exception {
    String name = DefectiveJob.class.getName();
    JobUpgrade upgrade =
        JobUpgrade.newBuilder()
            .setVersion(JobVersions.createVersion(1, name, "", new JobParameters(options)))
            .build();
    new UpgradeProbe(new JobConfig(name, Map.of(), List.of()), timeout, 0)
        .checkUpgrade(
            JobCommands.createUpgrade("upgrade", upgrade),
            JobVersion.getDefaultInstance(),
            ByteSlice.EMPTY);
  }
}
