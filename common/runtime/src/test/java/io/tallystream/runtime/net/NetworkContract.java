package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.TestPorts;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.Credential;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The contract of a network, which holds with and without TLS. */
abstract class NetworkContract {
  final ProcessEnvironment server =
      ProcessEnvironment.createForClient("server", getCredential(Kind.WORKER));
  final ProcessEnvironment client =
      ProcessEnvironment.createForClient("client", getCredential(Kind.WORKER));
  final ProcessEnvironment site =
      ProcessEnvironment.createForClient("site", getCredential(Kind.SITE));
  final Endpoint endpoint = TestPorts.findFreeEndpoint();
  private final RecordingHandler clientHandler = new RecordingHandler();

  /** Returns null for no TLS. */
  abstract Credential getCredential(Kind kind);

  @AfterEach
  void closeEnvironments() {
    site.close();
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
  void deliversLastMessageAndCloseOnPolledConnections() {
    listenForSites(
        (connection, message) -> {
          connection.sendMessage(message);
          connection.close();
        });
    site.setSitePollIntervalMillis(50);

    for (int index = 0; index < 100; index++) {
      sendMessages(Audience.SITES, List.of(new byte[] {7}), clientHandler);
    }

    await().until(() -> clientHandler.closeCount.get() == 100);
    assertThat(clientHandler.messages).hasSize(100);
  }

  @Test
  void readsSitesOnlyWhileThereIsCapacity() {
    RecordingHandler serverHandler = new RecordingHandler();
    AtomicInteger messageLimit = new AtomicInteger(110);
    server.callOnEventLoop(
        () -> {
          server
              .getNetwork()
              .limitSiteReads(() -> serverHandler.messages.size() < messageLimit.get());
          return true;
        });
    listen(endpoint, Audience.SITES, connection -> serverHandler);
    // A first message may arrive with the end of a TLS handshake, which does not wait.
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      connections.add(sendMessages(Audience.SITES, List.of(new byte[1]), clientHandler));
    }
    await().until(() -> serverHandler.messages.size() == 100);

    site.getEventLoop()
        .execute(
            () ->
                connections.forEach(
                    connection -> connection.sendMessage(ByteSlice.wrap(new byte[100]))));

    await().during(Duration.ofMillis(300)).until(() -> serverHandler.messages.size() == 110);
    messageLimit.set(200);
    await().until(() -> serverHandler.messages.size() == 200);
  }

  @Test
  void keepsUnreadSiteInputOutOfTheKernel() {
    assumeTrue(Epoll.isAvailable());
    server.callOnEventLoop(
        () -> {
          server.getNetwork().limitSiteReads(() -> false);
          return true;
        });
    listen(endpoint, Audience.SITES, connection -> new RecordingHandler());
    // The first message is the hello, which never waits.
    Connection connection =
        sendMessages(Audience.SITES, List.of(new byte[1], new byte[3 << 20]), clientHandler);

    await()
        .during(Duration.ofMillis(500))
        .until(() -> site.callOnEventLoop(connection::getQueuedBytes) > 2 << 20);
  }

  @Test
  void reportsDeliveryOnlyOnceThePeersHostHasEverything() {
    assumeTrue(Epoll.isAvailable());
    RecordingHandler serverHandler = new RecordingHandler();
    AtomicReference<Connection> accepted = new AtomicReference<>();
    listen(
        endpoint,
        Audience.NODES,
        connection -> {
          accepted.set(connection);
          return serverHandler;
        });
    Connection connection = sendMessages(Audience.NODES, List.of(new byte[1]), clientHandler);
    await().until(() -> !serverHandler.messages.isEmpty());
    setReadEnabled(accepted.get(), false);

    // The peer's receive buffer fills while the sender's kernel still accepts every message.
    int sentCount = 1;
    for (boolean delivered = true; delivered; sentCount++) {
      client.callOnEventLoop(
          () -> {
            connection.sendMessage(ByteSlice.wrap(new byte[64 << 10]));
            return true;
          });
      await().until(() -> client.callOnEventLoop(connection::getQueuedBytes) == 0);
      delivered = client.callOnEventLoop(connection::isDelivered);
      assertThat(sentCount).isLessThan(200);
    }

    setReadEnabled(accepted.get(), true);
    await().until(() -> client.callOnEventLoop(connection::isDelivered));
  }

  private void setReadEnabled(Connection connection, boolean enabled) {
    server.callOnEventLoop(
        () -> {
          connection.setReadEnabled(enabled);
          return true;
        });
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
    listenForSites(
        (connection, message) -> {
          connection.sendMessage(message);
          connection.close();
        });

    sendMessages(Audience.SITES, List.of(new byte[] {7}), clientHandler);

    await().until(() -> clientHandler.closeCount.get() == 1);
    assertThat(clientHandler.messages).containsExactly(new byte[] {7});
  }

  @Test
  void disabledReadsHoldBackTheSender() {
    AtomicInteger messageCount = new AtomicInteger();
    AtomicReference<Connection> accepted = new AtomicReference<>();
    listenForSites(
        (connection, message) -> {
          connection.setReadEnabled(messageCount.incrementAndGet() > 1);
          accepted.set(connection);
        });
    List<byte[]> messages = Collections.nCopies(64, new byte[1 << 20]);
    Connection connection = sendMessages(Audience.SITES, messages, clientHandler);
    await().during(Duration.ofMillis(300)).until(() -> messageCount.get() == 1);
    assertThat(site.callOnEventLoop(connection::getQueuedBytes)).isPositive();

    server.getEventLoop().execute(() -> accepted.get().setReadEnabled(true));

    await().until(() -> messageCount.get() == 64);
  }

  @Test
  void reportsPortInUse() {
    listen(endpoint, Audience.NODES, RecordingHandler::createEchoHandler);

    assertThatThrownBy(() -> listen(endpoint, Audience.NODES, RecordingHandler::createEchoHandler))
        .hasMessageContaining("cannot listen on " + endpoint);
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

  private void listenForSites(BiConsumer<Connection, ByteSlice> onMessage) {
    listen(
        endpoint,
        Audience.SITES,
        connection ->
            RecordingHandler.createHandler(message -> onMessage.accept(connection, message)));
  }

  void listen(
      Endpoint address, Audience audience, Function<Connection, ConnectionHandler> acceptor) {
    server.callOnEventLoop(
        () -> {
          server.getNetwork().listen(address, audience, acceptor);
          return true;
        });
  }

  Connection sendMessages(Audience audience, List<byte[]> messages, ConnectionHandler handler) {
    ProcessEnvironment sender = audience == Audience.SITES ? site : client;
    return sender.callOnEventLoop(
        () -> {
          Connection connection = sender.getNetwork().connect(endpoint, audience, handler);
          messages.forEach(message -> connection.sendMessage(ByteSlice.wrap(message)));
          return connection;
        });
  }
}
