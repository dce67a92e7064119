package io.tallystream.coordinator.leader.sources;

import io.tallystream.coordinator.metadata.sources.SourceRegistry;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Serves the source registry on the leader. It withholds a result until the batches that it depends
 * on are published, because a recovery can discard a later batch and still bill the records that a
 * sender has sent in reliance on it. It also passes no result from a log that may be emptied or
 * restored, which lacks published entries. An empty result means that the request must be repeated.
 */
public final class SourceController {
  static final int MAX_PENDING_COUNT = 256;

  /** Less than any new entry, and enough for the progress of a running sender or consumer. */
  private static final int MAX_SMALL_GROWTH_BYTES = 128;

  /** Small growth may exceed the limit by one part in this many. */
  private static final int RESERVE_DIVISOR = 4;

  private record PendingResult(long batch, Consumer<Boolean> onCompletion) {}

  private final SourceRegistry registry;
  private final BiConsumer<ControlCommand, Consumer<OptionalLong>> submitCommand;
  private final LongSupplier publishedBatch;
  private final BooleanSupplier logVerified;
  private final long maxRetainedBytes;
  private final List<PendingResult> pendingResults = new ArrayList<>();

  /** The growth of the submitted updates that are not planned yet. */
  private long queuedGrowthBytes;

  public SourceController(
      SourceRegistry registry,
      BiConsumer<ControlCommand, Consumer<OptionalLong>> submitCommand,
      LongSupplier publishedBatch,
      BooleanSupplier logVerified,
      long maxHeapBytes) {
    maxRetainedBytes = maxHeapBytes / 8;
    this.registry = registry;
    this.submitCommand = submitCommand;
    this.publishedBatch = publishedBatch;
    this.logVerified = logVerified;
  }

  /** Passes the entries that {@code query} selects now, once all of them are published. */
  public void readPage(SourceQuery query, Consumer<Optional<SourcePage>> onResult) {
    if (!logVerified.getAsBoolean()) {
      onResult.accept(Optional.empty());
      return;
    }
    SourcePage page = registry.readPage(query);
    long batch = page.getEntriesList().stream().mapToLong(SourceEntry::getBatch).max().orElse(0);
    completeAfterPublication(batch, page, onResult);
  }

  /** Returns why {@code update} must not be submitted, if it would enlarge a full registry. */
  public Optional<String> findRefusalReason(SourceUpdate update) {
    return exceedsLimit(registry.getRetainedBytes(), registry.estimateGrowthBytes(update))
        ? Optional.of(
            "the source registry takes %d bytes, an eighth of the leader's heap; raise -Xmx in jvm_options.coordinator, and restart the coordinators one at a time"
                .formatted(registry.getRetainedBytes()))
        : Optional.empty();
  }

  /** Passes true once the update is published, or false if one of its conditions does not hold. */
  public void submitUpdate(ControlCommand command, Consumer<Optional<Boolean>> onResult) {
    long growthBytes =
        Math.max(0, registry.estimateGrowthBytes(SourceCommands.parseUpdate(command)));
    if (queuedGrowthBytes > 0
        && exceedsLimit(registry.getRetainedBytes() + queuedGrowthBytes, growthBytes)) {
      onResult.accept(Optional.empty());
      return;
    }
    queuedGrowthBytes += growthBytes;
    submitCommand.accept(
        command,
        batch -> {
          queuedGrowthBytes -= growthBytes;
          if (batch.isEmpty()) {
            onResult.accept(Optional.empty());
          } else if (batch.getAsLong() == JobCommands.REFUSED_BATCH) {
            onResult.accept(logVerified.getAsBoolean() ? Optional.of(false) : Optional.empty());
          } else {
            completeAfterPublication(batch.getAsLong(), true, onResult);
          }
        });
  }

  /** Passes on the results whose batches are published. */
  public void completePublished() {
    long batch = publishedBatch.getAsLong();
    List<PendingResult> published =
        pendingResults.stream().filter(result -> result.batch() <= batch).toList();
    pendingResults.removeAll(published);
    published.forEach(result -> result.onCompletion().accept(true));
  }

  /** Fails the pending requests, at the end of the leader's epoch. */
  public void failAll() {
    while (!pendingResults.isEmpty()) {
      failOldest();
    }
  }

  private boolean exceedsLimit(long retainedBytes, long growthBytes) {
    long reserveBytes =
        growthBytes <= MAX_SMALL_GROWTH_BYTES ? maxRetainedBytes / RESERVE_DIVISOR : 0;
    return growthBytes > 0 && retainedBytes >= maxRetainedBytes + reserveBytes;
  }

  private <T> void completeAfterPublication(long batch, T result, Consumer<Optional<T>> onResult) {
    pendingResults.add(
        new PendingResult(
            batch,
            published -> onResult.accept(published ? Optional.of(result) : Optional.empty())));
    completePublished();
    if (pendingResults.size() > MAX_PENDING_COUNT) {
      failOldest();
    }
  }

  private void failOldest() {
    pendingResults.remove(0).onCompletion().accept(false);
  }
}
