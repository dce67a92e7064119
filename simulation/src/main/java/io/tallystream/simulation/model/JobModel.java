package io.tallystream.simulation.model;

import io.tallystream.api.job.Job;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.simulation.workload.SentRecord;
import java.util.List;

/** A job, and a second implementation of it that handles one record at a time. */
public interface JobModel {
  Job getJob();

  /** Applies {@code records} in plan order, and adds the results to {@code output}. */
  void applyBatch(BatchHeader header, List<SentRecord> records, ExpectedOutput output);
}
