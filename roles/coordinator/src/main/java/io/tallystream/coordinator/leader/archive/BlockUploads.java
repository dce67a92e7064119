package io.tallystream.coordinator.leader.archive;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ArchiveUpload;
import io.tallystream.protocol.proto.ArchiveUploadResult;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Has the ledger nodes copy the blocks of the next batches to one archive, while the workers
 * compute them. A replan keeps a batch's ranges, so its files stay valid.
 */
final class BlockUploads {
  /** Bounds the memory of the ledger nodes. */
  private static final int WINDOW_BATCH_COUNT = 3;

  private final ArchiveContext context;
  private final ClusterState state;
  private final String url;
  private final NavigableMap<Long, BatchUpload> uploadsByBatch = new TreeMap<>();

  /** One ledger node's part of a batch. */
  private static final class Request {
    final String nodeName;
    final List<PlanRange> ranges = new ArrayList<>();
    final Set<WorkerView> preferredSources = new TreeSet<>();
    final ArchiveUpload.Builder message = ArchiveUpload.newBuilder();
    Requests.Call call = () -> {};
    long recordCount;

    Request(String nodeName) {
      this.nodeName = nodeName;
    }
  }

  private static final class BatchUpload {
    final List<PlanRange> unassignedRanges = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();
    final List<ArchivedFile> files = new ArrayList<>();
    final Set<String> failedNodes = new HashSet<>();
    long retryMillis = Long.MIN_VALUE;
    String error = "";

    boolean isComplete() {
      return unassignedRanges.isEmpty() && requests.isEmpty();
    }
  }

  BlockUploads(ArchiveContext context, String url) {
    this.context = context;
    this.url = url;
    state = context.state();
  }

  /** Requests what is missing from {@code firstBatch} on, and forgets earlier batches. */
  void advanceUploads(long firstBatch) {
    uploadsByBatch.headMap(firstBatch).clear();
    long lastBatch =
        Math.min(context.metadata().getPlannedBatch(), firstBatch + WINDOW_BATCH_COUNT - 1);
    for (long batch = firstBatch; batch <= lastBatch; batch++) {
      BatchUpload upload = uploadsByBatch.computeIfAbsent(batch, this::createUpload);
      if (!upload.isComplete()) {
        List<String> nodeNames = listReachableNodes();
        cancelStalledRequests(upload, nodeNames);
        if (!nodeNames.isEmpty() && context.getMonotonicMillis() >= upload.retryMillis) {
          assignRanges(batch, upload, nodeNames);
        }
      }
    }
  }

  /** Returns the files of {@code batch}, once they hold all its blocks. */
  Optional<List<ArchivedFile>> findFiles(long batch) {
    return findUpload(batch).filter(BatchUpload::isComplete).map(upload -> upload.files);
  }

  /** Returns the latest error of an unfinished upload of {@code batch}, or an empty string. */
  String getError(long batch) {
    return findUpload(batch)
        .filter(upload -> !upload.isComplete())
        .map(upload -> upload.error)
        .orElse("");
  }

  /** Returns whether no worker has some block of {@code batch} that the archive lacks. */
  boolean hasLostBlocks(long batch) {
    return state.hasAllInventories(context.getMonotonicMillis())
        && findUpload(batch).stream()
            .flatMap(upload -> upload.unassignedRanges.stream())
            .anyMatch(range -> listSources(range).isEmpty());
  }

  private Optional<BatchUpload> findUpload(long batch) {
    return Optional.ofNullable(uploadsByBatch.get(batch));
  }

  private BatchUpload createUpload(long batch) {
    BatchUpload upload = new BatchUpload();
    upload.unassignedRanges.addAll(context.metadata().getPlan(batch).getRangesList());
    return upload;
  }

  private List<String> listReachableNodes() {
    return state.shards.getShards().stream()
        .filter(shard -> shard.isReachable(context.getMonotonicMillis()))
        .map(shard -> shard.name)
        .distinct()
        .toList();
  }

  private List<WorkerView> listSources(PlanRange range) {
    BlockInterval blocks = range.getBlocks();
    return state.blocks.getSegment(blocks).listLiveReplicas(blocks.getStart(), blocks.getEnd());
  }

  /** The failure detector is faster than a request's deadline. */
  private static void cancelStalledRequests(BatchUpload upload, List<String> nodeNames) {
    for (Request request : List.copyOf(upload.requests)) {
      if (!nodeNames.contains(request.nodeName)
          || !request.preferredSources.stream().allMatch(WorkerView::isLive)) {
        request.call.cancelRequest();
        upload.requests.remove(request);
        upload.unassignedRanges.addAll(request.ranges);
      }
    }
  }

