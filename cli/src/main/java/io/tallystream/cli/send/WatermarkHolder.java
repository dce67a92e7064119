package io.tallystream.cli.send;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.protocol.proto.WatermarkHold;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.WatermarkHolds;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the watermark at or before the earliest event time of a file's unacknowledged rows. The
 * hold is logged, so it outlasts this process, and a repeated send continues it.
 */
final class WatermarkHolder implements AutoCloseable {
  private final SourceStore registry;
  private final UUID holdId;
  private final List<UUID> replacedHoldIds;
  private final String description;

  /** An update waits for a published batch, so sending continues meanwhile. */
  private final ExecutorService updater = Executors.newSingleThreadExecutor();

  private boolean isAdded;
  private volatile long minUnsentMillis;
  private volatile @Nullable ClusterException updateFailure;

  WatermarkHolder(
      SourceStore registry, UUID holdId, List<UUID> replacedHoldIds, String description) {
    this.registry = registry;
    this.holdId = holdId;
    this.replacedHoldIds = replacedHoldIds;
    this.description = description;
  }

  /**
   * Call it before sending a chunk, once the earlier ones are acknowledged.
   *
   * @param minMillis the earliest event time of this chunk and all later ones
   */
  void startChunk(long minMillis) {
    if (updateFailure != null) {
      throw updateFailure;
    }
    minUnsentMillis = minMillis;
    if (isAdded) {
      updater.execute(this::raiseHold);
    } else {
      WatermarkHolds.addHold(
          registry,
          holdId,
          WatermarkHold.newBuilder()
              .setDescription(description)
              .setMinEventTimeMillis(minMillis)
              .build());
      replacedHoldIds.forEach(replacedId -> WatermarkHolds.removeHold(registry, replacedId));
      isAdded = true;
    }
  }

  /** Call it once every row is acknowledged. */
  void removeHold() {
    WatermarkHolds.removeHold(registry, holdId);
  }

  /** Returns {@code failure} with the steps that end the hold. */
  ClusterException addNextStep(ClusterException failure) {
    return new ClusterException(
        "%s. Windows may stay open until you send this file again, or run 'tally time release %s'"
            .formatted(failure.getMessage(), holdId),
        failure);
  }

  @Override
  public void close() {
    updater.shutdownNow();
  }

  private void raiseHold() {
    try {
      WatermarkHolds.raiseHold(registry, holdId, minUnsentMillis);
    } catch (ClusterException failure) {
      updateFailure = failure;
    }
  }
}
