package io.tallystream.simulation.model;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.Pipeline;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.simulation.workload.SentRecord;
import java.util.List;
import java.util.random.RandomGenerator;

/** A job, and a second implementation of it that handles one record at a time. */
public interface JobModel {
  Job getJob();

  /** Applies {@code records} in plan order, and adds the results to {@code output}. */
  void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output);

  /** Returns the pipeline of a version after the first. */
  default Pipeline resolvePipeline(JobVersion version, ByteSlice jar) {
    return getJob().definePipeline(JobVersions.getParameters(version));
  }

  /** Returns whether an operator changes this job while it runs. */
  default boolean hasCommands() {
    return false;
  }

  /** Returns whether upgrades append the input fields {@code rat_type} and {@code apn}. */
  default boolean appendsFields() {
    return false;
  }

  /** Returns whether the job's functions may throw an {@link Error}. */
  default boolean canFail() {
    return false;
  }

  /** Returns whether {@code version} may stall a batch until an operator replaces it. */
  default boolean needsUpgrade(JobVersion version) {
    return false;
  }

  /** Returns a command that is valid after the state of {@code registry}. */
  default ControlCommand drawCommand(
      RandomGenerator random, JobRegistry registry, int partitionCount) {
    throw new IllegalStateException("the job has no commands");
  }
}
