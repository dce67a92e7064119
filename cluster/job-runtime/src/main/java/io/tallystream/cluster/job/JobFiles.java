package io.tallystream.cluster.job;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.protocol.JobCommands;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the configured job from changing under a cluster, where a replay would give other results
 * than the first run.
 */
public final class JobFiles {
  private static final int FINGERPRINT_LENGTH = 12;

  private JobFiles() {}

  /** Copies the job's JAR files into a new cluster's directory, which rebuilds do not touch. */
  public static JobConfig copyJars(JobConfig job, Path clusterDirectory) throws IOException {
    List<Path> copies = new ArrayList<>();
    for (Path file : job.classpath()) {
      byte[] content = readJar(file);
      Path copy =
          Files.createDirectories(clusterDirectory.resolve("jobs"))
              .resolve(computeFingerprint(content) + "-" + file.getFileName());
      Files.write(copy, content, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
      copies.add(copy);
    }
    return new JobConfig(job.name(), job.options(), copies);
  }

  /**
   * Copies the job's JAR files into a node's locked data directory, from which it loads classes for
   * as long as it runs. An equal copy is reused, so that a restart needs no disk space.
   */
  public static JobConfig copyJarsForNode(JobConfig job, Path dataDirectory) throws IOException {
    List<Path> copies = new ArrayList<>();
    for (Path file : job.classpath()) {
      // A node's Disk does not list a name with a leading dot.
      Path copy = dataDirectory.resolve(".job-%d.jar".formatted(copies.size()));
      byte[] content = readJar(file);
      if (!Files.exists(copy) || !Arrays.equals(content, Files.readAllBytes(copy))) {
        Files.write(copy, content);
      }
      copies.add(copy);
    }
    return new JobConfig(job.name(), job.options(), copies);
  }

  /** Returns the job's name and, if it has options or JAR files, a hash of them. */
  public static String formatIdentity(JobConfig job) throws IOException {
    if (job.options().isEmpty() && job.classpath().isEmpty()) {
      return job.name();
    }
    StringBuilder parts = new StringBuilder(job.options().toString());
    for (Path file : job.classpath()) {
      parts.append(computeFingerprint(readJar(file)));
    }
    return job.name() + "-" + computeFingerprint(parts.toString().getBytes(StandardCharsets.UTF_8));
  }

  public static List<byte[]> readJars(JobConfig job) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (Path file : job.classpath()) {
      contents.add(readJar(file));
    }
    return contents;
  }

  private static byte[] readJar(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new ConfigurationException("job_classpath: %s is not a file".formatted(file));
    }
    return Files.readAllBytes(file);
  }

  private static String computeFingerprint(byte[] content) {
    return JobCommands.computeJarHash(ByteSlice.wrap(content)).substring(0, FINGERPRINT_LENGTH);
  }
}