  /** Prefers a node in the failure domain of a source, so that blocks cross the network once. */
  private void assignRanges(long batch, BatchUpload upload, List<String> nodeNames) {
    if (upload.failedNodes.containsAll(nodeNames)) {
      upload.failedNodes.clear();
    }
    Map<Request, String> domainsByRequest = new LinkedHashMap<>();
    nodeNames.stream()
        .filter(name -> !upload.failedNodes.contains(name))
        .forEach(
            name ->
                domainsByRequest.put(
                    new Request(name),
                    state.cluster.findNode(name).map(NodeSpec::domain).orElse("")));
    for (PlanRange range : List.copyOf(upload.unassignedRanges)) {
      List<WorkerView> sources = listSources(range);
      if (sources.isEmpty()) {
        continue;
      }
      List<String> sourceDomains = sources.stream().map(source -> source.domain).toList();
      Request request =
          Collections.min(
              domainsByRequest.keySet(),
              Comparator.comparing(
                      (Request candidate) ->
                          !sourceDomains.contains(domainsByRequest.get(candidate)))
                  .thenComparingLong(candidate -> candidate.recordCount));
      int localIndex = sourceDomains.indexOf(domainsByRequest.get(request));
      addRange(request, range, sources, localIndex < 0 ? range.getRangeIndex() : localIndex);
      upload.unassignedRanges.remove(range);
    }
    domainsByRequest.keySet().stream()
        .filter(request -> !request.ranges.isEmpty())
        .forEach(request -> sendRequest(batch, upload, request));
  }

  private static void addRange(
      Request request, PlanRange range, List<WorkerView> sources, int preferredIndex) {
    List<WorkerView> ordered = new ArrayList<>(sources);
    Collections.rotate(ordered, -preferredIndex);
    request.ranges.add(range);
    request.recordCount += range.getRecordCount();
    request.preferredSources.add(ordered.get(0));
    request.message.addRanges(
        ArchiveUpload.Range.newBuilder()
            .setBlocks(range.getBlocks())
            .addAllSources(ordered.stream().map(source -> source.name).toList()));
  }

  private void sendRequest(long batch, BatchUpload upload, Request request) {
    Consumer<ArchiveUploadResult> onResult =
        result -> context.runCallback(() -> checkFiles(upload, request, result));
    upload.requests.add(request);
    request.call =
        context
            .requests()
            .sendRequest(
                new Requests.Target(request.nodeName, Priority.CONTROL, Requests.Deadline.LONG),
                Envelope.newBuilder().setArchiveUpload(request.message.setUrl(url).setBatch(batch)),
                response -> onResult.accept(response.getArchiveUploadResult()),
                () ->
                    onResult.accept(
                        ArchiveUploadResult.newBuilder().setError("the upload timed out").build()));
  }

  /** On the ledger node's host, the URL may lead to another store, such as a copy of this one. */
  private void checkFiles(BatchUpload upload, Request request, ArchiveUploadResult result) {
    if (!result.getError().isEmpty() || result.getFilesCount() == 0) {
      finishRequest(upload, request, result);
      return;
    }
    ArchivedFile file = result.getFiles(result.getFilesCount() - 1);
    context.submitTask(
        url,
        store ->
            store.readRange(
                new ObjectKey(file.getKey()), new ByteRange(file.getByteCount() - 1, 1)),
        lastByte -> finishRequest(upload, request, result),
        error ->
            finishRequest(
                upload,
                request,
                ArchiveUploadResult.newBuilder()
                    .setError(
                        "the leader cannot read its upload, so url=%s may lead to another store there: %s"
                            .formatted(url, error))
                    .build()));
  }

  private void finishRequest(BatchUpload upload, Request request, ArchiveUploadResult result) {
    if (!upload.requests.remove(request)) {
      return; // It was cancelled during the check of its files.
    }
    if (result.getError().isEmpty()) {
      upload.files.addAll(result.getFilesList());
    } else {
      upload.unassignedRanges.addAll(request.ranges);
      upload.failedNodes.add(request.nodeName);
      upload.retryMillis = context.getMonotonicMillis() + Timeouts.RETRY_MILLIS;
      upload.error = request.nodeName + ": " + result.getError();
    }
  }
}
