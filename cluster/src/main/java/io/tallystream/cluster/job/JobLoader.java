package io.tallystream.cluster.job;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.protocol.proto.JobVersion;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Instantiates the configured job and its later versions. Every method throws {@link
 * ConfigurationException} for a job that cannot be loaded or whose pipeline is invalid.
 */
public final class JobLoader {
  /** Stays open for as long as the job runs. */
  private final ClassLoader configuredLoader;

  private final String configuredSource;
  private final LoadedJob configuredJob;

  public JobLoader(JobConfig config) {
    URL[] urls = config.classpath().stream().map(JobLoader::toUrl).toArray(URL[]::new);
    configuredLoader = new URLClassLoader(urls, Job.class.getClassLoader());
    configuredSource = "job_classpath=" + config.classpath();
    configuredJob =
        defineJob(
            config.name(), new JobParameters(config.options()), configuredLoader, configuredSource);
  }

  /** Returns version 0, whose schemas every later version shares. */
  public static LoadedJob loadJob(JobConfig config) {
    return new JobLoader(config).getConfiguredJob();
  }

  public LoadedJob getConfiguredJob() {
    return configuredJob;
  }

  public CompiledJob compileJob(int partitionCount) {
    return JobCompiler.compileVersions(
        configuredJob.pipeline(),
        (version, jar) -> loadVersion(version, jar).pipeline(),
        partitionCount);
  }

  /** Loads {@code version} from {@code jar} or, if that is empty, from the configured code. */
  LoadedJob loadVersion(JobVersion version, ByteSlice jar) {
    if (version.getNumber() == 0) {
      return configuredJob;
    }
    JobParameters parameters = JobVersions.getParameters(version);
    return jar.length() == 0
        ? defineJob(version.getJobName(), parameters, configuredLoader, configuredSource)
        : defineJob(version.getJobName(), parameters, new JarClassLoader(jar), "the JAR");
  }

  private static LoadedJob defineJob(
      String name, JobParameters parameters, ClassLoader loader, String source) {
    Job job = BuiltInJobs.findJob(name).orElseGet(() -> instantiateClass(name, loader, source));
    try {
      Pipeline pipeline = job.definePipeline(parameters);
      JobCompiler.checkPipeline(pipeline);
      return new LoadedJob(name, job, parameters, pipeline);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException("job=%s: %s".formatted(name, invalid.getMessage()), invalid);
    } catch (RuntimeException | LinkageError failure) {
      throw new ConfigurationException(
          "job=%s: definePipeline threw %s".formatted(name, failure), failure);
    }
  }

  private static Job instantiateClass(String name, ClassLoader loader, String source) {
    try {
      return Class.forName(name, true, loader).asSubclass(Job.class).getConstructor().newInstance();
    } catch (ClassNotFoundException unknown) {
      throw new ConfigurationException(
          "job=%s is neither one of %s nor a class in %s"
              .formatted(name, BuiltInJobs.NAMES, source),
          unknown);
    } catch (ReflectiveOperationException | ClassCastException | LinkageError invalid) {
      throw new ConfigurationException(
          "job=%s must implement %s and have a public constructor without parameters: %s"
              .formatted(
                  name,
                  Job.class.getName(),
                  invalid.getCause() == null ? invalid : invalid.getCause()),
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
