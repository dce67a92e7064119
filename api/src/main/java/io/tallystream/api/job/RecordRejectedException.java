package io.tallystream.api.job;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.PartialRejects;

/** Thrown by a job's function to send the current record to the reject output. */
public final class RecordRejectedException extends RuntimeException {
  /** The greatest length of a reason, in characters; a longer one is truncated. */
  public static final int MAX_REASON_LENGTH = 200;

  private static final long serialVersionUID = 1L;

  private final String reason;

  public RecordRejectedException(String reason) {
    super(reason, null, false, false);
    // The audit counts records with a reserved reason apart from those that a job rejects.
    String prefix =
        reason.equals(JobSchemas.CONFLICT_REASON)
                || reason.equals(JobSchemas.UNVERIFIED_REASON)
                || PartialRejects.isPartial(reason)
            ? "job_"
            : "";
    this.reason = prefix + reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
  }

  public String getReason() {
    return reason;
  }
}
