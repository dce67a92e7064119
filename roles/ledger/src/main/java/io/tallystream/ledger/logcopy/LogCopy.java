package io.tallystream.ledger.logcopy;

import io.tallystream.protocol.OutageTracker;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.LogCopyResponse;
import io.tallystream.protocol.proto.Publish;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.ThrottledWarning;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the leader's requests to this node's log copy, and delays each publication until the copy
 * has its intent. Runs on the main event loop.
 */
public final class LogCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCopy.class);
  private static final int MAX_QUEUED_REQUEST_COUNT = 16;

  private record DelayedPublish(Publish publish, Runnable action) {}

  private final NodeEnvironment environment;
  private final TaskExecutor executor;
  private final OutageTracker outages;
  private final ThrottledWarning failureWarning;
  private final Consumer<String> onLastingFailure;

  /** The durable entries of each branch at which the copy has ended since this start. */
  private final Map<Integer, Long> entryCountsByBranch = new HashMap<>();

  private final Map<Integer, DelayedPublish> delayedByShard = new TreeMap<>();
  private int queuedRequestCount;

  /** When the running request started. */
  private long requestStartMillis;

  /** Used only by {@link #executor}. Null until it is opened, and after a failure. */
  private @Nullable LogCopyStore store;

  private LogCopy(NodeEnvironment environment, Consumer<String> onLastingFailure) {
    this.environment = environment;
    this.onLastingFailure = onLastingFailure;
    executor = environment.createSerialExecutor("log-copy");
    outages = new OutageTracker(environment.getEventLoop()::getMonotonicMillis);
    failureWarning = new ThrottledWarning(LOGGER, environment.getEventLoop());
  }

  /** {@code onLastingFailure} receives the cause of each failure, once they have lasted. */
  public static LogCopy start(
      NodeEnvironment environment, Messenger messenger, Consumer<String> onLastingFailure) {
    LogCopy copy = new LogCopy(environment, onLastingFailure);
    messenger.setHandler(
        Envelope.BodyCase.LOG_COPY_REQUEST,
        (sender, envelope) ->
            messenger
                .getRequests()
                .acceptRequest(sender, envelope)
                .ifPresent(
                    responder ->
                        copy.submitRequest(
                            envelope.getLogCopyRequest(),
                            response ->
                                responder.sendResponse(
                                    Envelope.newBuilder()
                                        .setLogCopyResponse(
                                            envelope.getLogCopyRequest().hasFence()
                                                ? addLedgerMembers(response, messenger)
                                                : response)),
                            responder::sendFailure)));
    // The recovery of the files overlaps the election.
    copy.submitRequest(LogCopyRequest.getDefaultInstance(), response -> {}, () -> {});
    return copy;
  }

  private static LogCopyResponse addLedgerMembers(LogCopyResponse response, Messenger messenger) {
    return response.toBuilder().addAllLedgerMembers(messenger.getLedgerMembers()).build();
  }

  /** Runs {@code action} once the log_mark of {@code publish} is durable, or never. */
  public void runWhenCopied(Publish publish, Runnable action) {
    delayedByShard.merge(
        publish.getShardIndex(),
        new DelayedPublish(publish, action),
        (earlier, later) -> isRetry(earlier.publish(), publish) ? earlier : later);
    runCopiedPublishes();
  }

  /** Returns whether the disk hangs or keeps failing, so that this node cannot publish. */
  public boolean isStalled() {
    return outages.findLastingCause().isPresent()
        || (queuedRequestCount > 0
            && environment.getEventLoop().getMonotonicMillis() - requestStartMillis
                > Timeouts.MAX_PAUSE_MILLIS);
  }

  /** A retry may have a later mark, so a copy that always lags would reach none. */
  private static boolean isRetry(Publish earlier, Publish later) {
    return earlier.getLogMark().getBranchId() == later.getLogMark().getBranchId()
        && earlier.toBuilder().setLogMark(later.getLogMark()).build().equals(later);
  }

  private void runCopiedPublishes() {
    for (DelayedPublish delayed : List.copyOf(delayedByShard.values())) {
      TimelineMark mark = delayed.publish().getLogMark();
      if (mark.getEntryCount() <= entryCountsByBranch.getOrDefault(mark.getBranchId(), 0L)) {
        delayedByShard.remove(delayed.publish().getShardIndex());
        delayed.action().run();
      }
    }
  }

  private void submitRequest(
      LogCopyRequest request, Consumer<LogCopyResponse> onResponse, Runnable onFailure) {
    if (queuedRequestCount >= MAX_QUEUED_REQUEST_COUNT) {
      onFailure.run();
      return;
    }
    if (queuedRequestCount++ == 0) {
      requestStartMillis = environment.getEventLoop().getMonotonicMillis();
    }
    long randomSeed = environment.getRandom().nextLong();
    executor.submitTask(
        () -> executeRequest(request, randomSeed),
        response -> {
          finishRequest();
          if (request.hasPage() && response.getAccepted()) {
            outages.endOutage();
          }
          TimelineMark mark = response.getStatus().getEnd().getMark();
          entryCountsByBranch.put(mark.getBranchId(), mark.getEntryCount());
          runCopiedPublishes();
          onResponse.accept(response);
        },
        failure -> {
          finishRequest();
          handleFailure(failure);
          onFailure.run();
        });
  }

  private void finishRequest() {
    queuedRequestCount--;
    requestStartMillis = environment.getEventLoop().getMonotonicMillis();
  }

  private LogCopyResponse executeRequest(LogCopyRequest request, long randomSeed)
      throws IOException {
    LogCopyStore current =
        store == null ? LogCopyStore.openStore(environment.getDisk(), randomSeed) : store;
    store = current;
    try {
      return current.handleRequest(request);
    } catch (IOException failure) {
      store = null;
      current.close();
      throw failure;
    }
  }

  private void handleFailure(Throwable failure) {
    if (!(failure instanceof IOException)) {
      throw new IllegalStateException(
          "Cannot use the copy of the metadata log: " + failure.getMessage(), failure);
    }
    entryCountsByBranch.clear();
    failureWarning.logWarning(
        () -> "The copy of the metadata log failed and will be opened again: " + failure);
    outages.recordFailure(failure);
    outages.findLastingCause().ifPresent(onLastingFailure);
  }
}
