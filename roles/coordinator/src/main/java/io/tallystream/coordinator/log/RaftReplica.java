package io.tallystream.coordinator.log;

import com.google.protobuf.ByteString;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftTermState;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.TaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs MicroRaft on its own loop, in steps. A step runs one task, syncs the store, and then hands
 * its effects to the main loop. The package-private methods are called on the main loop, where
 * their callbacks run too. Neither loop waits for the other.
 */
final class RaftReplica {
  private static final int MAX_ELECTION_BACKOFF_SHIFT = 4;

  /** The library's first resend, after one heartbeat period, is too early for a large append. */
  private static final int RESEND_DELAY_FACTOR = 2;

  /** Pings carry the heartbeat, so the library's empty appends only repair followers. */
  private static final int EMPTY_APPEND_DELAY_FACTOR = 3;

  /** Survivors start their elections this many times per heartbeat period, one after another. */
  private static final int ELECTION_SLOTS_PER_HEARTBEAT = 4;

  /**
   * Bounds the time for which damage on disk goes unrepaired: this often, the snapshot is verified,
   * and another one replaces the entries after it.
   */
  private static final long SCRUB_INTERVAL_MILLIS = 120_000;

  /** Receives the results of each step on the main loop. */
  interface Listener {
    /** Called before the step's messages are sent. */
    void updateView(ReplicaView view);

    void sendMessage(String peerName, RaftMessage message);
  }

  private final RaftGroup group;
  private final EventLoop mainLoop;
  private final EventLoop raftLoop;
  private final TaskExecutor stateExecutor;
  private final TaskExecutor snapshotWriter;
  private final Listener listener;
  private final StateMachineDriver driver;
  private final LogMetrics metrics;
  private final long maxAppendBytes;

  private final StepQueue stepQueue;
  private final LogStore store;
  private final SnapshotScrubber scrubber;
  private final RaftCodec codec;
  private final LogCompactor compactor;
  private final RaftClock clock;
  private final Random random;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final MicroRaftFixes fixes;

  /** Bypasses the task queue, so that a timeout which expired during an fsync sees the contact. */
  private final ConcurrentSkipListMap<String, Integer> contactTerms = new ConcurrentSkipListMap<>();

  /** The current step's effects that keep their order relative to the applied entries. */
  private final List<StepQueue.Effect> effects = new ArrayList<>();

  /** Those that do not wait for the state machine, so that a slow entry causes no election. */
  private final List<Runnable> immediateEffects = new ArrayList<>();

  private @Nullable ReplicaView publishedView;
  private int failedElectionCount;
  private boolean stopped;

