package io.tallystream.simulation.fault;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.ingest.IngestSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts overlapping faults at random. Each run enables its own subset of the kinds, so that rare
 * combinations are frequent in some runs. Half of the faults wait for a message of a random type
 * and hit its sender or recipient, which aims them at the middle of a protocol exchange. In half of
 * the runs, further faults interrupt elections, repairs and reseeds.
 */
public final class FaultInjector {
  private static final ActiveFault INSTANTANEOUS = () -> {};
  private static final long TRIGGER_TIMEOUT_MILLIS = 1_000;

  /** Each interruption causes more recovery steps, so their number needs a bound. */
  private static final int MAX_FAULT_COUNT_FOR_INTERRUPTION = 60;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final Faults faults;
  private final DiskDamage diskDamage;
  private final MessageReplayer replayer;
  private final List<FaultKind> weightedKinds = new ArrayList<>();
  private final Map<Integer, ActiveFault> activeFaultsById = new TreeMap<>();
  private final Set<Envelope.BodyCase> seenTypes = EnumSet.of(Envelope.BodyCase.RAFT);
  private final double interruptionProbability;
  private final long maxGapMillis;
  private final long maxDurationMillis;
  private Envelope.@Nullable BodyCase triggerType;
  private int triggerCount;
  private int faultCount;
  private boolean stopped;

