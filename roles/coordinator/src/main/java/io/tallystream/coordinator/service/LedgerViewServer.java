package io.tallystream.coordinator.service;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.metadata.placement.PlacementState;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.protocol.proto.LedgerViewMessage;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.ThrottledWarning;
import io.tallystream.runtime.log.AtomicFiles;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells ledger nodes which nodes hold the shards. A committed view is stored on a majority, and a
 * coordinator does not answer while it stores a view that it has not applied. So the answers of any
 * majority include every view that was committed before the request, with or without a leader.
 *
 * <p>A view is also stored in a file before it is sent. A coordinator that has not caught up since
 * its start answers provisionally with that one, which may come from an old disk.
 */
public final class LedgerViewServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerViewServer.class);
  private static final String FILE_NAME = "ledger-view";

  private final Disk disk;
  private final TaskExecutor writeExecutor;
  private final ThrottledWarning writeWarning;
  private final Messenger messenger;
  private final MetadataLog log;
  private final Supplier<LedgerView> appliedView;
  private final BooleanSupplier isTimelineVerified;
  private Map<String, Long> requestIdsBySender = new TreeMap<>();
  private @Nullable LedgerView storedView;
  private boolean checking;

  /** The id of the first request since this start, which is random. */
  private long startNonce;

  public static void start(ServiceContext context, BooleanSupplier isTimelineVerified) {
    context
        .messenger()
        .setHandler(
            Envelope.BodyCase.LEDGER_VIEW,
            new LedgerViewServer(context, isTimelineVerified)::handleRequest);
  }

  private LedgerViewServer(ServiceContext context, BooleanSupplier isTimelineVerified) {
    this.isTimelineVerified = isTimelineVerified;
    messenger = context.messenger();
    log = context.log();
    appliedView = () -> context.getMetadata().getLedgerView();
    NodeEnvironment environment = context.environment();
    disk = environment.getDisk();
    writeExecutor = environment.createSerialExecutor(FILE_NAME);
    writeWarning = new ThrottledWarning(LOGGER, environment.getEventLoop());
    try {
      storedView =
          AtomicFiles.readFile(disk, FILE_NAME)
              .map(content -> ByteStrings.parseMessage(LedgerView.parser(), content))
              .orElse(null);
    } catch (IOException failure) {
      LOGGER.warn("Cannot read the file {}: {}", FILE_NAME, failure.toString());
    }
  }

  private void handleRequest(String sender, Envelope envelope) {
    if (startNonce == 0) {
      startNonce = envelope.getLedgerView().getRequestId();
    }
    requestIdsBySender.put(sender, envelope.getLedgerView().getRequestId());
    startCheck();
  }

  private void startCheck() {
    if (checking || requestIdsBySender.isEmpty()) {
      return;
    }
    checking = true;
    Map<String, Long> requests = requestIdsBySender;
    requestIdsBySender = new TreeMap<>();
    log.confirmApplied(
        PlacementState::isViewChange,
        applied -> {
          if (applied && !appliedView.get().equals(storedView)) {
            storeAndSendView(appliedView.get(), requests);
            return;
          }
          if (storedView != null && (applied || !log.getStatus().caughtUp())) {
            sendView(storedView, !applied, requests);
          }
          finishCheck();
        });
  }

  private void storeAndSendView(LedgerView view, Map<String, Long> requests) {
    writeExecutor.submitTask(
        () -> {
          AtomicFiles.writeFile(disk, FILE_NAME, ByteSlice.wrap(view.toByteArray()));
          return view;
        },
        written -> {
          storedView = written;
          sendView(written, false, requests);
          finishCheck();
        },
        failure -> {
          writeWarning.logWarning(
              () -> "Cannot write the file %s: %s".formatted(FILE_NAME, failure));
          finishCheck();
        });
  }

  private void finishCheck() {
    checking = false;
    startCheck();
  }

  private void sendView(LedgerView view, boolean provisional, Map<String, Long> requests) {
    requests.forEach(
        (recipient, requestId) ->
            messenger.sendMessage(
                recipient,
                Envelope.newBuilder()
                    .setLedgerView(
                        LedgerViewMessage.newBuilder()
                            .setRequestId(requestId)
                            .setView(view)
                            .setStartNonce(startNonce)
                            .setTimelineVerified(isTimelineVerified.getAsBoolean())
                            .setProvisional(provisional))));
  }
}
