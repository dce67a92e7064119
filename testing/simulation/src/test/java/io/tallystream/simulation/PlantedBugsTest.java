package io.tallystream.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the patches of {@code bin/plant-bugs}, which is too slow for every build, usable. */
class PlantedBugsTest {
  static List<Path> listPatches() throws IOException {
    try (Stream<Path> patches = Files.list(Path.of("planted-bugs"))) {
      return patches.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPatches")
  void appliesToTheCurrentSources(Path patchFile) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("patch", "--dry-run", "--force", "--fuzz=0", "--strip=1")
            .directory(new File("../.."))
            .redirectInput(patchFile.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", patchFile, output).isZero();
  }
}
