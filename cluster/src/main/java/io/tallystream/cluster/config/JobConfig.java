package io.tallystream.cluster.config;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The job that a cluster runs.
 *
 * @param classpath the JAR files of a job that is not built in
 */
public record JobConfig(String name, Map<String, String> options, List<Path> classpath) {
  public static final String DEFAULT_NAME = "usage-totals";

  public JobConfig {
    options = Collections.unmodifiableMap(new TreeMap<>(options));
    classpath = List.copyOf(classpath);
  }
}
