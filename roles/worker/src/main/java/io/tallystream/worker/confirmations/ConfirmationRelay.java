package io.tallystream.worker.confirmations;

import io.tallystream.protocol.proto.ConfirmationRequest;
import io.tallystream.protocol.proto.ConfirmationStatus;
import io.tallystream.protocol.proto.QueriedRange;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.PublicationAnswer;
import io.tallystream.protocol.site.SiteMessage.PublicationQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** Combines publication queries into one request at a time, which reports and polls carry. */
public final class ConfirmationRelay {
  /** Bounds the memory at about 6 MB. */
  private static final int MAX_QUEUED_RANGES = 16 * SiteMessage.MAX_QUERY_RANGES;

  /** The age at which a request is repeated without its abandoned queries, which may block it. */
  private static final long RESTART_MILLIS = 5_000;

  /** A site's connection. */
  public interface Site {
    void handlePublicationAnswer(PublicationAnswer answer);
  }

  /** A range of the request, and the answer to its query. */
  private record RequestedRange(IdRange range, PublicationAnswer answer) {}

  private final LongSupplier randomIds;
  private final LongSupplier monotonicMillis;
  private final Map<Site, PublicationQuery> queuedQueriesBySite = new LinkedHashMap<>();
  private final Map<Site, PublicationAnswer> answersBySite = new LinkedHashMap<>();
  private final List<RequestedRange> requestedRanges = new ArrayList<>();
  private int queuedRangeCount;
  private long lossMarker;
  private long requestId;
  private long requestStartMillis;
  private boolean hasAbandonedQuery;
  private boolean leaderHasRequest;

  public ConfirmationRelay(LongSupplier randomIds, LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    this.randomIds = randomIds;
  }

  /** Drops {@code query} if too many are queued. */
  public void submitQuery(Site site, PublicationQuery query) {
    PublicationAnswer awaited = answersBySite.get(site);
    if (query.equals(queuedQueriesBySite.get(site))
        || (awaited != null && awaited.queryId() == query.queryId())) {
      return;
    }
    cancelQuery(site);
    if (query.ranges().isEmpty()) {
      List<IdRange> ranges =
          query.queryId() == LossProbe.MARKER_QUERY_ID && lossMarker != 0
              ? List.of(LossProbe.createAnswer(LossProbe.createProbe(0), lossMarker))
              : List.of();
      site.handlePublicationAnswer(new PublicationAnswer(query.queryId(), ranges));
    } else if (queuedRangeCount < MAX_QUEUED_RANGES) {
      queuedQueriesBySite.put(site, query);
      queuedRangeCount += query.ranges().size();
    }
  }

  public void cancelQuery(Site site) {
    hasAbandonedQuery |= answersBySite.remove(site) != null;
    PublicationQuery queued = queuedQueriesBySite.remove(site);
    queuedRangeCount -= queued == null ? 0 : queued.ranges().size();
  }

  public void handlePoll(WorkerPoll poll) {
    ConfirmationStatus status = poll.getConfirmation();
    lossMarker = status.getLossMarker();
    leaderHasRequest = poll.hasConfirmation() && status.getRequestId() == requestId;
    if (!leaderHasRequest || !status.getComplete() || requestedRanges.isEmpty()) {
      return;
    }
    for (ConfirmationStatus.MissingRange missing : status.getMissingRangesList()) {
      RequestedRange requested = requestedRanges.get(missing.getRangeIndex());
      IdRange range = requested.range();
      requested
          .answer()
          .missingRanges()
          .add(
              range.count() == 1 && LossProbe.isProbe(range)
                  ? LossProbe.createAnswer(range, lossMarker)
                  : range.withSequences(missing.getFirstSequence(), missing.getLastSequence()));
    }
    Map<Site, PublicationAnswer> completedAnswers = new LinkedHashMap<>(answersBySite);
    answersBySite.clear();
    requestedRanges.clear();
    completedAnswers.forEach(Site::handlePublicationAnswer);
  }

  public void addToReport(WorkerReport.Builder report) {
    if (hasAbandonedQuery
        && (answersBySite.isEmpty()
            || monotonicMillis.getAsLong() - requestStartMillis >= RESTART_MILLIS)) {
      // No query joins, so the number of restarts is finite.
      Set<PublicationAnswer> awaitedAnswers = Collections.newSetFromMap(new IdentityHashMap<>());
      awaitedAnswers.addAll(answersBySite.values());
      requestedRanges.removeIf(requested -> !awaitedAnswers.contains(requested.answer()));
      renewRequestId();
    }
    if (requestedRanges.isEmpty()) {
      if (queuedQueriesBySite.isEmpty()) {
        return;
      }
      startRequest();
    }
    ConfirmationRequest.Builder request =
        ConfirmationRequest.newBuilder()
            .setId(requestId)
            .setMaxPartsPerRange(SiteMessage.MAX_MISSING_PER_RANGE);
    if (!leaderHasRequest) {
      for (RequestedRange requested : requestedRanges) {
        IdRange range = requested.range();
        request.addRanges(
            QueriedRange.newBuilder()
                .setSiteId(range.siteId())
                .setStreamId(range.streamId())
                .setFirstSequence(range.firstSequence())
                .setLastSequence(range.getLastSequence()));
      }
    }
    report.setConfirmation(request);
  }

  private void renewRequestId() {
    requestId = randomIds.getAsLong();
    requestStartMillis = monotonicMillis.getAsLong();
    leaderHasRequest = false;
    hasAbandonedQuery = false;
  }

  private void startRequest() {
    renewRequestId();
    while (!queuedQueriesBySite.isEmpty()
        && requestedRanges.size() < SiteMessage.MAX_QUERY_RANGES) {
      Map.Entry<Site, PublicationQuery> oldest = queuedQueriesBySite.entrySet().iterator().next();
      Site site = oldest.getKey();
      PublicationQuery query = oldest.getValue();
      cancelQuery(site);
      PublicationAnswer answer = new PublicationAnswer(query.queryId(), new ArrayList<>());
      answersBySite.put(site, answer);
      query.ranges().forEach(range -> requestedRanges.add(new RequestedRange(range, answer)));
    }
  }
}
