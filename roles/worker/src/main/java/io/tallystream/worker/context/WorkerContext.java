package io.tallystream.worker.context;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.membership.CopyDetector;
import io.tallystream.protocol.membership.MembershipTracker;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.worker.admission.AdmissionState;
import io.tallystream.worker.admission.InputRateLimiter;
import io.tallystream.worker.admission.RefusedSiteSet;
import io.tallystream.worker.confirmations.ConfirmationRelay;
import java.util.function.Consumer;

/**
 * What the ingest and storage components of one worker share.
 *
 * @param hostWorkerCount the workers that share this worker's host, itself included
 */
public record WorkerContext(
    NodeEnvironment environment,
    ClusterSpec cluster,
    NodeSpec node,
    Messenger messenger,
    WorkerMembership membership,
    TimelineStore timeline,
    RefusedSiteSet refusedSites,
    InputRateLimiter inputLimiter,
    AdmissionState admission,
    InputReporter inputReporter,
    InputLatency inputLatency,
    ConfirmationRelay confirmations,
    InputSchemaTracker schemas,
    int hostWorkerCount) {
  /** The number of workers per host for which the default memory and file sizes are chosen. */
  private static final int NOMINAL_HOST_WORKER_COUNT = 8;

  private static final int MAX_SCALE_DIVISOR = 16;
  private static final int BUFFER_HEAP_DIVISOR = 8;

  /** No worker runs in less, and smaller shares would hold too few blocks to make progress. */
  private static final long MIN_HEAP_BYTES = 32 << 20;

  public static WorkerContext createContext(
      NodeEnvironment environment, ClusterSpec cluster, String nodeName, Messenger messenger) {
    NodeSpec node =
        cluster
            .findNode(nodeName)
            .filter(candidate -> candidate.role() == Role.WORKER)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "nodeName=%s is not a worker of the cluster".formatted(nodeName)));
    long hostWorkerCount =
        cluster.getNodes(Role.WORKER).stream()
            .filter(worker -> isSameMachine(worker.host(), node.host()))
            .count();
    TimelineStore timeline =
        new TimelineStore(environment, (int) hostWorkerCount, cluster.batchIntervalMillis());
    WorkerMembership membership =
        new WorkerMembership(
            cluster, node, new MembershipTracker(environment, cluster, nodeName, messenger));
    return new WorkerContext(
        environment,
        cluster,
        node,
        messenger,
        membership,
        timeline,
        new RefusedSiteSet(
            environment.getEventLoop()::getMonotonicMillis, cluster.batchIntervalMillis()),
        new InputRateLimiter(environment.getEventLoop()::getMonotonicMillis),
        new AdmissionState(),
        new InputReporter(
            environment.getRandom().nextLong(), timeline, new CopyDetector(environment)),
        new InputLatency(environment.getMetrics()),
        new ConfirmationRelay(
            environment.getRandom()::nextLong, environment.getEventLoop()::getMonotonicMillis),
        new InputSchemaTracker(environment.getDisk()),
        (int) hostWorkerCount);
  }

  public EventLoop getEventLoop() {
    return environment.getEventLoop();
  }

  public long getMonotonicMillis() {
    return getEventLoop().getMonotonicMillis();
  }

  public HostIntervals getHostIntervals() {
    return new HostIntervals(hostWorkerCount);
  }

  public Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric(name, help);
  }

  public long getSetting(Setting setting) {
    return cluster.getSetting(setting);
  }

  /** Returns a size setting. Its default shrinks, to as little as 1/16, on a crowded host. */
  public long getScaledSetting(Setting setting) {
    if (cluster.settings().containsKey(setting.name())) {
      return getSetting(setting);
    }
    int divisor = Math.max(1, hostWorkerCount / NOMINAL_HOST_WORKER_COUNT);
    return setting.defaultValue() / Math.min(divisor, MAX_SCALE_DIVISOR);
  }

  /** Like {@link #getScaledSetting}, but the default is at most a share of the heap. */
  public long getBufferSetting(Setting setting) {
    return cluster.settings().containsKey(setting.name())
        ? getSetting(setting)
        : Math.min(getScaledSetting(setting), getHeapShareBytes(BUFFER_HEAP_DIVISOR));
  }

  /** Returns one part in {@code divisor} of the heap. */
  public long getHeapShareBytes(int divisor) {
    return Math.max(MIN_HEAP_BYTES, environment.getMaxHeapBytes()) / divisor;
  }

  private static boolean isSameMachine(String host, String otherHost) {
    return host.equals(otherHost) || (host.startsWith("127.") && otherHost.startsWith("127."));
  }

  public void sendMessage(String nodeName, Priority priority, StorageMessage.Builder message) {
    messenger.sendMessage(nodeName, priority, Envelope.newBuilder().setStorage(message).build());
  }

  /**
   * Passes whether this worker has the job's current schema. A schema change awaits only the
   * members, so this first rules out a removal that the worker has not learned of.
   */
  public void confirmSchema(Consumer<Boolean> onResult) {
    if (!schemas.isCurrent()) {
      onResult.accept(false);
      return;
    }
    membership
        .getTracker()
        .refreshMembership(
            answered ->
                onResult.accept(answered && !membership.isDraining() && schemas.isCurrent()));
  }
}