  /** {@code onRepaired} runs when the leader has reported that damaged disks are repaired. */
  public FaultInjector(SimulatedCluster cluster, Faults faults, Runnable onRepaired) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom();
    this.faults = faults;
    this.diskDamage = new DiskDamage(cluster, faults, onRepaired);
    this.replayer = new MessageReplayer(cluster);
    double enabledShare = random.nextDouble(0.1, 1);
    while (weightedKinds.isEmpty()) {
      for (FaultKind kind : FaultKind.values()) {
        if (simulator.drawChance(enabledShare)) {
          weightedKinds.addAll(Collections.nCopies(kind.getWeight(), kind));
        }
      }
    }
    interruptionProbability = random.nextBoolean() ? 0 : random.nextDouble(0.3);
    maxGapMillis = simulator.drawLogUniform(600, 5_000);
    maxDurationMillis = simulator.drawLogUniform(500, 10_000);
    cluster.getMessageFaults().addSendListener(this::handleSentMessage);
    scheduleNextFault();
  }

  public int getFaultCount() {
    return faultCount;
  }

  /** Ends every fault in force and starts no more. */
  public void stopFaults() {
    stopped = true;
    replayer.stopReplays();
    List.copyOf(activeFaultsById.keySet()).forEach(this::endFault);
  }

  private void scheduleNextFault() {
    long gapMillis =
        simulator.drawChance(0.3)
            ? simulator.drawLogUniform(1, 300)
            : random.nextLong(maxGapMillis);
    simulator.schedule(gapMillis, this::armFault);
  }

  private void armFault() {
    if (random.nextBoolean()) {
      startRegularFault(drawTarget());
      return;
    }
    triggerType = drawElement(List.copyOf(seenTypes));
    int triggerNumber = ++triggerCount;
    simulator.schedule(
        TRIGGER_TIMEOUT_MILLIS,
        () -> {
          if (triggerType != null && triggerCount == triggerNumber) {
            triggerType = null;
            startRegularFault(drawTarget());
          }
        });
  }

  private void handleSentMessage(Message message) {
    Envelope.BodyCase type = message.envelope().getBodyCase();
    seenTypes.add(type);
    if (type == triggerType) {
      triggerType = null;
      scheduleAtParticipant(message, this::startRegularFault);
    } else if (faultCount < MAX_FAULT_COUNT_FOR_INTERRUPTION
        && isRecoveryStep(message.envelope())
        && simulator.drawChance(interruptionProbability)) {
      scheduleAtParticipant(message, this::startFault);
    }
  }

  private void scheduleAtParticipant(Message message, Consumer<SimulatedNode> action) {
    SimulatedNode target =
        cluster.getNode(random.nextBoolean() ? message.sender() : message.recipient());
    simulator.schedule(simulator.drawLogUniform(1, 16) - 1, () -> action.accept(target));
  }

  private static boolean isRecoveryStep(Envelope envelope) {
    return envelope.hasDiscard()
        || envelope.hasBootstrapRequest()
        || envelope.hasRecordLookup()
        || envelope.getRaft().hasVoteRequest()
        || envelope.getRaft().hasSnapshotChunk()
        || envelope.getWorkerPoll().hasMembership()
        || envelope.getStorage().getFetchRequest().hasBlocks()
        || envelope.getLedger().getAuditReplicaRequest().hasFetchPosition();
  }

  private void startRegularFault(SimulatedNode target) {
    if (!stopped) {
      startFault(target);
      scheduleNextFault();
    }
  }

  private void startFault(SimulatedNode target) {
    if (stopped || target.isRetired()) {
      return;
    }
    FaultKind kind = drawElement(weightedKinds);
    long durationMillis = simulator.drawLogUniform(20, maxDurationMillis);
    faultCount++;
    simulator.recordFault(
        "fault_" + kind.name().toLowerCase(Locale.ROOT), target + " for " + durationMillis + " ms");
    int faultId = faultCount;
    activeFaultsById.put(faultId, applyFault(kind, target, durationMillis));
    simulator.schedule(durationMillis, () -> endFault(faultId));
  }

  private void endFault(int faultId) {
    ActiveFault fault = activeFaultsById.remove(faultId);
    if (fault != null) {
      fault.endFault();
    }
  }

  private ActiveFault applyFault(FaultKind kind, SimulatedNode target, long durationMillis) {
    SimulatedHost host = target.getHost();
    SimulatedDisk disk = host.getDisk();
    List<SimulatedNode> group = drawGroup(target);
    List<SimulatedHost> side = Faults.listHosts(group);
    return switch (kind) {
      case KILL -> faults.killNodes(group);
      case POWER_LOSS -> faults.cutPower(group);
      case POWER_LOSS_EVERYWHERE -> faults.cutPower(cluster.listNodes());
      case CRASH_IN_TASK -> {
        host.crashAtDiskCall((int) simulator.drawLogUniform(1, 30), simulator.drawChance(0.7));
        yield disk::cancelCrash;
      }
      case CRASH_IN_RECOVERY -> {
        host.killProcess();
        host.crashAtDiskCall((int) simulator.drawLogUniform(1, 60), simulator.drawChance(0.7));
        yield disk::cancelCrash;
      }
      case PAUSE -> faults.pauseNode(target);
      case ISOLATION -> faults.separateHosts(side, faults.listOtherHosts(side));
      case ONE_WAY_ISOLATION ->
          random.nextBoolean()
              ? faults.blockLinks(side, faults.listOtherHosts(side))
              : faults.blockLinks(faults.listOtherHosts(side), side);
      case ISOLATION_EXCEPT_FROM_LEDGER -> {
        List<SimulatedHost> others = faults.listOtherHosts(side);
        others.removeAll(faults.listHosts(Role.LEDGER));
        yield faults.separateHosts(side, others);
      }
      case BROKEN_LINK -> faults.blockLinks(List.of(host), List.of(drawTarget().getHost()));
      case SLOW_LINK -> delayLinks(host);
      case NARROW_LINK -> faults.limitLink(host, simulator.drawLogUniform(5_000, 200_000));
      case LARGE_PACKET_LOSS ->
          faults.dropLargePackets(
              side,
              random.nextBoolean() ? faults.listOtherHosts(side) : List.of(drawTarget().getHost()),
              (int) simulator.drawLogUniform(100, 1_400));
      case NARROW_DISK -> faults.limitDisk(host, simulator.drawLogUniform(1_000, 50_000));
      case CONNECTION_RESET -> {
        simulator.getNetwork().resetConnections(host, random.nextDouble(0.2, 1));
        yield INSTANTANEOUS;
      }
      case UNRELIABLE_MESSAGES -> {
        cluster.getMessageFaults().setRandomFaults(random.nextDouble(0.4), maxDurationMillis);
        yield () -> cluster.getMessageFaults().setRandomFaults(0, 1);
      }
      case WITHHELD_MESSAGES -> withholdMessages(host.getName());
      case STRAGGLER -> {
        host.setSlowdownFactor((int) simulator.drawLogUniform(20, 1_000));
        yield () -> host.setSlowdownFactor(1);
      }
      case BUSY_EVENT_LOOP -> {
        host.occupyEventLoop(durationMillis);
        yield INSTANTANEOUS;
      }
      case CLOCK_JUMP -> {
        long deltaMillis = simulator.drawLogUniform(10, 1L << 33) * (random.nextBoolean() ? 1 : -1);
        host.shiftWallClock(deltaMillis);
        yield () -> host.shiftWallClock(-deltaMillis);
      }
      case SLOW_DISK -> {
        disk.setSlowdownFactor((int) simulator.drawLogUniform(10, 500));
        yield () -> disk.setSlowdownFactor(1);
      }
      case STALLED_DISK -> {
        disk.stallDisk(durationMillis);
        yield INSTANTANEOUS;
      }
      case FAILING_DISK ->
          random.nextBoolean()
              ? faults.failDisks(group, random.nextDouble(0.05, 1), 0)
              : faults.failDisks(group, 0, random.nextDouble(0.05, 1));
      case FULL_DISK -> {
        disk.setCapacityBytes(disk.getUsedBytes() + simulator.drawLogUniform(1, 10_000));
        yield () -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      }
      case DISK_DAMAGE -> diskDamage.damageDisks(target);
      case RESIZE -> {
        faults.getResizer().resizeRandomly();
        yield INSTANTANEOUS;
      }
      case LEDGER_OR_COORDINATOR_CHANGE -> {
        faults.getResizer().changeOtherRoleRandomly(target);
        yield INSTANTANEOUS;
      }
      case UPGRADE -> {
        Upgrades.changeRelease(cluster, faults, group);
        yield INSTANTANEOUS;
      }
      case DISAGREEING_FILE -> {
        SimulatedNode worker = drawElement(cluster.listNodes(Role.WORKER));
        String name = worker.getSpec().name();
        yield faults.restartWithFileError(
            worker,
            drawElement(
                List.of(
                    FileEdits.setJobOption(),
                    FileEdits.setDomain(name, "mistyped"),
                    FileEdits.setNodePort(name, 9))));
      }
      case INGEST_LIMITS ->
          faults.restartWithSetting(
              target.hasRole(Role.WORKER) ? List.of(target) : cluster.listNodes(Role.WORKER),
              simulator.drawChance(0.7)
                  ? IngestSettings.MAX_OPENINGS_PER_HOUR
                  : IngestSettings.MAX_SITE_CONNECTIONS,
              simulator.drawLogUniform(1, 8));
      case SITE_RESTART -> {
        SimulatedHost site = drawElement(faults.getSiteHosts());
        site.killProcess();
        yield site::restartProcess;
      }
      case SITE_ISOLATION ->
          faults.blockLinks(faults.listHosts(Role.WORKER), faults.getSiteHosts());
    };
  }

  private ActiveFault delayLinks(SimulatedHost source) {
    long delayMillis = simulator.drawLogUniform(10, 1_500);
    List<SimulatedHost> targets = faults.listOtherHosts(List.of(source));
    targets.removeIf(target -> random.nextBoolean());
    targets.forEach(target -> simulator.getNetwork().setExtraDelay(source, target, delayMillis));
    return () -> targets.forEach(target -> simulator.getNetwork().setExtraDelay(source, target, 0));
  }

  /** Delays one type of message, or everything that one node sends in a short time. */
  private ActiveFault withholdMessages(String sender) {
    Envelope.BodyCase type = drawElement(List.copyOf(seenTypes));
    long endMillis = simulator.getNowMillis() + simulator.drawLogUniform(10, maxDurationMillis);
    boolean selectByType = random.nextBoolean();
    return faults.withholdMessages(
        message ->
            simulator.getNowMillis() < endMillis
                && (selectByType
                    ? message.envelope().getBodyCase() == type
                    : message.sender().equals(sender)));
  }

  private SimulatedNode drawTarget() {
    SimulatedNode node = drawElement(cluster.listNodes());
    return simulator.drawChance(0.2)
        ? cluster.findLeader().map(SimulatedCluster.LeaderView::node).orElse(node)
        : node;
  }

  /** Returns {@code target} alone, or with its domain, its role or arbitrary other nodes. */
  private List<SimulatedNode> drawGroup(SimulatedNode target) {
    int choice = random.nextInt(10);
    return cluster.listNodes().stream()
        .filter(
            node ->
                node == target
                    || (choice == 0 && node.getSpec().domain().equals(target.getSpec().domain()))
                    || (choice == 1 && node.hasRole(target.getSpec().role()))
                    || (choice == 2 && random.nextBoolean()))
        .toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
