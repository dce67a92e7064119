package io.tallystream.simulation.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The links between hosts. As with TCP, a blocked link delays a connection's messages until it is
 * unblocked or the delivery timeout closes the connection, and only a closed connection loses any.
 */
public final class SimulatedNetwork {
  /** One direction between two hosts. */
  static final class Link {
    int blockCount;
    long extraDelayMicros;
    int maxMessageBytes = Integer.MAX_VALUE;
  }

  private final Simulator simulator;
  private final Map<String, SimulatedHost> hostsByName = new LinkedHashMap<>();
  private final Map<List<String>, Link> linksByHostNames = new HashMap<>();
  private int socketBufferBytes = 64 << 10;

  SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Blocks the packets from {@code source} to {@code target}. Calls nest. */
  public void blockLink(SimulatedHost source, SimulatedHost target) {
    getLink(source, target).blockCount++;
  }

  /** Undoes one {@link #blockLink}. */
  public void unblockLink(SimulatedHost source, SimulatedHost target) {
    Link link = getLink(source, target);
    link.blockCount = Math.max(0, link.blockCount - 1);
  }

  /** Returns whether packets pass in both directions between two hosts. */
  public boolean isConnected(SimulatedHost first, SimulatedHost second) {
    return getLink(first, second).blockCount == 0 && getLink(second, first).blockCount == 0;
  }

  /** Blocks both directions between {@code side} and every other host. */
  public void isolateHosts(Collection<SimulatedHost> side) {
    simulator.recordFault("partition", side);
    for (SimulatedHost outside : hostsByName.values()) {
      if (!side.contains(outside)) {
        for (SimulatedHost inside : side) {
          blockLink(inside, outside);
          blockLink(outside, inside);
        }
      }
    }
  }

  /** Adds {@code delayMillis} to the latency from {@code source} to {@code target}. */
  public void setExtraDelay(SimulatedHost source, SimulatedHost target, long delayMillis) {
    getLink(source, target).extraDelayMicros = delayMillis * 1000;
  }

  /**
   * Drops the packets of larger messages from {@code source} to {@code target}, as a wrong MTU
   * does. Such a message blocks its connection, while new connections still open.
   */
  public void setMaxMessageBytes(SimulatedHost source, SimulatedHost target, int byteCount) {
    simulator.recordFault("large_packet_loss", source + " -> " + target + " above " + byteCount);
    getLink(source, target).maxMessageBytes = byteCount;
  }

  /** Limits what {@code host} sends, and likewise what it receives; 0 removes the limit. */
  public void setBandwidth(SimulatedHost host, long bytesPerSecond) {
    simulator.recordFault("link_bandwidth", host + " " + bytesPerSecond);
    host.egress.setBytesPerSecond(bytesPerSecond);
    host.ingress.setBytesPerSecond(bytesPerSecond);
  }

  /** Unblocks every link and removes every extra delay and size limit. */
  public void healNetwork() {
    simulator.writeTrace(() -> "heal network");
    for (Link link : linksByHostNames.values()) {
      link.blockCount = 0;
      link.extraDelayMicros = 0;
      link.maxMessageBytes = Integer.MAX_VALUE;
    }
  }

  /** Resets each connection of {@code host} with the given probability. */
  public void resetConnections(SimulatedHost host, double probability) {
    if (host.isRunning()) {
      simulator.recordFault("connection_reset", host);
      for (SimulatedSocket socket : new ArrayList<>(host.getProcess().getNetwork().getSockets())) {
        if (simulator.drawChance(probability)) {
          socket.resetConnection();
        }
      }
    }
  }

  /** Sets how many unread bytes a connection absorbs before they count as queued at the sender. */
  public void setSocketBufferBytes(int byteCount) {
    socketBufferBytes = byteCount;
  }

  int getSocketBufferBytes() {
    return socketBufferBytes;
  }

  void addHost(SimulatedHost host) {
    if (hostsByName.putIfAbsent(host.getName(), host) != null) {
      throw new IllegalArgumentException("host=%s already exists".formatted(host));
    }
  }

  @Nullable SimulatedHost findHost(String name) {
    return hostsByName.get(name);
  }

  Link getLink(SimulatedHost source, SimulatedHost target) {
    return linksByHostNames.computeIfAbsent(
        List.of(source.getName(), target.getName()), hostNames -> new Link());
  }

  long drawLatencyMicros(Link link) {
    return link.extraDelayMicros
        + simulator.drawLogUniform(50, simulator.drawChance(0.01) ? 30_000 : 1_000);
  }
}
