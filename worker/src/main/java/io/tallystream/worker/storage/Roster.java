package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The active workers, as configured and then as the leader announces them. A membership takes
 * effect once it is on disk, so that a restarted worker never counts a copy on a worker that the
 * leader has since declared removable.
 */
public final class Roster {
  private static final Logger LOGGER = LoggerFactory.getLogger(Roster.class);
  private static final String FILE_NAME = "membership";

  private final NodeEnvironment environment;
  private final ClusterSpec cluster;
  private final String ownName;
  private final Messenger messenger;
  private final List<Runnable> listeners = new ArrayList<>();
  private List<NodeSpec> activeWorkers;
  private List<String> leavingWorkerNames = List.of();
  private long version;
  private boolean draining;
  private boolean writing;

  Roster(NodeEnvironment environment, ClusterSpec cluster, String ownName, Messenger messenger) {
    this.environment = environment;
    this.cluster = cluster;
    this.ownName = ownName;
    this.messenger = messenger;
    activeWorkers = Members.listActiveWorkers(cluster, Membership.getDefaultInstance());
    readMembership().ifPresent(this::activateMembership);
  }

  public long getVersion() {
    return version;
  }

  /** Returns whether this worker is leaving or has left the cluster. */
  public boolean isDraining() {
    return draining;
  }

  public void applyMembership(Membership membership) {
    // The leader repeats a membership until a report confirms its version.
    if (membership.getVersion() > version && !writing) {
      writing = true;
      environment
          .getComputeExecutor()
          .submitTask(
              () -> {
                AtomicFiles.writeFile(
                    environment.getDisk(), FILE_NAME, ByteSlice.wrap(membership.toByteArray()));
                return membership;
              },
              this::activateMembership);
    }
  }

  /** Returns whether {@code workerName} is draining or removed. */
  boolean isLeaving(String workerName) {
    return leavingWorkerNames.contains(workerName);
  }

  public List<NodeSpec> getActiveWorkers() {
    return activeWorkers;
  }

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  private void activateMembership(Membership membership) {
    writing = false;
    version = membership.getVersion();
    activeWorkers = Members.listActiveWorkers(cluster, membership);
    draining = activeWorkers.stream().noneMatch(worker -> worker.name().equals(ownName));
    leavingWorkerNames =
        membership.getWorkersList().stream()
            .filter(member -> member.getState() != WorkerMember.State.ACTIVE)
            .map(WorkerMember::getName)
            .toList();
    Members.addPeers(membership, messenger);
    listeners.forEach(Runnable::run);
  }

  private Optional<Membership> readMembership() {
    try {
      return AtomicFiles.readFile(environment.getDisk(), FILE_NAME)
          .map(content -> ByteStrings.parseMessage(Membership.parser(), content));
    } catch (CorruptDataException damage) {
      LOGGER.warn("Using the configured workers until a leader answers: {}", damage.getMessage());
      return Optional.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read the file " + FILE_NAME, failure);
    }
  }
}
