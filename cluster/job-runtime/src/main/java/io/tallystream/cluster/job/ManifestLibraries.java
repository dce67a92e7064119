package io.tallystream.cluster.job;

import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/**
 * The files that the {@code Class-Path} of a job's JARs names. Only release 0.1 loaded them
 * unlisted.
 */
public final class ManifestLibraries {
  private ManifestLibraries() {}

  /**
   * Returns {@code job} without those files, as a configuration of release 0.1 may have had it.
   *
   * @throws ConfigurationException if {@code job_classpath} lacks one that exists
   */
  public static JobConfig removeLibraries(JobConfig job) throws IOException {
    List<Path> listed = job.classpath().stream().map(Path::normalize).toList();
    List<Path> remaining = new ArrayList<>(listed);
    for (Path jar : listed) {
      for (Path library : listLibraries(jar)) {
        if (!listed.contains(library)) {
          throw new ConfigurationException(
              "the manifest of %s names %s, which would not be loaded; append it to job_classpath if the cluster is new or comes directly from release 0.1, and otherwise move it away, since the job has run without it"
                  .formatted(jar, library));
        }
        remaining.remove(library);
      }
    }
    return new JobConfig(job.name(), job.options(), remaining);
  }

  private static List<Path> listLibraries(Path jar) throws IOException {
    try (JarFile file = new JarFile(jar.toFile(), /* verify= */ false)) {
      return Stream.ofNullable(file.getManifest())
          .flatMap(
              manifest ->
                  Stream.ofNullable(
                      manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH)))
          .flatMap(Pattern.compile("\\s+")::splitAsStream)
          .flatMap(entry -> resolveEntry(jar, entry).stream())
          .filter(Files::isRegularFile)
          .toList();
    } catch (ZipException invalid) {
      throw new ConfigurationException(
          "job_classpath: %s is not a JAR: %s".formatted(jar, invalid.getMessage()), invalid);
    }
  }

  private static Optional<Path> resolveEntry(Path jar, String entry) {
    try {
      return Optional.of(jar.toUri().resolve(entry))
          .filter(uri -> "file".equals(uri.getScheme()))
          .map(Path::of);
    } catch (IllegalArgumentException invalidUrl) {
      return Optional.empty();
    }
  }
}
