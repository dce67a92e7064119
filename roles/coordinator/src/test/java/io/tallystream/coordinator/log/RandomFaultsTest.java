package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded fault schedules. {@code -Draft.firstSeed=N -Draft.seedCount=1} replays one. */
class RandomFaultsTest {
  private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 100);
  private static final int FAULTS_PER_SEED = 60;

  @Test
  void keepsEveryCommittedEntryAndRecovers() {
    SortedMap<String, Long> counts = new TreeMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .mapToObj(RandomFaultsTest::runSeed)
        .forEach(
            group -> {
              group.sumMetrics().forEach((name, count) -> counts.merge(name, count, Long::sum));
              counts.merge("entries", (long) group.checker.getCommittedCount(), Long::sum);
            });
    System.out.println("Coverage of " + SEED_COUNT + " seeds: " + counts);
    if (SEED_COUNT >= 100) {
      for (String name :
          List.of(
              "metadata_gate_barriers_total",
              "metadata_gate_blocked_votes_total",
              "metadata_follower_rewinds_total",
              "metadata_snapshots_installed_total",
              "metadata_preparations_total",
              "metadata_damaged_recoveries_total")) {
        assertThat(counts.get(name)).as(name).isPositive();
      }
    }
  }

  @Test
  void keepsEveryCommittedEntryThroughOrderlyStops() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 2; seed++) {
      SimulatedGroup group = new SimulatedGroup(seed, 3, Map.of());
      FaultInjector injector = new FaultInjector(group);
      for (int faultIndex = 0; faultIndex < FAULTS_PER_SEED / 2; faultIndex++) {
        group.simulator.runFor(group.simulator.drawLogUniform(20, 3000));
        injector.injectFault();
        group.simulator.runFor(group.simulator.drawLogUniform(20, 3000));
        injector.stopMember();
      }
      group.simulator.runFor(FaultInjector.MAX_FAULT_MILLIS);
      injector.endFaults();
      group.waitForConvergence();
    }
  }

  @Test
  void repeatsASeedExactly() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(runSeed(seed).simulator.getTraceHash())
          .isEqualTo(runSeed(seed).simulator.getTraceHash());
    }
  }

  private static SimulatedGroup runSeed(long seed) {
    Random random = new Random(seed);
    int memberCount = List.of(1, 3, 3, 3, 5, 5).get((int) (seed % 6));
    Map<String, Long> settings =
        Map.of(
            MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES.name(), 1024L << random.nextInt(9),
            MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES.name(), 10L << random.nextInt(7),
            MetadataLogSettings.MAX_APPEND_BYTES.name(), 64L << random.nextInt(10));
    SimulatedGroup group = new SimulatedGroup(seed, memberCount, settings);
    if (SEED_COUNT == 1) {
      group.simulator.setTraceListener(System.out::println);
    }
    FaultInjector injector = new FaultInjector(group);
    for (int faultIndex = 0; faultIndex < FAULTS_PER_SEED; faultIndex++) {
      group.simulator.runFor(group.simulator.drawLogUniform(20, 3000));
      injector.injectFault();
    }
    group.simulator.runFor(FaultInjector.MAX_FAULT_MILLIS);
    injector.endFaults();
    group.waitForConvergence();
    return group;
  }

  /** Any faults may overlap, except that only one member at a time has lost synced data. */
  private static final class FaultInjector {
    static final long MAX_FAULT_MILLIS = 3000;

    private final SimulatedGroup group;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final Map<SimulatedHost, SimulatedDisk.Image> oldImages = new HashMap<>();
    private SimulatedHost damagedHost;

    FaultInjector(SimulatedGroup group) {
      this.group = group;
      simulator = group.simulator;
      random = simulator.getRandom();
      for (SimulatedHost host : group.hosts) {
        oldImages.put(host, host.getDisk().copyImage());
        host.setStopListener(() -> scheduleUndo(host::restartProcess));
      }
    }

    void injectFault() {
      SimulatedHost host =
          group.findLeader().filter(leader -> random.nextBoolean()).orElseGet(this::drawHost);
      switch (random.nextInt(15)) {
        case 0 -> host.killProcess();
        case 1 -> host.cutPower();
        case 2 -> group.hosts.forEach(SimulatedHost::cutPower);
        case 3 -> host.crashAtDiskCall(random.nextInt(1, 20), random.nextBoolean());
        case 4 -> {
          host.setPaused(true);
          scheduleUndo(() -> host.setPaused(false));
        }
        case 5 -> group.hosts.forEach(peer -> blockLinks(host, peer, true));
        case 6 -> blockLinks(drawHost(), host, random.nextBoolean());
        case 7 -> blockLinks(host, drawHost(), false);
        case 8 -> host.getDisk().stallDisk(simulator.drawLogUniform(10, MAX_FAULT_MILLIS));
        case 9 -> {
          host.getDisk().setFailureProbabilities(0.1, 0.1);
          scheduleUndo(() -> host.getDisk().setFailureProbabilities(0, 0));
        }
        case 10 -> {
          group.messageFaults.setRandomFaults(random.nextDouble(0.3), MAX_FAULT_MILLIS);
          scheduleUndo(() -> group.messageFaults.setRandomFaults(0, 1));
        }
        case 11 -> oldImages.put(host, host.getDisk().copyImage());
        default -> damageDisk(host);
      }
    }

    /** Stops a member as SIGTERM does. It may restart on an old, empty or damaged disk. */
    void stopMember() {
      SimulatedHost host = drawHost();
      if (host.isRunning()) {
        group.stopMember(host, random.nextBoolean() ? () -> damageDisk(host) : () -> {});
      }
    }

    void endFaults() {
      for (SimulatedHost host : group.hosts) {
        host.getDisk().cancelCrash();
        host.restartProcess();
      }
    }

    private void damageDisk(SimulatedHost host) {
      if (group.hosts.size() == 1 || (damagedHost != null && !damagedHost.equals(host))) {
        return;
      }
      host.killProcess();
      switch (random.nextInt(3)) {
        case 0 -> host.getDisk().wipeDisk();
        case 1 -> host.getDisk().restoreImage(oldImages.get(host));
        default -> host.getDisk().flipRandomBit(name -> name.endsWith(".log"));
      }
      if (damagedHost == null) {
        damagedHost = host;
        simulator.schedule(10, this::checkRepair);
      }
      if (random.nextBoolean()) {
        group.hosts.forEach(peer -> blockLinks(drawHost(), peer, true));
      }
    }

    private void checkRepair() {
      if (damagedHost.isRunning() && group.getStatus(damagedHost).caughtUp()) {
        damagedHost = null;
      } else {
        simulator.schedule(10, this::checkRepair);
      }
    }

    private void blockLinks(SimulatedHost source, SimulatedHost target, boolean bothDirections) {
      if (source.equals(target)) {
        return;
      }
      simulator.getNetwork().blockLink(source, target);
      scheduleUndo(() -> simulator.getNetwork().unblockLink(source, target));
      if (bothDirections) {
        blockLinks(target, source, false);
      }
    }

    private SimulatedHost drawHost() {
      return group.hosts.get(random.nextInt(group.hosts.size()));
    }

    private void scheduleUndo(Runnable undo) {
      simulator.schedule(simulator.drawLogUniform(20, MAX_FAULT_MILLIS), undo);
    }
  }
}
