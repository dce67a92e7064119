package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.cluster.config.JobConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestLibrariesTest {
  @Test
  void requiresLibraryToBeListedAndKeepsTheIdentityWithoutIt(@TempDir Path directory)
      throws IOException {
    Path library = writeJar(directory.resolve("tariff 1.jar"), "absent.jar");
    Path jar = writeJar(directory.resolve("job.jar"), "tariff%201.jar");
    JobConfig original = new JobConfig("example.Job", Map.of(), List.of(jar));
    assertThatThrownBy(() -> ManifestLibraries.removeLibraries(original))
        .hasMessageContaining(library + ", which would not be loaded");
    assertThat(
            ManifestLibraries.removeLibraries(
                new JobConfig("example.Job", Map.of(), List.of(jar, library))))
        .isEqualTo(original);
  }

  private static Path writeJar(Path file, String classPath) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    new JarOutputStream(Files.newOutputStream(file), manifest).close();
    return file;
  }
}
