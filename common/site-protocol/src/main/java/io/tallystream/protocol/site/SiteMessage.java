package io.tallystream.protocol.site;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.runtime.Endpoint;
import java.util.List;

/** A message of the site protocol. {@link SiteCodec} encodes and decodes it. */
public sealed interface SiteMessage {
  /** The protocol version that every receiver speaks. */
  int VERSION = 1;

  /** Adds {@link WorkerList}, {@link SiteLimited}, {@link Busy} and length classes. */
  int WORKER_LIST_VERSION = 2;

  /** Adds {@link Welcome#clusterId}. */
  int CLUSTER_ID_VERSION = 3;

  /** Adds {@link PublicationQuery} and {@link PublicationAnswer}. */
  int LATEST_VERSION = 4;

  /** The limit on the ranges in one {@link PublicationQuery}. */
  int MAX_QUERY_RANGES = 8_192;

  /** The limit on the ranges of a {@link PublicationAnswer} for each range of its query. */
  int MAX_MISSING_PER_RANGE = 8;

  /** The request id of an answer that concerns the connection, which the receiver then closes. */
  long CONNECTION_REQUEST_ID = 0;

  /** The limit on the records in one {@link DataFrame}. */
  int MAX_FRAME_RECORDS = 65_536;

  /** A site's first message. Data frames may follow it at once. */
  record Hello(int version) implements SiteMessage {}

  /**
   * The receiver's answer to an accepted {@link Hello}.
   *
   * @param maxMessageBytes the limit on one encoded message, without its length prefix
   * @param commitIntervalMillis how long the receiver may hold a frame for its next group commit
   * @param schema the job's input schema, in the order in which frame bodies hold the fields
   * @param clusterId the id of the receiver's cluster; empty before version 3
   */
  record Welcome(
      int version,
      int maxFrameRecords,
      int maxMessageBytes,
      int commitIntervalMillis,
      Schema schema,
      String clusterId)
      implements SiteMessage {}

  /**
   * Records with consecutive sequences of one stream. Each frame gets one answer, in any order.
   *
   * @param requestId chosen by the site and repeated in the answer; not 0
   * @param body the records as {@code Columns.writeRows} encodes them
   */
  record DataFrame(
      long requestId,
      long siteId,
      long streamId,
      long firstSequence,
      int recordCount,
      ByteSlice body)
      implements SiteMessage {}

  /** The frame is durable. */
  record Acknowledgement(long requestId) implements SiteMessage {}

  /**
   * Asks whether acknowledged ids are published. It replaces the connection's unanswered query,
   * unless that has the same {@code queryId}. The receiver may drop it, so the site repeats it.
   */
  record PublicationQuery(long queryId, List<IdRange> ranges) implements SiteMessage {}

  /**
   * The site resends {@code missingRanges}. All other ids of the query are in published batches,
   * which are archived if the cluster has an archive.
   */
  record PublicationAnswer(long queryId, List<IdRange> missingRanges) implements SiteMessage {}

  /**
   * The frame may or may not be stored, and the site sends it again.
   *
   * @param delayMillis the least time before the site sends to this receiver again
   * @param switchReceiver whether the site should resend to another receiver at once
   * @param preferredReceiver the {@code host:port} to switch to, or the empty string
   */
  record RetryLater(
      long requestId,
      int delayMillis,
      boolean switchReceiver,
      String preferredReceiver,
      String reason)
      implements SiteMessage {}

  /**
   * Nothing of the frame was kept, because its site is at a limit. The connection's other sites are
   * not affected.
   */
  record SiteLimited(long requestId, int delayMillis, String reason) implements SiteMessage {}

  /**
   * The receiver works, and the connection's input waits for its turn. The site should not time out
   * within {@code delayMillis}.
   */
  record Busy(int delayMillis) implements SiteMessage {}

  /**
   * Follows the welcome, and each change of the cluster's workers.
   *
   * @param ownEndpoint the sender's site endpoint; a site that dialled another is behind a proxy
   * @param workers the site endpoints of the workers that accept input
   */
  record WorkerList(Endpoint ownEndpoint, List<Endpoint> workers) implements SiteMessage {}

  /** Nothing of the frame was kept, or the connection is refused. */
  record Refusal(long requestId, RefusalCode code, String reason) implements SiteMessage {}

  /** Why a {@link Refusal} was sent. */
  enum RefusalCode {
    /** The receiver does not speak the hello's version. Closes the connection. */
    UNSUPPORTED_VERSION(1),
    /** A message is damaged or out of order. Closes the connection; a resend may succeed. */
    PROTOCOL_ERROR(2),
    /** An id or a value is invalid, so a resend of the same frame is refused again. */
    INVALID_FRAME(3),
    /** The credential does not cover the frame's site id. */
    FORBIDDEN_SITE(4);

    private final int wireValue;

    RefusalCode(int wireValue) {
      this.wireValue = wireValue;
    }

    int getWireValue() {
      return wireValue;
    }
  }
}