  /** Starts the replica with {@code termState}, which is durable before any message leaves. */
  RaftReplica(
      NodeEnvironment environment,
      ClusterSpec spec,
      RaftGroup group,
      LogStore.Recovered recovered,
      RaftTermState termState,
      StateMachineDriver driver,
      Listener listener) {
    this.group = group;
    this.driver = driver;
    this.listener = listener;
    mainLoop = environment.getEventLoop();
    raftLoop = environment.createEventLoop("raft");
    snapshotWriter = environment.createSerialExecutor("raft-snapshot");
    metrics = new LogMetrics(environment.getMetrics());
    maxAppendBytes = spec.getSetting(MetadataLogSettings.MAX_APPEND_BYTES);
    stateExecutor = environment.createSerialExecutor("raft-state");
    stepQueue = new StepQueue(driver, stateExecutor, metrics);
    store = recovered.store();
    scrubber = new SnapshotScrubber(store.getSnapshotStore(), mainLoop, snapshotWriter, metrics);
    codec = new RaftCodec(group);
    compactor = new LogCompactor(spec, group, codec, environment.getMaxHeapBytes());
    clock = new RaftClock(raftLoop, group.getHeartbeatMillis());
    random = new Random(environment.getRandom().nextLong());
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftGroup.GROUP_ID)
                .setConfig(RaftNodeInputs.createConfig(spec, recovered.entries().size()))
                .setRestoredState(
                    RaftNodeInputs.createRestoredState(group, compactor, recovered, termState))
                .setStore(store)
                .setExecutor(new StepExecutor())
                .setTransport(new DeferredTransport())
                .setStateMachine(new DeferredStateMachine(recovered.snapshot().getIndex()))
                .setClock(clock)
                .setRandom(random)
                .build();
    state = node.state();
    fixes = new MicroRaftFixes(node, metrics);
    submitStep(
        () -> {
          store.persistTermState(termState);
          var unused = node.start();
        });
    scrubber.scheduleStep();
    mainLoop.scheduleRepeating(group.getHeartbeatMillis(), clock::recordTick);
    mainLoop.scheduleRepeating(SCRUB_INTERVAL_MILLIS, this::scrubStore);
  }

  void handleMessage(String sender, RaftMessage message, Runnable onHandled) {
    submitStep(
        () -> {
          node.handle(codec.decodeMessage(sender, fixes.prepareMessage(sender, message)));
          effects.add(onHandled::run);
        });
  }

  /** Calls {@code onResponse} once the Raft loop has run its queued tasks. */
  void checkResponsiveness(Runnable onResponse) {
    submitStep(() -> immediateEffects.add(onResponse));
  }

  /** Records a ping or pong of {@code term}. At most one step per peer is queued for this. */
  void recordContact(String peerName, int term) {
    if (contactTerms.put(peerName, term) == null) {
      submitStep(() -> {});
    }
  }

  /** Starts an election without waiting for the timeout if {@code peerName} is the leader. */
  void handleDisconnect(String peerName) {
    submitStep(
        () -> {
          if (!new RaftGroup.Member(peerName).equals(state.leader())) {
            return;
          }
          metrics.leaderDisconnects.increment();
          clock.expireHeartbeat();
          node.leader(null);
          List<String> survivors = new ArrayList<>(group.memberNames());
          survivors.remove(peerName);
          long slotMillis = group.getHeartbeatMillis() / ELECTION_SLOTS_PER_HEARTBEAT;
          int term = state.term();
          scheduleStep(
              1 + survivors.indexOf(group.localName()) * slotMillis,
              () -> {
                if (state.term() == term && state.preCandidateState() == null) {
                  node.runPreVote();
                }
              });
        });
  }

  /**
   * Appends {@code operation} if this member leads {@code epoch}. If it cannot, the member steps
   * down, so no later entry of the same epoch follows a failed one.
   *
   * @param onResult receives the index of the committed entry, or null
   */
  void appendOperation(int epoch, Object operation, Consumer<@Nullable Long> onResult) {
    submitStep(
        () -> {
          if (!isLeaderOf(epoch)) {
            effects.add(() -> onResult.accept(null));
            return;
          }
          var future = node.replicate(operation);
          if (future.isCompletedExceptionally()) {
            node.toFollower(epoch);
          }
          var unused =
              future.whenComplete(
                  (result, failure) ->
                      effects.add(
                          () -> onResult.accept(failure == null ? result.getCommitIndex() : null)));
        });
  }

  void confirmLeadership(int epoch, Consumer<Boolean> onResult) {
    submitStep(
        () -> {
          if (!isLeaderOf(epoch)) {
            effects.add(() -> onResult.accept(false));
            return;
          }
          var unused =
              node.query(
                      NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                  .whenComplete(
                      (result, failure) -> effects.add(() -> onResult.accept(failure == null)));
        });
  }

  /** The result is an effect, so it follows the application of every entry before the tail. */
  void confirmApplied(Predicate<ByteSlice> filter, Consumer<Boolean> onResult) {
    submitStep(
        () -> {
          RaftLog log = state.log();
          boolean applied =
              LongStream.rangeClosed(state.lastApplied() + 1, log.lastLogOrSnapshotIndex())
                  .noneMatch(
                      index ->
                          log.getLogEntry(index).getOperation() instanceof ByteString payload
                              && filter.test(ByteStrings.toSlice(payload)));
          effects.add(() -> onResult.accept(applied));
        });
  }

  /** Raises the term without a pre-vote, which the leader's followers would refuse. */
  void startElection() {
    submitStep(
        () -> {
          if (state.role() == RaftRole.FOLLOWER && state.leader() != null) {
            node.toCandidate(true);
          }
        });
  }

  /** Runs no further step. The listener has the final view when {@code onStopped} runs. */
  void stop(Runnable onStopped) {
    submitStep(
        () -> {
          stopped = true;
          store.syncChanges();
          immediateEffects.add(onStopped);
        });
  }

  private boolean isLeaderOf(int epoch) {
    return state.role() == RaftRole.LEADER && state.term() == epoch;
  }

  private void scrubStore() {
    scrubber.startPass();
    submitStep(
        () ->
            compactor
                .startSnapshotIfBehind(state)
                .ifPresent(position -> effects.add(() -> takeSnapshot(position))));
  }

  /** Runs on the main loop, directly after the entry at {@code position} was applied. */
  private void takeSnapshot(RaftPosition position) {
    Supplier<List<ByteString>> image = driver.captureSnapshot();
    stateExecutor.submitTask(() -> new Snapshot(position, image.get()), this::storeSnapshot);
  }

  private void storeSnapshot(Snapshot snapshot) {
    metrics.snapshotsTaken.increment();
    submitStep(() -> compactor.recordImage(state.log(), snapshot));
    snapshotWriter.submitTask(
        () -> store.getSnapshotStore().writeSnapshot(snapshot),
        writtenBytes ->
            submitStep(
                () -> {
                  compactor.recordDurableSnapshot(writtenBytes);
                  store.deleteFilesBefore(snapshot.getIndex());
                }));
    scrubber.startPass();
  }

  private interface Step {
    void run() throws IOException;
  }

  private void submitStep(Step step) {
    raftLoop.execute(() -> runStep(step));
  }

  private void scheduleStep(long delayMillis, Step step) {
    raftLoop.schedule(delayMillis, () -> runStep(step));
  }

  private void runStep(Step step) {
    if (stopped) {
      return;
    }
    for (Map.Entry<String, Integer> contact = contactTerms.pollFirstEntry();
        contact != null;
        contact = contactTerms.pollFirstEntry()) {
      fixes.recordContact(contact.getKey(), contact.getValue());
    }
    try {
      step.run();
      fixes.sendPendingEntries();
      // A leader sends entries before it syncs them; the library then requests the sync.
      if (store.isSyncRequested() || state.role() != RaftRole.LEADER) {
        store.syncChanges();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot write the metadata log", failure);
    }
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      throw new IllegalStateException("MicroRaft terminated in term " + state.term());
    }
    if (state.leader() != null) {
      failedElectionCount = 0;
    }
    ReplicaView view = createView();
    if (effects.isEmpty() && immediateEffects.isEmpty() && view.equals(publishedView)) {
      return;
    }
    publishedView = view;
    List<StepQueue.Effect> stepEffects = List.copyOf(effects);
    List<Runnable> stepImmediateEffects = List.copyOf(immediateEffects);
    effects.clear();
    immediateEffects.clear();
    mainLoop.execute(
        () -> {
          listener.updateView(view);
          stepImmediateEffects.forEach(Runnable::run);
          stepQueue.addStep(view, stepEffects);
        });
  }

  private ReplicaView createView() {
    RaftLog log = state.log();
    long commitIndex = state.commitIndex();
    BaseLogEntry committed =
        commitIndex == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(commitIndex);
    return new ReplicaView(
        state.term(),
        Optional.ofNullable(state.leader()).map(RaftGroup::getName),
        Positions.getPosition(log.lastLogOrSnapshotEntry()),
        commitIndex,
        isLeaderOf(committed.getTerm()) ? state.term() : 0);
  }

  private final class StepExecutor implements RaftNodeExecutor {
    /** The library passes only API calls here, and those are already made inside a step. */
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void submit(Runnable task) {
      submitStep(task::run);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      long delayMillis = clock.toRealMillis(unit.toMillis(delay));
      if (task instanceof LeaderElectionTimeoutTask) {
        // Grows until it covers the voters' fsync, however slow their disks are.
        int shift = Math.min(failedElectionCount++, MAX_ELECTION_BACKOFF_SHIFT);
        int term = state.term();
        scheduleStep(addJitter((2 * delayMillis) << shift), () -> fixes.abandonCandidacy(term));
      } else if (task instanceof LeaderBackoffResetTask) {
        scheduleStep(delayMillis * RESEND_DELAY_FACTOR, task::run);
      } else if (task instanceof HeartbeatTask && state.role() == RaftRole.LEADER) {
        scheduleStep(addJitter(delayMillis * EMPTY_APPEND_DELAY_FACTOR), task::run);
      } else {
        scheduleStep(addJitter(delayMillis), task::run);
      }
    }

    private long addJitter(long delayMillis) {
      return (long) (delayMillis * random.nextDouble(0.8, 1.2));
    }
  }

  private final class DeferredTransport implements Transport {
    @Override
    public void send(RaftEndpoint target, io.microraft.model.message.RaftMessage message) {
      // A former leader's chunks differ from the leader's; an image without chunks is unfinished.
      if (message instanceof InstallSnapshotRequest request
          && (!request.isSenderLeader() || request.getTotalSnapshotChunkCount() == 0)) {
        return;
      }
      RaftMessage encoded =
          RaftCodec.encodeMessage(message, state.log().lastLogOrSnapshotIndex(), maxAppendBytes);
      if (encoded.getVoteResponse()) {
        // Refuses other candidates for one timeout, until this one can send its first append.
        immediateEffects.add(() -> submitStep(node::leaderHeartbeatReceived));
      }
      immediateEffects.add(() -> listener.sendMessage(RaftGroup.getName(target), encoded));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }

  private final class DeferredStateMachine implements StateMachine {
    private final long recoveredSnapshotIndex;

    DeferredStateMachine(long recoveredSnapshotIndex) {
      this.recoveredSnapshotIndex = recoveredSnapshotIndex;
    }

    @Override
    public Object runOperation(long index, Object operation) {
      if (operation instanceof ByteString payload) {
        effects.add(driver.createApplyEffect(payload));
      }
      compactor
          .recordAppliedEntry(state, index)
          .ifPresent(position -> effects.add(() -> RaftReplica.this.takeSnapshot(position)));
      return index;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
      throw new IllegalStateException("LogCompactor took no snapshot at index " + index);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
      Snapshot snapshot =
          new Snapshot(
              Positions.getPosition(state.log().snapshotEntry()),
              chunks.stream().map(ByteString.class::cast).toList());
      compactor.recordInstalledSnapshot(snapshot);
      if (index != recoveredSnapshotIndex) {
        store.installSnapshot(snapshot);
        metrics.snapshotsInstalled.increment();
      }
      effects.add(driver.createRestoreEffect(snapshot.chunks()));
    }

    @Override
    public Object getNewTermOperation() {
      return RaftCodec.NoOperation.INSTANCE;
    }
  }
}
