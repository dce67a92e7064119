package io.tallystream.worker;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Simulated workers, and a host for the sites that send to them. */
public final class TestWorkers {
  public final Simulator simulator;
  public final MessageFaults messageFaults;
  public final List<TestWorker> workers = new ArrayList<>();
  private final SimulatedHost siteHost;
  private long nextSiteId = 1;

  /** Starts one worker for each character of {@code domains}, which is its failure domain. */
  public TestWorkers(long seed, String domains, Map<Setting, Integer> settings) {
    simulator = new Simulator(seed);
    messageFaults = new MessageFaults(simulator);
    ClusterSpec cluster = createSpec(domains, settings);
    for (NodeSpec node : cluster.nodes()) {
      workers.add(new TestWorker(simulator, messageFaults, cluster, node));
    }
    siteHost = simulator.createHost("sites");
    siteHost.startProcess(environment -> {});
    simulator.runFor(100);
  }

  public static ClusterSpec createSpec(String domains, Map<Setting, Integer> settings) {
    List<NodeSpec> nodes = new ArrayList<>();
    for (int index = 0; index < domains.length(); index++) {
      String name = "worker-" + index;
      nodes.add(
          new NodeSpec(name, Role.WORKER, domains.substring(index, index + 1), name, 1, 2, 3));
    }
    Map<String, Long> valuesByName = new HashMap<>();
    settings.forEach((setting, value) -> valuesByName.put(setting.name(), (long) value));
    return new ClusterSpec("test", 4, 1_000, domains.length() == 1, nodes, valuesByName);
  }

  public TestWorker getWorker(int index) {
    return workers.get(index);
  }

  /** Connects a new site to a worker without sending a hello. */
  public TestSite openConnection(int workerIndex) {
    return new TestSite(simulator, siteHost, getWorker(workerIndex), nextSiteId++);
  }

  /** Connects the latest site again. */
  public TestSite reconnectSite(int workerIndex) {
    nextSiteId--;
    return connectSite(workerIndex);
  }

  public TestSite connectSite(int workerIndex) {
    TestSite site = openConnection(workerIndex);
    site.sendMessage(new SiteMessage.Hello(SiteMessage.VERSION));
    return site;
  }
}
