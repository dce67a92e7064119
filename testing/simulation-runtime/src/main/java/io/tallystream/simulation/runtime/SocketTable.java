package io.tallystream.simulation.runtime;

import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.SiteReadQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's listeners and connections. */
final class SocketTable implements Network {
  private final Simulator simulator;
  private final SimulatedProcess process;
  private final Map<Integer, Function<Connection, ConnectionHandler>> acceptorsByPort =
      new HashMap<>();
  private final Set<SimulatedSocket> sockets = new LinkedHashSet<>();

  private @Nullable SiteReadQueue siteReads;

  SocketTable(Simulator simulator, SimulatedProcess process) {
    this.simulator = simulator;
    this.process = process;
  }

  @Override
  public void listen(
      Endpoint endpoint, Audience audience, Function<Connection, ConnectionHandler> acceptor) {
    process.checkMainThread();
    if (acceptorsByPort.putIfAbsent(endpoint.port(), acceptor) != null) {
      throw new IllegalStateException("endpoint=%s is already in use".formatted(endpoint));
    }
  }

  @Override
  public Connection connect(Endpoint endpoint, Audience audience, ConnectionHandler handler) {
    process.checkMainThread();
    SimulatedHost target = simulator.getNetwork().findHost(endpoint.host());
    if (target == null) {
      throw new IllegalArgumentException(
          "endpoint=%s names no host of Simulator.createHost".formatted(endpoint));
    }
    SimulatedSocket socket = createSocket(target, audience);
    socket.setHandler(handler);
    simulator.scheduleAt(
        simulator.getActionMicros() + socket.drawLatencyMicros(),
        null,
        () -> completeHandshake(socket, target, endpoint.port(), audience));
    return socket;
  }

  @Override
  public void limitSiteReads(BooleanSupplier hasCapacity) {
    siteReads = new SiteReadQueue(process.getEventLoop(), process.getMetrics());
    siteReads.setCondition(hasCapacity);
  }

  /** Runs {@code read} of a site connection now, or in its turn. */
  void submitSiteRead(Runnable read, Runnable onDelay) {
    if (siteReads == null || siteReads.canReadNow()) {
      read.run();
    } else {
      // A simulated read delivers one whole message.
      siteReads.submitRead(
          () -> {
            read.run();
            return 0;
          },
          SiteReadQueue.NO_BACKLOG,
          onDelay);
    }
  }

  Set<SimulatedSocket> getSockets() {
    return sockets;
  }

  void closeAll(boolean notifyPeers) {
    new ArrayList<>(sockets).forEach(socket -> socket.abortConnection(notifyPeers));
  }

  private SimulatedSocket createSocket(SimulatedHost remoteHost, Audience audience) {
    SimulatedSocket socket = new SimulatedSocket(simulator, process, remoteHost, audience);
    sockets.add(socket);
    return socket;
  }

  private void completeHandshake(
      SimulatedSocket client, SimulatedHost target, int port, Audience audience) {
    if (client.isClosed() || !process.isRunning()) {
      return;
    }
    if (!client.isReachable() || !target.isPoweredOn()) {
      simulator.schedule(audience.getConnectTimeoutMillis(), client::resetConnection);
      return;
    }
    Function<Connection, ConnectionHandler> acceptor =
        target.isRunning() ? target.getProcess().getNetwork().acceptorsByPort.get(port) : null;
    if (acceptor == null) {
      client.resetConnection();
      return;
    }
    SimulatedSocket server =
        target.getProcess().getNetwork().createSocket(process.getHost(), audience);
    target.getProcess().getEventLoop().execute(() -> server.setHandler(acceptor.apply(server)));
    server.attachPeer(client);
    client.attachPeer(server);
  }
}
