package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.TestPorts;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyNetworkTest {
  private final ProcessEnvironment server = ProcessEnvironment.createForClient("server");
  private final ProcessEnvironment client = ProcessEnvironment.createForClient("client");
  private final Endpoint endpoint = TestPorts.findFreeEndpoint();
  private final RecordingHandler clientHandler = new RecordingHandler();

  @AfterEach
  void closeEnvironments() {
    client.close();
    server.close();
  }

  @Test
  void echoesMessagesOfAllSizesInOrder() {
    listen(endpoint, Audience.NODES, RecordingHandler::createEchoHandler);
    List<byte[]> messages = new ArrayList<>();
    for (int size : new int[] {0, 1, 4096, (128 << 10) - 6, 0, 20 << 20, 3, 0}) {
      byte[] message = new byte[size];
      new Random(size).nextBytes(message);
      messages.add(message);
    }

    Connection connection = sendMessages(Audience.NODES, messages, clientHandler);

    await().until(() -> clientHandler.messages.size() == messages.size());
    assertThat(clientHandler.messages).containsExactlyElementsOf(messages);
    assertThat(client.callOnEventLoop(connection::getQueuedBytes)).isZero();
  }

  @Test
  void servesManySiteConnections() {
    listen(endpoint, Audience.SITES, RecordingHandler::createEchoHandler);
    for (int index = 0; index < 400; index++) {
      sendMessages(Audience.SITES, List.of(new byte[index * 500]), clientHandler);
    }
    await().until(() -> clientHandler.messages.size() == 400);

    server.close();

    await().until(() -> clientHandler.closeCount.get() == 400);
  }

  @Test
  void reportsRefusedConnectionOnce() {
    sendMessages(Audience.NODES, List.of(new byte[1]), clientHandler);

    await().until(() -> clientHandler.closeCount.get() > 0);
    client.close();
    assertThat(clientHandler.closeCount).hasValue(1);
  }

  @Test
  void deliversLastMessageBeforeClose() {
    listen(
        endpoint,
        Audience.SITES,
        connection -> {
          connection.sendMessage(ByteSlice.wrap(new byte[] {7}));
          connection.close();
          return new RecordingHandler();
        });

    sendMessages(Audience.SITES, List.of(), clientHandler);

    await().until(() -> clientHandler.closeCount.get() == 1);
    assertThat(clientHandler.messages).containsExactly(new byte[] {7});
  }

  @Test
  void disabledReadsHoldBackTheSender() {
    RecordingHandler serverHandler = new RecordingHandler();
    AtomicReference<Connection> accepted = new AtomicReference<>();
    listen(
        endpoint,
        Audience.SITES,
        connection -> {
          connection.setReadEnabled(false);
          accepted.set(connection);
          return serverHandler;
        });
    List<byte[]> messages = Collections.nCopies(64, new byte[1 << 20]);
    Connection connection = sendMessages(Audience.SITES, messages, clientHandler);
    await().until(() -> accepted.get() != null);
    await().until(() -> client.callOnEventLoop(connection::getQueuedBytes) < 64 << 20);
    assertThat(client.callOnEventLoop(connection::getQueuedBytes)).isPositive();
    assertThat(serverHandler.messages).isEmpty();

    server.getEventLoop().execute(() -> accepted.get().setReadEnabled(true));

    await().until(() -> serverHandler.messages.size() == 64);
  }

  @Test
  void closesOnOversizedLengthPrefix() throws IOException {
    listen(endpoint, Audience.SITES, RecordingHandler::createEchoHandler);
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write(new byte[] {1, 0, 0x40, 0});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void reportsPortInUse() {
    listen(endpoint, Audience.NODES, RecordingHandler::createEchoHandler);

    assertThatThrownBy(() -> listen(endpoint, Audience.NODES, RecordingHandler::createEchoHandler))
        .hasMessageContaining("cannot listen on " + endpoint);
  }

  @Test
  void refusesToListenOffLoopbackWithoutTls() {
    Endpoint wildcard = new Endpoint("0.0.0.0", endpoint.port());

    assertThatThrownBy(() -> listen(wildcard, Audience.SITES, RecordingHandler::createEchoHandler))
        .hasMessageContaining("requires TLS");
  }

  @Test
  void haltsWhenHandlerThrows() {
    listen(
        endpoint,
        Audience.NODES,
        connection -> {
          throw new IllegalStateException("violated invariant");
        });

    sendMessages(Audience.NODES, List.of(), clientHandler);

    await().until(() -> server.getTermination().isCompletedExceptionally());
  }

  private void listen(
      Endpoint address, Audience audience, Function<Connection, ConnectionHandler> acceptor) {
    server.callOnEventLoop(
        () -> {
          server.getNetwork().listen(address, audience, acceptor);
          return true;
        });
  }

  private Connection sendMessages(
      Audience audience, List<byte[]> messages, ConnectionHandler handler) {
    return client.callOnEventLoop(
        () -> {
          Connection connection = client.getNetwork().connect(endpoint, audience, handler);
          messages.forEach(message -> connection.sendMessage(ByteSlice.wrap(message)));
          return connection;
        });
  }
}
