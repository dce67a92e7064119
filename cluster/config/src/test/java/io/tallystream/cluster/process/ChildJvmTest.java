package io.tallystream.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildJvmTest {
  static final class StartingNode {
    public static void main(String[] arguments) {
      ChildJvm.selectLaunchMechanism();
    }
  }

  @Test
  void loadsTheManagementLibraryAtNodeStart() throws IOException {
    ProcessBuilder builder = ChildJvm.createCommand(StartingNode.class, 64 << 20);
    builder.command().add(builder.command().indexOf("-cp"), "-Xlog:class+load");

    assertThat(builder.start().getInputStream())
        .asString(StandardCharsets.UTF_8)
        .contains("sun.management.RuntimeImpl");
  }

  @Test
  void replacesARemovedJdkOnlyByOneOfTheSameFeatureVersion(@TempDir Path directory)
      throws IOException {
    Path javaHome = Path.of(System.getProperty("java.home"));
    Path removedHome = directory.resolve("removed");
    Path otherBin = Files.createDirectories(directory.resolve("other/bin"));
    Files.createFile(otherBin.resolve("java"));
    Files.writeString(otherBin.resolveSibling("release"), "JAVA_VERSION=\"11.0.2\"\n");
    Path link = Files.createSymbolicLink(directory.resolve("java"), javaHome.resolve("bin/java"));
    Map<String, String> environment = Map.of("PATH", otherBin + ":" + directory);

    assertThat(ChildJvm.findLauncher(removedHome, environment)).isEqualTo(link);
    assertThat(ChildJvm.findLauncher(javaHome, environment))
        .isEqualTo(javaHome.resolve("bin/java"));
    assertThat(ChildJvm.findLauncher(removedHome, Map.of("PATH", otherBin.toString())))
        .isEqualTo(removedHome.resolve("bin/java"));
  }
}
