package io.tallystream.cluster.job;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.ContextClassLoaders;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.JobResolver;
import io.tallystream.engine.JobVersions;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.JobVersion;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Instantiates the configured job and its later versions. Every method throws {@link
 * ConfigurationException} for a job that cannot be loaded or whose pipeline is invalid.
 */
public final class JobLoader implements JobResolver {
  /** The current version and an upgrade's. Each loader keeps its JAR in the heap. */
  private static final int MAX_CACHED_LOADER_COUNT = 2;

  private final JobConfig config;

  /** They stay open for as long as the job runs. */
  private final List<JobArchive> configuredArchives;

  private ClassLoader configuredLoader;

  private @Nullable LoadedJob configuredJob;

  /** In access order. */
  private final Map<String, ClassLoader> loadersByJarHash = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * Every job command needs the current version, whose definition may outlast the command's
   * request.
   */
  private final Map<JobVersion, LoadedJob> jobsByVersion = new LinkedHashMap<>(16, 0.75f, true);

  // The latest JAR, whose classes an isolated run loads again after each poison record.
  private String expandedJarHash = "";
  private List<JobArchive> expandedArchives = List.of();

  public JobLoader(JobConfig config) {
    this(config, true);
  }

  private JobLoader(JobConfig config, boolean loadsConfiguredJob) {
    this.config = config;
    configuredArchives = config.classpath().stream().map(JobArchive::openPath).toList();
    configuredLoader = createConfiguredLoader();
    if (loadsConfiguredJob) {
      getConfiguredJob();
    }
  }

  /** Returns a resolver that retains no pipeline, because a pipeline's tables can fill the heap. */
  public static JobResolver createResolver(JobConfig config) {
    return new JobLoader(config, false);
  }

  /** Returns version 0, whose schemas every later version shares. */
  public static LoadedJob loadJob(JobConfig config) {
    return new JobLoader(config).getConfiguredJob();
  }

  public LoadedJob getConfiguredJob() {
    if (configuredJob == null) {
      configuredJob =
          defineVersion(JobVersion.getDefaultInstance(), ByteSlice.EMPTY, configuredLoader);
    }
    return configuredJob;
  }

  public CompiledJob compileJob(int partitionCount) {
    return JobCompiler.compileVersions(getConfiguredJob().pipeline(), this, partitionCount);
  }

  @Override
  public Pipeline resolvePipeline(JobVersion version, ByteSlice jar) {
    return defineVersion(version, jar, getClassLoader(jar)).pipeline();
  }

  @Override
  public synchronized void discardClassLoaders() {
    configuredLoader = createConfiguredLoader();
    loadersByJarHash.clear();
  }

  @Override
  public boolean isLoadedFromJar(JobVersion version) {
    return !version.getJarHash().isEmpty() || !config.classpath().isEmpty();
  }

  @Override
  public Optional<ClassLoader> findClassLoader(ByteSlice jar) {
    return Optional.of(getClassLoader(jar));
  }

  @Override
  public Optional<Pipeline> resolveVersion1Pipeline(JobVersion version, ByteSlice jar) {
    if (!isLoadedFromJar(version)) {
      return Optional.empty();
    }
    ClassLoader loader =
        jar.length() > 0
            ? new Version1ClassLoader(jar)
            : new URLClassLoader(
                config.classpath().stream().map(JobLoader::toUrl).toArray(URL[]::new),
                Job.class.getClassLoader());
    return Optional.of(defineJob(version, jar, loader).pipeline());
  }

  /** Loads {@code version} from {@code jar} or, if that is empty, from the configured code. */
  public LoadedJob loadVersion(JobVersion version, ByteSlice jar) {
    if (version.getNumber() == 0) {
      return getConfiguredJob();
    }
    synchronized (jobsByVersion) {
      LoadedJob cached = jobsByVersion.get(version);
      if (cached != null) {
        return cached;
      }
    }
    // Outside the lock, so that the validation of an upgrade does not delay the current version's
    // status.
    LoadedJob job = defineVersion(version, jar, getClassLoader(jar));
    synchronized (jobsByVersion) {
      jobsByVersion.put(version, job);
      removeExcessEntry(jobsByVersion);
    }
    return job;
  }

  private static void removeExcessEntry(Map<?, ?> cache) {
    if (cache.size() > MAX_CACHED_LOADER_COUNT) {
      cache.remove(cache.keySet().iterator().next());
    }
  }

  private ClassLoader createConfiguredLoader() {
    return configuredArchives.isEmpty()
        ? Job.class.getClassLoader()
        : new JobClassLoader(configuredArchives);
  }

  private synchronized ClassLoader getClassLoader(ByteSlice jar) {
    if (jar.length() == 0) {
      return configuredLoader;
    }
    ClassLoader loader =
        loadersByJarHash.computeIfAbsent(
            JobCommands.computeJarHash(jar),
            jarHash -> new JobClassLoader(expandJar(jarHash, jar)));
    removeExcessEntry(loadersByJarHash);
    return loader;
  }

  private List<JobArchive> expandJar(String jarHash, ByteSlice jar) {
    if (!jarHash.equals(expandedJarHash)) {
      expandedArchives = List.of(JobArchive.expandJar(jar));
      expandedJarHash = jarHash;
    }
    return expandedArchives;
  }

  private LoadedJob defineVersion(JobVersion version, ByteSlice jar, ClassLoader loader) {
    return ContextClassLoaders.callWithLoader(loader, () -> defineJob(version, jar, loader));
  }

  private LoadedJob defineJob(JobVersion version, ByteSlice jar, ClassLoader loader) {
    boolean configured = version.getNumber() == 0;
    String name = configured ? config.name() : version.getJobName();
    JobParameters parameters =
        configured ? new JobParameters(config.options()) : JobVersions.getParameters(version);
    String source = jar.length() == 0 ? "job_classpath=" + config.classpath() : "the JAR";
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

    try {
      return file.toUri().toURL();
    } catch (MalformedURLException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /**
   * Loads the job of {@code config}, and refuses it if the cluster cannot run all of its stages.
   */
  public static LoadedJob loadClusterJob(ClusterConfig config) {
    LoadedJob job = loadJob(config.job());
    int stageCount = job.getSchemas().getStageCount();
    if (stageCount > config.spec().partitionCount()) {
      throw new ConfigurationException(
          "partitions=%d must be at least the job's stage count=%d"
              .formatted(config.spec().partitionCount(), stageCount));
    }
    if (stageCount > 1 && config.ledgerDatabase() != null) {
      throw new ConfigurationException(
          "a job with %d stages needs the built-in ledger; remove ledger.url"
              .formatted(stageCount));
    }
    return job;
  }
}
