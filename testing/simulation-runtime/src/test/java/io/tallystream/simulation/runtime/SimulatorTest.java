package io.tallystream.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network.Audience;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  private static final Endpoint SERVER_ENDPOINT = new Endpoint("server", 1);
  private static final int CLOSED = -1;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost server = simulator.createHost("server");
  private final SimulatedHost client = simulator.createHost("client");
  private final List<Integer> serverEvents = new ArrayList<>();
  private final List<Integer> clientEvents = new ArrayList<>();

  @Test
  void deliversMessagesInOrderAfterPartitionHeals() {
    Connection connection = connectToServer();
    simulator.getNetwork().isolateHosts(List.of(server));
    for (int length = 1; length <= 3; length++) {
      connection.sendMessage(ByteSlice.wrap(new byte[length]));
    }
    simulator.runFor(1_000);
    assertThat(serverEvents).isEmpty();
    simulator.getNetwork().healNetwork();
    simulator.runFor(5_000);
    assertThat(serverEvents).containsExactly(1, 2, 3);
  }

  @Test
  void deliveryTimeoutClosesOnlySendingEnd() {
    Connection connection = connectToServer();
    simulator.getNetwork().blockLink(client, server);
    connection.sendMessage(ByteSlice.EMPTY);
    simulator.runFor(Audience.NODES.getDeliveryTimeoutMillis() + 100);
    assertThat(clientEvents).containsExactly(CLOSED);
    assertThat(serverEvents).isEmpty();
  }

  @Test
  void killClosesConnectionAtPeer() {
    connectToServer();
    server.killProcess();
    simulator.runFor(100);
    assertThat(clientEvents).containsExactly(CLOSED);
  }

  @Test
  void powerLossIsSilentUntilRestartedHostResetsConnection() {
    Connection connection = connectToServer();
    server.setPaused(true);
    connection.sendMessage(ByteSlice.EMPTY);
    simulator.runFor(100);
    server.cutPower();
    simulator.runFor(10_000);
    assertThat(clientEvents).isEmpty();
    server.restartProcess();
    connection.sendMessage(ByteSlice.EMPTY);
    simulator.runFor(10_000);
    assertThat(clientEvents).containsExactly(CLOSED);
    assertThat(serverEvents).isEmpty();
  }

  @Test
  void pauseDefersMessagesUntilResume() {
    Connection connection = connectToServer();
    server.setPaused(true);
    connection.sendMessage(ByteSlice.wrap(new byte[100_000]));
    simulator.runFor(1_000);
    assertThat(serverEvents).isEmpty();
    assertThat(connection.getQueuedBytes()).isPositive();
    server.setPaused(false);
    simulator.runFor(100);
    assertThat(serverEvents).containsExactly(100_000);
  }

  @Test
  void powerLossKeepsSyncedBytesAndLosesOrTearsOthers() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    byte[] ones = new byte[2_000];
    Arrays.fill(ones, (byte) 1);
    server.startProcess(environment -> {});
    for (int iteration = 0; iteration < 200; iteration++) {
      Disk disk = server.getEnvironment().getDisk();
      DiskFile file = disk.openFile("log");
      file.truncate(0);
      file.writeBytes(0, ByteSlice.wrap(ones));
      file.sync();
      disk.syncDirectory();
      file.writeBytes(ones.length, ByteSlice.wrap(ones));
      server.cutPower();
      server.restartProcess();
      file = server.getEnvironment().getDisk().openFile("log");
      byte[] content = new byte[(int) file.getSize()];
      file.readBytes(0, content, 0, content.length);
      assertThat(content).startsWith(ones);
      byte[] tail = Arrays.copyOfRange(content, ones.length, content.length);
      outcomes.add(tail.length == 0 ? "lost" : Arrays.equals(tail, ones) ? "intact" : "torn");
    }
    assertThat(outcomes).containsExactly("intact", "lost", "torn");
  }

  @Test
  void crashInsideTaskSkipsRemainingCallsAndCallback() {
    server.startProcess(
        environment ->
            environment
                .createSerialExecutor("writer")
                .submitTask(
                    () -> {
                      environment.getDisk().openFile("first");
                      return environment.getDisk().openFile("second");
                    },
                    file -> serverEvents.add(1)));
    server.crashAtDiskCall(2, false);
    simulator.runFor(1_000);
    assertThat(server.isRunning()).isFalse();
    assertThat(server.getDisk().listFiles()).containsExactly("first");
    assertThat(serverEvents).isEmpty();
  }

  @Test
  void uncaughtExceptionFailsRunWithSeed() {
    server.startProcess(
        environment ->
            environment
                .getEventLoop()
                .schedule(5, () -> environment.haltNode(new IllegalStateException("broken"))));
    assertThatThrownBy(() -> simulator.runFor(100)).hasMessageContainingAll("seed=1", "broken");
  }

  private Connection connectToServer() {
    server.startProcess(
        environment ->
            environment
                .getNetwork()
                .listen(SERVER_ENDPOINT, Audience.NODES, accepted -> createHandler(serverEvents)));
    client.startProcess(environment -> {});
    Connection connection =
        client
            .getEnvironment()
            .getNetwork()
            .connect(SERVER_ENDPOINT, Audience.NODES, createHandler(clientEvents));
    simulator.runFor(100);
    return connection;
  }

  private static ConnectionHandler createHandler(List<Integer> events) {
    return new ConnectionHandler() {
      @Override
      public void handleMessage(ByteSlice message) {
        events.add(message.length());
      }

      @Override
      public void handleClose() {
        events.add(CLOSED);
      }
    };
  }
}
