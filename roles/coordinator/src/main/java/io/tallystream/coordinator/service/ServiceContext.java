package io.tallystream.coordinator.service;

import io.tallystream.coordinator.leader.Leader;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.NodeEnvironment;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A service's access to its coordinator. Used on the main event loop.
 *
 * @param metadata supplies the applied metadata, which a snapshot may replace
 * @param leader supplies the leader of the current epoch, or nothing on a follower
 */
public record ServiceContext(
    NodeEnvironment environment,
    Messenger messenger,
    MetadataLog log,
    Supplier<Metadata> metadata,
    Supplier<Optional<Leader>> leader) {
  public Metadata getMetadata() {
    return metadata.get();
  }

  public Optional<Leader> findLeader() {
    return leader.get();
  }

  public boolean isLeading() {
    return findLeader().isPresent();
  }

  /** Handles a message that only a leader acts on. */
  public interface LeaderHandler {
    void handleMessage(Leader leader, String sender, Envelope envelope);
  }

  /**
   * Passes the messages of {@code type} to {@code handler} while this node leads, and drops them
   * otherwise.
   */
  public void setLeaderHandler(Envelope.BodyCase type, LeaderHandler handler) {
    messenger.setHandler(
        type,
        (sender, envelope) ->
            findLeader().ifPresent(current -> handler.handleMessage(current, sender, envelope)));
  }
}
