package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster on a host with an unusual locale, and with other users. */
class HostEnvironmentIT {
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "LC_ALL", "C",
          "TZ", "Asia/Tokyo",
          "JAVA_TOOL_OPTIONS", "-Duser.language=ar -Duser.country=EG -Dfile.encoding=ISO-8859-1");

  @TempDir Path directory;

  @Test
  void ignoresLocaleAndRefusesUnauthorizedChanges() throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory.resolve("cluster"))) {
      runShell(
              "cluster start --coordinators 1 --workers 2 --partitions 4 --batch-interval 100ms"
                  + " --job period-totals --base-port "
                  + Ports.findFreeRange(20))
          .requireSuccess();

      assertThat(runShell("job upgrade --job period-totals --json").requireSuccess())
          .matches("\\p{ASCII}+");
      // The shell produces the bytes, because this JVM's locale may be ASCII too.
      assertThat(runShell("cluster stop --node \"$(printf 'caf\\303\\251')\"").errors())
          .contains("no node named caf\u00e9");
      assertThat(cluster.getPath("coordinator-0", "/v1/job").statusCode()).isEqualTo(401);

      Path workload =
          Files.writeString(
              directory.resolve("workload.json"),
              """
              {"name": "test", "workers": 2, "partitions": 4, "sites": 1, "subscribers": 1,
               "phases": [{"duration_s": 1, "records_per_s": 10}]}
              """);
      for (String command :
          new String[] {"bench", "feed --part 0 --parts 1 --start-at 2100-01-01T00:00:00Z"}) {
        Tally.Result refusal = runShell(command + " " + workload);
        assertThat(refusal.exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(refusal.errors()).contains("was not created for tests");
      }
    }
  }

  private Tally.Result runShell(String arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "exec \"$0\" " + arguments + " --directory \"$1\"",
            System.getProperty("tallystream.launcher"),
            directory.resolve("cluster").toString());
    builder.environment().putAll(ENVIRONMENT);
    return Tally.runProcess(builder);
  }
}
