package io.tallystream.cluster.config;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.JobCommands;
import java.io.IOException;
import java.nio.file.Files;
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

  /** Returns the key of the option {@code optionName} in the cluster's definition. */
  public static String getDefinitionKey(String optionName) {
    return "job_options." + optionName;
  }

  /** Returns the name, the options and the hashes of the JAR files, which every node must share. */
  Map<String, String> readDefinition() throws IOException {
    Map<String, String> definition = new TreeMap<>();
    definition.put("job", name);
    options.forEach((key, value) -> definition.put(getDefinitionKey(key), value));
    for (int index = 0; index < classpath.size(); index++) {
      Path jar = classpath.get(index);
      if (!Files.isRegularFile(jar)) {
        throw new ConfigurationException("job_classpath: %s is not a file".formatted(jar));
      }
      definition.put(
          "job_classpath[" + index + "].sha256",
          JobCommands.computeJarHash(ByteSlice.wrap(Files.readAllBytes(jar))));
    }
    return definition;
  }
}
