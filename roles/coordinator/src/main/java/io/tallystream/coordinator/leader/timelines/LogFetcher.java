package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.logcopy.ReplicatedMetadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.LogCopyResponse;
import io.tallystream.protocol.proto.LogCursor;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.runtime.TaskExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads a ledger node's whole log copy, and replays it. */
record LogFetcher(
    BiConsumer<LogCopyRequest.Builder, Consumer<Optional<LogCopyResponse>>> sender,
    TaskExecutor executor,
    long baseId) {
  /** The pages of a copy, and the metadata after them. */
  record FetchedLog(List<LogPage> pages, TimelineView timeline) {}

  /** {@code onResult} receives nothing if a request fails, or the node has replaced its base. */
  void fetchLog(Consumer<Optional<FetchedLog>> onResult) {
    fetchNextPages(new ArrayList<>(), onResult);
  }

  private void fetchNextPages(List<LogPage> pages, Consumer<Optional<FetchedLog>> onResult) {
    sender.accept(
        LogCopyRequest.newBuilder()
            .setReadCursor(LogCursor.newBuilder().setBaseId(baseId).setPageIndex(pages.size())),
        response -> {
          if (response.filter(LogCopyResponse::getAccepted).isEmpty()) {
            onResult.accept(Optional.empty());
          } else if (pages.addAll(response.get().getPagesList())) {
            fetchNextPages(pages, onResult);
          } else {
            executor.submitTask(
                () ->
                    new FetchedLog(
                        pages,
                        new TimelineView(ReplicatedMetadata.replayPages(pages).getMetadata())),
                fetched -> onResult.accept(Optional.of(fetched)));
          }
        });
  }
}
