package io.tallystream.worker.ingest;

import io.tallystream.protocol.schema.SchemaVersions;
import io.tallystream.worker.admission.InputRateLimiter;
import io.tallystream.worker.context.TimelineStore;

/**
 * Why a sender has to send again later.
 *
 * @param switchReceiver whether another receiver is likely to do better
 * @param limitsOneSite whether the sender's other sites may continue
 */
record Deferral(int delayMillis, boolean switchReceiver, boolean limitsOneSite, String reason) {
  static final Deferral OUT_OF_MEMORY =
      new Deferral(50, false, "too much unacknowledged input; see max_pending_input_bytes");
  static final Deferral REQUEST_MEMORY_FULL =
      new Deferral(50, false, "other requests fill their share of this worker's heap");
  static final Deferral LOG_FULL =
      new Deferral(1_000, true, "the block log is full; see max_log_bytes and the free disk space");
  static final Deferral LOG_STALLED =
      new Deferral(250, true, "this worker's disk or its replicas do not respond");
  static final Deferral OVERLOADED =
      new Deferral(
          InputRateLimiter.REQUEST_DELAY_MILLIS,
          false,
          "the cluster gets more input than it can publish");
  static final Deferral FORKED =
      new Deferral(1_000, false, "the cluster's history has forked; see tally cluster status");
  static final Deferral ARCHIVE_FENCED =
      new Deferral(
          1_000,
          true,
          "another cluster has taken over this cluster's archive; see tally cluster status");
  static final Deferral CREDENTIAL_REVOKED =
      new Deferral(
          1_000,
          true,
          "this worker's credential is revoked; stop the worker, or install a new one from 'tally credentials issue --node'");
  static final Deferral UNVERIFIED = new Deferral(100, true, TimelineStore.UNVERIFIED);
  static final Deferral SCHEMA_NOT_STORED =
      new Deferral(1_000, true, "this worker cannot store the job's new schema; see its log");
  static final Deferral SCHEMA_UNCONFIRMED =
      new Deferral(
          250,
          true,
          "the input has an unknown field or an invalid value, and no leader has confirmed that this worker's schema is the current one, or too few nodes answer");
  static final Deferral SCHEMA_MAY_LACK_FIELDS =
      new Deferral(1_000, false, SchemaVersions.LOST_UPGRADE_REASON);
  static final Deferral RESTORE_LOSS_UNKNOWN =
      new Deferral(
          1_000,
          true,
          "the request has corrections, and no leader has told this worker since its start whether the loss of the cluster's restore is dismissed");
  static final Deferral TIMED_OUT =
      new Deferral(250, true, "replication timed out; the records may or may not be stored");

  Deferral(int delayMillis, boolean switchReceiver, String reason) {
    this(delayMillis, switchReceiver, false, reason);
  }

  Deferral limitDelay(int maxDelayMillis) {
    return new Deferral(
        Math.min(delayMillis, maxDelayMillis), switchReceiver, limitsOneSite, reason);
  }

  static Deferral createSiteLimit(int delayMillis, String reason) {
    return new Deferral(delayMillis, false, true, reason);
  }
}
