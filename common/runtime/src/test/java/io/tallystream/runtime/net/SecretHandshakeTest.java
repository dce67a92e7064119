package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.TestPorts;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.AdminSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretHandshakeTest {
  private final List<ProcessEnvironment> environments = new ArrayList<>();
  private final Endpoint endpoint = TestPorts.findFreeEndpoint();
  private final RecordingHandler serverHandler = new RecordingHandler();
  private final RecordingHandler clientHandler = new RecordingHandler();
  @TempDir Path directory;

  @AfterEach
  void closeEnvironments() {
    environments.forEach(ProcessEnvironment::close);
  }

  @Test
  void passesMessagesInOrderAlsoAfterTheSecretIsReplaced() throws IOException {
    listen(createNode("secret"), endpoint, RecordingHandler::createEchoHandler);
    ProcessEnvironment client = createNode("secret");
    sendMessages(client, endpoint, 16, 32, 0);
    await().until(() -> clientHandler.messages.size() == 3);
    Files.delete(directory.resolve("secret"));
    sendMessages(client, endpoint, 5);
    await().until(() -> clientHandler.messages.size() == 4);
    assertThat(clientHandler.messages)
        .extracting(message -> message.length)
        .containsExactly(16, 32, 0, 5);
  }

  @Test
  void refusesPeersWithAnotherSecretOrNone() {
    listen(createNode("secret"), endpoint, connection -> serverHandler);
    sendMessages(createNode("other"), endpoint, 1);
    sendMessages(createEnvironment(), endpoint, 1, 1, 1);
    sendMessages(createEnvironment(), endpoint, 16, 32, 1);
    await().until(() -> serverHandler.closeCount.get() == 3);
    assertThat(serverHandler.messages).isEmpty();
  }

  @Test
  void refusesListenerThatReturnsTheProof() {
    listen(createEnvironment(), endpoint, RecordingHandler::createEchoHandler);
    sendMessages(createNode("secret"), endpoint, 1);
    await().until(() -> clientHandler.closeCount.get() == 1);
    assertThat(clientHandler.messages).isEmpty();
  }

  @Test
  void refusesConnectionThatIsForwardedFromAnotherPort() {
    listen(createNode("secret"), endpoint, connection -> serverHandler);
    ProcessEnvironment proxy = createEnvironment();
    Endpoint proxyEndpoint = TestPorts.findFreeEndpoint();
    listen(
        proxy,
        proxyEndpoint,
        inbound ->
            RecordingHandler.createHandler(
                proxy
                        .getNetwork()
                        .connect(
                            endpoint,
                            Audience.NODES,
                            RecordingHandler.createHandler(inbound::sendMessage))
                    ::sendMessage));
    sendMessages(createNode("secret"), proxyEndpoint, 1);
    await().until(() -> clientHandler.closeCount.get() == 1 && serverHandler.closeCount.get() == 1);
    assertThat(serverHandler.messages).isEmpty();
  }

  private ProcessEnvironment createEnvironment() {
    ProcessEnvironment environment = ProcessEnvironment.createForClient("node");
    environments.add(environment);
    return environment;
  }

  private ProcessEnvironment createNode(String secretFileName) {
    ProcessEnvironment environment = createEnvironment();
    environment.requireNodeSecret(new AdminSecret(directory.resolve(secretFileName)));
    return environment;
  }

  private static void listen(
      ProcessEnvironment node, Endpoint address, Function<Connection, ConnectionHandler> acceptor) {
    node.callOnEventLoop(
        () -> {
          node.getNetwork().listen(address, Audience.NODES, acceptor);
          return true;
        });
  }

  private void sendMessages(ProcessEnvironment node, Endpoint address, int... lengths) {
    node.callOnEventLoop(
        () -> {
          Connection connection = node.getNetwork().connect(address, Audience.NODES, clientHandler);
          for (int length : lengths) {
            connection.sendMessage(ByteSlice.wrap(new byte[length]));
          }
          return true;
        });
  }
}
