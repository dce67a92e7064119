package io.tallystream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.Ports;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The failures that need no running node. */
class TallyCommandTest {
  private static final String RECORDS = ClusterFixture.CSV_HEADER + "1,1,0,007,0,1,2\n";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          status |                      | holds no cluster
          stop   |                      | holds no cluster
          start  | --node=worker-0      | holds no cluster
          start  | --workers=1          | --single-copy
          start  | --workers=many       | 'many' is not an int
          start  | --batch-interval=5   | '5' is not a duration
          start  | --job=usage-total    | job=usage-total is neither
          start  | --set=typo=1         | unknown setting typo
          start  | --base-port=65530    | base port=65530 must be between
          start  | --wrokers=3          | Unknown option
          start  | --worker=3           | did you mean --workers
          strat  |                      | did you mean
          start  | --job-jar=job.jar    | name the class in job.jar with --job
          """)
  void refusesInvalidUsageWithoutCreatingFiles(String verb, String option, String expectedMessage) {
    Object[] arguments = {"cluster", verb, "--directory", directory, option};
    assertFails(ExitCode.USAGE, expectedMessage, Arrays.copyOf(arguments, option == null ? 4 : 5));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void addsTheDirectoryToAnAdvisedCommand() throws IOException {
    writeConfig();
    assertThat(runCommand("credentials", "issue", "-d", directory, "--site", "1"))
        .contains("`tally cluster init --directory %s`".formatted(directory));
  }

  @Test
  void refusesToStartEmptyNodesBesideRestoredHostData() throws IOException {
    writeConfig();
    Files.createDirectories(directory.resolve("hosts/127.0.0.1/data/worker-0"));
    String expectedMessage = "the restored data of worker-0 is in";
    assertThat(runCommand("cluster", "start", "-d", directory)).contains(expectedMessage);
    assertFails(
        ExitCode.USAGE, expectedMessage, "cluster", "start", "-d", directory, "--node=ledger-0");
    assertThat(directory.resolve("data")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"--partitions, 8", "--job, period-totals", "--ledger-shards, 2"})
  void refusesToChangeImmutableOption(String option, String value) throws IOException {
    writeConfig();
    assertFails(
        ExitCode.USAGE,
        "differs from the existing",
        "cluster",
        "start",
        "-d",
        directory,
        option,
        value);
  }

  @Test
  void namesThePortInUse() throws IOException {
    int port = Ports.findFreeRange(1);
    try (ServerSocket occupant = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      String expected = "cannot listen on 127.0.0.1:" + occupant.getLocalPort();
      assertFails(
          ExitCode.FAILURE, expected, "cluster", "start", "-d", directory, "--base-port", port);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void sendRefusesMissingFile() throws IOException {
    writeConfig();
    assertFails(
        ExitCode.USAGE, "no such file", "send", directory.resolve("absent.csv"), "-d", directory);
  }

  @Test
  void refusesDirectoryForFileAndFileForDirectory() throws IOException {
    writeConfig();
    Path file = directory.resolve(ClusterConfig.FILE_NAME);
    assertFails(ExitCode.USAGE, "is a directory", "send", directory, "-d", directory);
    assertFails(ExitCode.USAGE, "is a file", "cluster", "start", "-d", file);
  }

  @Test
  void sendRefusesTruncatedGzip() throws IOException {
    writeConfig();
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(RECORDS.getBytes(UTF_8));
    }
    Path file =
        Files.write(
            directory.resolve("cut.gz"),
            Arrays.copyOf(compressed.toByteArray(), compressed.size() - 4));
    assertFails(ExitCode.INVALID_INPUT, "gzip data is damaged", "send", file, "-d", directory);
  }

  @Test
  void sendTimesOutWhileClusterIsStopped() throws IOException {
    writeConfig();
    Path file = Files.writeString(directory.resolve("usage.csv"), RECORDS);
    assertFails(
        ExitCode.FAILURE, "0 of 1 records", "send", file, "-d", directory, "--timeout=200ms");
  }

  @Test
  void statusCallsOnlyANodeThatRefusesConnectionsStopped() throws IOException {
    writeConfig();
    assertThat(runCommand("cluster", "status", "-d", directory))
        .contains("The cluster is stopped.");

    NodeSpec node =
        ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME)).getNode("worker-1");
    try (ServerSocket silent =
        new ServerSocket(node.httpPort(), 8, InetAddress.getByName(node.host()))) {
      assertThat(silent.isBound()).isTrue();
      assertThat(runCommand("cluster", "status", "-d", directory))
          .doesNotContain("The cluster is stopped.")
          .contains("Cannot query worker-1")
          .containsPattern("worker-0 +stopped")
          .containsPattern("worker-1 +no response");
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "5, 5"})
  void initChoosesTheCoordinatorCountByTheHosts(int hostCount, int coordinatorCount) {
    String hosts =
        IntStream.rangeClosed(1, hostCount)
            .mapToObj(index -> "127.0.0." + index)
            .collect(Collectors.joining(","));

    runCommand("cluster", "init", "-d", directory, "--hosts", hosts);

    assertThat(
            ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME))
                .spec()
                .getNodes(Role.COORDINATOR))
        .extracting(NodeSpec::host)
        .doesNotHaveDuplicates()
        .hasSize(coordinatorCount);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void initAcceptsAtMostOneShardPerPartition(int shardsPerNode, boolean accepted) {
    String hosts = "127.0.0.1,127.0.0.2,127.0.0.3";

    runCommand(
        "cluster",
        "init",
        "-d",
        directory,
        "--hosts",
        hosts,
        "--partitions=9",
        "--set=ledger_shards_per_node=" + shardsPerNode);

    assertThat(LocalCluster.hasCluster(directory)).isEqualTo(accepted);
  }

  @Test
  void referenceListsEveryCommand() throws IOException {
    String reference = Files.readString(Path.of("../docs/cli.md"));
    assertThat(listLeafCommands(TallyCommand.createCommandLine()))
        .allSatisfy(name -> assertThat(reference).contains("`" + name));
  }

  private static Stream<String> listLeafCommands(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command.getCommandSpec().qualifiedName())
        : command.getSubcommands().values().stream().flatMap(TallyCommandTest::listLeafCommands);
  }

  private void writeConfig() throws IOException {
    ClusterTemplate template = new ClusterTemplate();
    template.setBasePort(Ports.findFreeRange(template.getPortCount()));
    Files.writeString(directory.resolve(ClusterConfig.FILE_NAME), template.formatConfig());
  }

  private static String runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    TallyCommand.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return output.toString();
  }

  private static void assertFails(
      int expectedExitCode, String expectedMessage, Object... arguments) {
    StringWriter errors = new StringWriter();
    int exitCode =
        TallyCommand.createCommandLine()
            .setErr(new PrintWriter(errors, true))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    assertThat(errors.toString()).startsWith("tally: ").hasLineCount(1).contains(expectedMessage);
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }
}
