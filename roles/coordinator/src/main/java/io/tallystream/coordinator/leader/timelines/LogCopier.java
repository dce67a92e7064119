package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.coordinator.logcopy.CommittedLog;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.LogCopyResponse;
import io.tallystream.protocol.proto.LogCopyStatus;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.LogPosition;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the committed metadata log to every ledger node. A copy gets a new base once its appended
 * entries are larger than its base, so bases at most double the bytes of a log of steady size.
 */
public final class LogCopier {
  /** Pages are pipelined, or each publication would wait for up to one more round trip. */
  private static final int MAX_PENDING_REQUEST_COUNT = 8;

  private final LeaderContext context;
  private final ForkDetector forks;
  private final CommittedLog log;
  private final Runnable onResponse;
  private final Map<String, Replica> replicasByNode = new LinkedHashMap<>();

  public LogCopier(LeaderContext context, ForkDetector forks, Runnable onResponse) {
    this.onResponse = onResponse;
    this.context = context;
    this.forks = forks;
    log = context.committedLog;
  }

  /** Sends each idle copy what it lacks, or asks for its status if that is due. */
  public void advanceCopies() {
    replicasByNode.keySet().retainAll(context.listLedgerNames());
    context
        .listLedgerNames()
        .forEach(name -> replicasByNode.computeIfAbsent(name, Replica::new).advanceCopy());
  }

  /**
   * Returns whether the copy on each of {@code nodeNames} has synced the intent of {@code batch}.
   */
  public boolean hasCopiedIntent(Stream<String> nodeNames, long batch) {
    return haveAllReached(nodeNames, end -> end.getIntentMark().getBatch() >= batch);
  }

  /**
   * Returns whether the copy on each of {@code nodeNames} has synced {@code entryCount} entries.
   */
  public boolean hasCopiedEntries(Stream<String> nodeNames, long entryCount) {
    return haveAllReached(nodeNames, end -> end.getTotalEntryCount() >= entryCount);
  }

  private boolean haveAllReached(Stream<String> nodeNames, Predicate<LogPosition> condition) {
    Map<String, LogCopyStatus> statuses = getStatuses();
    TimelineView logTimeline = new TimelineView(context.metadata);
    return nodeNames
        .map(name -> statuses.getOrDefault(name, LogCopyStatus.getDefaultInstance()).getEnd())
        .allMatch(end -> condition.test(end) && logTimeline.containsEntry(end.getMark()));
  }

  /** Returns the latest status of each ledger node that answers. */
  Map<String, LogCopyStatus> getStatuses() {
    Map<String, LogCopyStatus> statuses = new TreeMap<>();
    for (Replica replica : replicasByNode.values()) {
      if (replica.status != null) {
        statuses.put(replica.nodeName, replica.status);
      }
    }
    return statuses;
  }

  /** One ledger node's copy. The transfer of a base delays no entry. */
  private final class Replica {
    private final String nodeName;

    /** The pages of the current base that the node has not accepted. */
    private final Deque<LogPage> basePages = new ArrayDeque<>();

    /** Null until the node answers, and after a request has failed or was refused. */
    private @Nullable LogCopyStatus status;

    /** The end of the last page that was sent, while any request is pending. */
    private @Nullable TimelineMark sentMark;

    private int pendingRequestCount;
    private long nextPollMillis = Long.MIN_VALUE;
    private long nextBaseMillis = Long.MIN_VALUE;

    Replica(String nodeName) {
      this.nodeName = nodeName;
    }

    void advanceCopy() {
      if (!replicasByNode.containsKey(nodeName)) {
        return;
      }
      LogCopyStatus current = status;
      // A copy that followed a restored log would disagree once the restore is undone.
      if (current != null
          && forks.checkLogCopy(nodeName, current)
          && forks.canFenceStartedShard()) {
        if (pendingRequestCount < MAX_PENDING_REQUEST_COUNT) {
          log.findNextPage(sentMark == null ? current.getEnd().getMark() : sentMark)
              .ifPresent(
                  page -> {
                    sentMark = page.getEnd().getMark();
                    sendRequest(createRequest().setPage(page));
                  });
        }
        startBaseIfDue(current);
      }
      if (pendingRequestCount == 0 && context.getMonotonicMillis() >= nextPollMillis) {
        sendRequest(createRequest());
      }
    }

    private void sendRequest(LogCopyRequest.Builder request) {
      pendingRequestCount++;
      nextPollMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS;
      context.sendLogCopyRequest(
          new Requests.Target(nodeName, Priority.PUBLICATION, Requests.Deadline.LONG),
          request,
          response -> {
            pendingRequestCount--;
            // The pages after a refused one are refused too, so sending resumes after the last.
            status =
                response
                    .filter(answer -> answer.getAccepted() || pendingRequestCount == 0)
                    .map(LogCopyResponse::getStatus)
                    .orElse(null);
            if (pendingRequestCount == 0) {
              sentMark = null;
            }
            advanceCopy();
            onResponse.run();
          });
    }

    private void startBaseIfDue(LogCopyStatus current) {
      long maxAppendedBytes =
          Math.max(
              current.getBaseBytes(),
              context.getSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES));
      boolean blocksPublication = !log.canContinue(current.getEnd().getMark());
      if (basePages.isEmpty()
          && context.getMonotonicMillis() >= nextBaseMillis
          && (blocksPublication || current.getAppendedBytes() > maxAppendedBytes)) {
        basePages.addAll(
            log.createBase(current.getEnd(), context.environment.getRandom().nextLong() | 1));
        sendBasePage(blocksPublication ? Priority.PUBLICATION : Priority.SPARE_COPY);
      }
    }

    private void sendBasePage(Priority priority) {
      if (basePages.isEmpty()) {
        return;
      }
      context.sendLogCopyRequest(
          new Requests.Target(nodeName, priority, Requests.Deadline.LONG),
          createRequest().setPage(basePages.getFirst()),
          response -> {
            if (response.filter(LogCopyResponse::getAccepted).isEmpty()) {
              basePages.clear();
              nextBaseMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS;
              return;
            }
            basePages.removeFirst();
            if (basePages.isEmpty()) {
              status = response.get().getStatus();
              advanceCopy();
            } else {
              sendBasePage(priority);
            }
          });
    }

    private LogCopyRequest.Builder createRequest() {
      return LogCopyRequest.newBuilder().setTimeline(log.getEnd().getMark().getHistoryNumber());
    }
  }
}
