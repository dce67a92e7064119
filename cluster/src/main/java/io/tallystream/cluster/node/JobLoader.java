package io.tallystream.cluster.node;

import io.tallystream.api.job.Job;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.metering.BuiltInJobs;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;

/** Instantiates the configured job. */
public final class JobLoader {
  private JobLoader() {}

  /** Returns the built-in job or the class of that name, or throws ConfigurationException. */
  public static Job loadJob(JobConfig config) {
    return BuiltInJobs.findJob(config.name()).orElseGet(() -> instantiateClass(config));
  }

  private static Job instantiateClass(JobConfig config) {
    URL[] urls = config.classpath().stream().map(JobLoader::toUrl).toArray(URL[]::new);
    try {
      // The loader stays open for as long as the job runs.
      return Class.forName(
              config.name(), true, new URLClassLoader(urls, Job.class.getClassLoader()))
          .asSubclass(Job.class)
          .getConstructor()
          .newInstance();
    } catch (ClassNotFoundException unknown) {
      throw new ConfigurationException(
          "job=%s is neither one of %s nor a class in job_classpath=%s"
              .formatted(config.name(), BuiltInJobs.NAMES, config.classpath()),
          unknown);
    } catch (ReflectiveOperationException | ClassCastException | LinkageError invalid) {
      throw new ConfigurationException(
          "job=%s must implement %s and have a public constructor without parameters: %s"
              .formatted(config.name(), Job.class.getName(), invalid),
          invalid);
    }
  }

  private static URL toUrl(Path file) {
    if (!Files.exists(file)) {
      throw new ConfigurationException("job_classpath: %s does not exist".formatted(file));
    }
    try {
      return file.toUri().toURL();
    } catch (MalformedURLException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
