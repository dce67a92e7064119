package io.tallystream.kafka;

import io.tallystream.client.ClientOptions;
import io.tallystream.client.Frame;
import io.tallystream.client.TallyClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the consumers until the {@link KafkaClusterMarkers} name their Kafka cluster. Thread-safe.
 */
final class MirrorGuard {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorGuard.class);
  private static final long STOP_POLL_MILLIS = 100;

  private final Supplier<Optional<Frame>> markerPlanner;
  private final ClientOptions clientOptions;
  private List<Frame> unsentMarkers = List.of();
  private boolean checked;
  private boolean warned;
  private volatile boolean stored;

  MirrorGuard(Supplier<Optional<Frame>> markerPlanner, ClientOptions clientOptions) {
    this.markerPlanner = markerPlanner;
    this.clientOptions = clientOptions;
  }

  /** Throws for a mirror. Returns false while the leader or Kafka does not answer. */
  synchronized boolean checkMarkers() {
    try {
      if (!checked) {
        unsentMarkers = markerPlanner.get().stream().toList();
        checked = true;
        stored = unsentMarkers.isEmpty();
      }
    } catch (RetriableException unavailable) {
      if (!warned) {
        LOG.warn(
            "With --missing-ids=offset, no message is read before the check for a mirror: {}",
            unavailable.getMessage());
      }
      warned = true;
    }
    return checked;
  }

  /** Returns whether the consumers may read. Blocks while no worker acknowledges the marker. */
  synchronized boolean storeMarker(BooleanSupplier isStopped) throws InterruptedException {
    if (checkMarkers() && !stored) {
      try (TallyClient client = TallyClient.connect(clientOptions)) {
        Future<?> send = client.sendFrames(unsentMarkers);
        while (!stored && !isStopped.getAsBoolean()) {
          stored = awaitAcknowledgement(send);
        }
      }
    }
    return stored;
  }

  boolean isMarkerStored() {
    return stored;
  }

  private static boolean awaitAcknowledgement(Future<?> send) throws InterruptedException {
    try {
      send.get(STOP_POLL_MILLIS, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException pending) {
      return false;
    } catch (ExecutionException refusal) {
      throw new KafkaException("the cluster refused the group's marker", refusal.getCause());
    }
  }
}
