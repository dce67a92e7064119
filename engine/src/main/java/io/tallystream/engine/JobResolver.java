package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.proto.JobVersion;
import java.util.Optional;

/** Loads the versions of a job that follow the configured one. Called from any thread. */
public interface JobResolver {
  /** Returns the pipeline of {@code version}; {@code jar} is empty if its {@code jar_hash} is. */
  Pipeline resolvePipeline(JobVersion version, ByteSlice jar);

  /** Returns whether the code of {@code version} is a user's. It must not block. */
  default boolean isLoadedFromJar(JobVersion version) {
    return false;
  }

  /** Makes every later pipeline come from a new class loader. */
  default void discardClassLoaders() {}

  /** Returns the context class loader for the code in {@code jar}, if it needs its own. */
  default Optional<ClassLoader> findClassLoader(ByteSlice jar) {
    return Optional.empty();
  }

  /**
   * Returns the pipeline as release 0.1 loaded it, for the batches that it planned, if that can
   * differ.
   */
  default Optional<Pipeline> resolveVersion1Pipeline(JobVersion version, ByteSlice jar) {
    return Optional.empty();
  }
}
