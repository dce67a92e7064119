package io.tallystream.protocol.transport;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;

/** Which role may send which message. With TLS, a sender's role comes from its certificate. */
final class MessagePolicy {
  private MessagePolicy() {}

  static boolean maySend(Role sender, Envelope.BodyCase type) {
    return switch (type) {
      case RAFT, JAR_RESPONSE, WORKER_POLL, BATCH_LAUNCH, RECORD_LOOKUP, FENCE, PUBLISH, DISCARD ->
          sender == Role.COORDINATOR;
      case STORAGE,
          JAR_REQUEST,
          JOB_SAMPLE,
          WORKER_REPORT,
          SHUFFLE_MESSAGE,
          STAGE_REQUEST,
          STAGE_ROWS,
          RELAY_MESSAGE,
          RELAY_CREDIT,
          RECORD_LOOKUP_RESULT,
          COMMIT_REQUEST,
          STATE_REQUEST,
          BOOTSTRAP_REQUEST ->
          sender == Role.WORKER;
      case COPY_QUERY, COMPARISON_COMMAND -> sender == Role.COORDINATOR;
      case FORWARDED_COMPARISONS, RESEND_REPORT, SITE_LOOKUP -> sender == Role.WORKER;
      case IMAGE_CHUNK -> sender == Role.WORKER;
      case IMAGE_CHUNK_STORED, SITE_LOOKUP_RESULT -> sender == Role.LEDGER;
      case SHARD_STATUS, COMMIT_RESPONSE, STATE_RESPONSE -> sender == Role.LEDGER;
      case LOG_COPY_REQUEST -> sender == Role.COORDINATOR;
      case ARCHIVE_UPLOAD -> sender == Role.COORDINATOR;
      case ARCHIVE_UPLOAD_RESULT -> sender == Role.LEDGER;
      case ARCHIVE_FETCH -> sender != Role.WORKER;
      case LOG_COPY_RESPONSE, LEDGER_MEMBERS -> sender == Role.LEDGER;
      case LEDGER, LEDGER_VIEW -> sender != Role.WORKER;
      case TIMELINE_REPORT -> sender != Role.LEDGER;
      case CLOCK, METRICS_REQUEST, REPORT_REQUEST, REPORT_RESPONSE -> sender == Role.COORDINATOR;
      case METRICS_RESPONSE -> sender == Role.LEDGER;
      case TIMELINE_VERIFICATION, MEMBERSHIP_REQUEST, MEMBERSHIP_RESPONSE, NODE_ALARM -> true;
      case LINK_PROBE, REQUEST_PROBE -> true;
      case BUSY_NOTICE -> sender != Role.WORKER;
      case SILENT_COORDINATOR -> sender != Role.COORDINATOR;
      // A revocation list is signed, and a newer version's unknown message has no handler.
      case REVOCATIONS, BODY_NOT_SET -> true;
    };
  }
}
