package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.protocol.transport.Requests.Deadline;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a few {@link Transfer}s at a time, each with one page in flight. A failed transfer is not
 * retried here: the leader repeats its commands.
 */
final class TransferQueue {
  private static final class RunningTransfer {
    final Transfer transfer;
    final boolean paced;

    /** The request that awaits its response. */
    Requests.@Nullable Call call;

    boolean finished;

    RunningTransfer(Transfer transfer, boolean paced) {
      this.transfer = transfer;
      this.paced = paced;
    }
  }

  /** With the limit per source, three unresponsive sources cannot block all transfers. */
  private static final int MAX_RUNNING_TRANSFERS = 8;

  private static final int MAX_TRANSFERS_PER_SOURCE = 2;
  private static final int MAX_QUEUED_OFFERS = 4_096;

  private final WorkerContext context;
  private final long repairBytesPerSecond;
  private final Map<Object, Transfer> queuedOffers = new LinkedHashMap<>();
  private final Map<Object, Transfer> queuedRepairs = new LinkedHashMap<>();
  private final Map<Object, RunningTransfer> runningTransfers = new LinkedHashMap<>();

  /** The sources that have delivered no page since a transfer from them failed. */
  private final Set<String> failedSources = new HashSet<>();

  private final Metric repairedBytes;
  private final Metric failureCount;
  private double nextRepairMillis;

  /** {@code subject} starts the names of the metrics. */
  TransferQueue(WorkerContext context, String subject) {
    this.context = context;
    repairBytesPerSecond = context.getScaledSetting(StorageSettings.REPAIR_BYTES_PER_SECOND);
    nextRepairMillis = (double) context.getMonotonicMillis();
    repairedBytes =
        context.getMetric(subject + "_repaired_bytes_total", "Bytes fetched on a copy command.");
    failureCount =
        context.getMetric(subject + "_transfer_failures_total", "Copies that ended incomplete.");
    context.messenger().addDisconnectListener(this::failRepairsFrom);
  }

  /** Queues a new checkpoint, which goes before repairs and is not paced. */
  void addOffer(Transfer transfer) {
    // No queued transfer can start, so the queue, which may be long, needs no scan.
    if (!queuedOffers.containsKey(transfer.getKey()) && canStart(transfer)) {
      startTransfer(transfer, false);
    } else if (queuedOffers.size() < MAX_QUEUED_OFFERS) {
      queuedOffers.put(transfer.getKey(), transfer);
    }
  }

  /** Replaces the queued repairs. Running ones continue. */
  void setRepairs(List<? extends Transfer> transfers) {
    queuedRepairs.clear();
    for (Transfer transfer : transfers) {
      if (transfer.createRequest() != null) {
        queuedRepairs.putIfAbsent(transfer.getKey(), transfer);
      }
    }
    startTransfers();
  }

  /** Returns the running and the queued repairs, except those from {@link #failedSources}. */
  Stream<Transfer> streamActiveRepairs() {
    return Stream.concat(
            runningTransfers.values().stream()
                .filter(running -> running.paced)
                .map(running -> running.transfer),
            queuedRepairs.values().stream())
        .filter(transfer -> !failedSources.contains(transfer.getSource()));
  }

  void cancelTransfer(Object key) {
    queuedOffers.remove(key);
    queuedRepairs.remove(key);
    RunningTransfer running = runningTransfers.get(key);
    if (running != null) {
      finishTransfer(running);
    }
  }

  private void storePage(RunningTransfer running, FetchRequest request, FetchResponse response) {
    running.call = null;
    List<ByteSlice> items = response.getItemsList().stream().map(ByteStrings::toSlice).toList();
    if (items.isEmpty()
        || !running.transfer.storePage(request, response, items, () -> continueTransfer(running))) {
      failTransfer(running);
    } else if (running.paced) {
      failedSources.remove(running.transfer.getSource());
      long byteCount = Transfer.sumLengths(items);
      repairedBytes.add(byteCount);
      nextRepairMillis =
          Math.max(nextRepairMillis, (double) context.getMonotonicMillis())
              + 1_000.0 * byteCount / repairBytesPerSecond;
    }
  }

  private void startTransfers() {
    while (runningTransfers.size() < MAX_RUNNING_TRANSFERS) {
      Transfer offer = removeStartableTransfer(queuedOffers);
      Transfer transfer = offer != null ? offer : removeStartableTransfer(queuedRepairs);
      if (transfer == null) {
        return;
      }
      startTransfer(transfer, offer == null);
    }
  }

  private void startTransfer(Transfer transfer, boolean paced) {
    RunningTransfer running = new RunningTransfer(transfer, paced);
    runningTransfers.put(transfer.getKey(), running);
    context.getEventLoop().execute(() -> continueTransfer(running));
  }

  private @Nullable Transfer removeStartableTransfer(Map<Object, Transfer> queue) {
    for (Transfer transfer : queue.values()) {
      if (canStart(transfer)) {
        return queue.remove(transfer.getKey());
      }
    }
    return null;
  }

  /** Runs for each queued transfer whenever one ends, so the cheap conditions come first. */
  private boolean canStart(Transfer transfer) {
    int sameSourceCount = 0;
    for (RunningTransfer running : runningTransfers.values()) {
      sameSourceCount += running.transfer.getSource().equals(transfer.getSource()) ? 1 : 0;
    }
    if (runningTransfers.size() >= MAX_RUNNING_TRANSFERS
        || sameSourceCount >= MAX_TRANSFERS_PER_SOURCE) {
      return false;
    }
    Object exclusionKey = transfer.getExclusionKey();
    return runningTransfers.values().stream()
        .noneMatch(running -> running.transfer.getExclusionKey().equals(exclusionKey));
  }

  private void continueTransfer(RunningTransfer running) {
    if (running.finished) {
      return;
    }
    FetchRequest.Builder request = running.transfer.createRequest();
    long delayMillis = running.paced ? (long) nextRepairMillis - context.getMonotonicMillis() : 0;
    if (request == null) {
      finishTransfer(running);
    } else if (delayMillis > 0) {
      context.getEventLoop().schedule(delayMillis, () -> continueTransfer(running));
    } else {
      sendRequest(running, request.build());
    }
  }

  private void sendRequest(RunningTransfer running, FetchRequest request) {
    Priority priority = running.paced ? Priority.SPARE_COPY : Priority.CHECKPOINT;
    running.call =
        context
            .messenger()
            .getRequests()
            .sendRequest(
                new Requests.Target(running.transfer.getSource(), priority, Deadline.SHORT),
                Envelope.newBuilder()
                    .setStorage(StorageMessage.newBuilder().setFetchRequest(request)),
                response -> storePage(running, request, response.getStorage().getFetchResponse()),
                () -> failTransfer(running));
  }

  /** The leader names another source for a repair, while an offer has only one. */
  private void failRepairsFrom(String source) {
    List.copyOf(runningTransfers.values()).stream()
        .filter(
            running ->
                running.paced
                    && running.call != null
                    && running.transfer.getSource().equals(source))
        .forEach(this::failTransfer);
  }

  private void failTransfer(RunningTransfer running) {
    failureCount.increment();
    failedSources.add(running.transfer.getSource());
    finishTransfer(running);
  }

  private void finishTransfer(RunningTransfer running) {
    if (!running.finished) {
      running.finished = true;
      if (running.call != null) {
        running.call.cancelRequest();
      }
      runningTransfers.remove(running.transfer.getKey());
      running.transfer.finishTransfer();
      startTransfers();
    }
  }
}
