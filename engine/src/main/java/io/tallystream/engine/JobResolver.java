package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Pipeline;
import io.tallystream.protocol.proto.JobVersion;

/** Loads the versions of a job that follow the configured one. Called from any thread. */
public interface JobResolver {
  /** Returns the pipeline of {@code version}; {@code jar} is empty if its {@code jar_hash} is. */
  Pipeline resolvePipeline(JobVersion version, ByteSlice jar);
}
