package io.tallystream.simulation.fault;

import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Wipes, rolls back and corrupts disks. Like an operator, it damages a second failure domain only
 * after the leader has reported {@code fully_replicated}.
 */
final class DiskDamage {
  private static final long IMAGE_INTERVAL_MILLIS = 2_000;
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** The longest time that any setting gives the leader to notice that a node has restarted. */
  private static final long DETECTION_MILLIS = 2_500;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Faults faults;
  private final Runnable onRepaired;
  private final Map<SimulatedNode, List<SimulatedDisk.Image>> imagesByNode = new HashMap<>();
  private final List<SimulatedNode> damagedNodes = new ArrayList<>();

  /** A flipped bit can stay undetected for the rest of a run, so its domain stays damaged. */
  private boolean hasLatentDamage;

  DiskDamage(SimulatedCluster cluster, Faults faults, Runnable onRepaired) {
    this.onRepaired = onRepaired;
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.faults = faults;
    copyImages();
    checkRepair();
  }

  /** Damages {@code preferred} if the fault model allows it, and otherwise the damaged domain. */
  ActiveFault damageDisks(SimulatedNode preferred) {
    if (cluster.listNodes(Role.COORDINATOR).size() == 1) {
      // The metadata has a single copy, so such a cluster tolerates no damage.
      return faults.cutPower(List.of(preferred));
    }
    Set<String> damagedDomains = cluster.getDamagedDomains();
    if (damagedDomains.isEmpty()) {
      damagedDomains.add(preferred.getSpec().domain());
    }
    List<SimulatedNode> victims =
        cluster.listNodes().stream()
            .filter(node -> damagedDomains.contains(node.getSpec().domain()))
            .toList();
    if (!victims.isEmpty() && simulator.drawChance(0.6)) {
      victims =
          List.of(
              victims.contains(preferred)
                  ? preferred
                  : victims.get(simulator.getRandom().nextInt(victims.size())));
    }
    damagedNodes.addAll(victims);
    if (simulator.drawChance(0.1)) {
      victims.forEach(this::corruptFiles);
      return () -> {};
    }
    ActiveFault outage =
        simulator.drawChance(0.5) ? faults.killNodes(victims) : faults.cutPower(victims);
    victims.forEach(this::damageStoppedNode);
    return outage;
  }

  private void damageStoppedNode(SimulatedNode node) {
    SimulatedDisk disk = node.getHost().getDisk();
    List<SimulatedDisk.Image> images = imagesByNode.getOrDefault(node, List.of());
    node.recordDamage();
    if (simulator.drawChance(0.25)) {
      corruptFiles(node);
    } else if (images.isEmpty() || simulator.drawChance(0.4)) {
      disk.wipeDisk();
    } else {
      simulator.recordFault("disk_rollback", node);
      int age = (int) simulator.drawLogUniform(1, images.size());
      disk.restoreImage(images.get(images.size() - age));
    }
  }

  private void corruptFiles(SimulatedNode node) {
    hasLatentDamage = true;
    node.recordLatentDamage();
    for (long count = simulator.drawLogUniform(1, 20); count > 0; count--) {
      if (node.getHost().isRunning() || simulator.drawChance(0.3)) {
        node.getHost().getDisk().flipRandomBit(name -> true);
      } else {
        node.corruptRandomFile();
      }
    }
  }

  private void copyImages() {
    for (SimulatedNode node : cluster.listNodes()) {
      if (simulator.drawChance(0.5)) {
        imagesByNode
            .computeIfAbsent(node, key -> new ArrayList<>())
            .add(node.getHost().getDisk().copyImage());
      }
    }
    simulator.schedule(simulator.getRandom().nextLong(2 * IMAGE_INTERVAL_MILLIS), this::copyImages);
  }

  private void checkRepair() {
    if (!damagedNodes.isEmpty()
        && !hasLatentDamage
        && damagedNodes.stream().allMatch(this::hasRunLongEnough)
        && cluster.isFullyReplicated()) {
      simulator.recordFault("damage_repaired", damagedNodes);
      damagedNodes.clear();
      cluster.getDamagedDomains().clear();
      // During a resize, the leader may count other domains than those that have a running worker.
      if (!faults.getResizer().isResizing()) {
        onRepaired.run();
      }
    }
    simulator.schedule(POLL_INTERVAL_MILLIS, this::checkRepair);
  }

  private boolean hasRunLongEnough(SimulatedNode node) {
    return (node.getHost().isRunning() || node.isRetired())
        && simulator.getNowMillis() - node.getStartMillis() >= DETECTION_MILLIS;
  }
}
