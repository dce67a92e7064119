package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private static final int SITE_LIMIT = 512;

  private final ProcessEnvironment environment = ProcessEnvironment.createForClient("limiter");
  private long nowMillis;
  private final ConnectionLimiter limiter =
      new ConnectionLimiter(new Metrics(), 16 << 20, () -> nowMillis);

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void atLimitReplacesSilentConnectionThenRefusesSitesButNotNodes() {
    List<SocketConnection> connections = new ArrayList<>();
    for (int index = 0; index <= SITE_LIMIT; index++) {
      SocketConnection connection = createConnection();
      connections.add(connection);
      assertThat(limiter.admitConnection(connection, Audience.SITES)).isTrue();
      if (index != 7) {
        limiter.recordFirstMessage(connection);
      }
    }

    assertThat(connections)
        .filteredOn(SocketConnection::isClosed)
        .containsExactly(connections.get(7));
    assertThat(limiter.admitConnection(createConnection(), Audience.SITES)).isFalse();
    assertThat(limiter.admitConnection(createConnection(), Audience.NODES)).isTrue();
  }

  @Test
  void slowestSenderLosesItsConnectionAtMemoryLimit() {
    SocketConnection slowest = createConnection();
    SocketConnection finished = createConnection();
    SocketConnection second = createConnection();
    SocketConnection newest = createConnection();
    limiter.setIncompleteBytes(finished, 4 << 20);
    limiter.setIncompleteBytes(slowest, 4 << 20);
    nowMillis += 2_000;
    limiter.setIncompleteBytes(finished, 0);
    limiter.setIncompleteBytes(second, 4 << 20);

    limiter.setIncompleteBytes(newest, 1);

    assertThat(List.of(slowest, finished, second, newest))
        .filteredOn(SocketConnection::isClosed)
        .containsExactly(slowest);
  }

  @Test
  void newestMessageYieldsToThoseThatAdvance() {
    List<SocketConnection> connections =
        List.of(createConnection(), createConnection(), createConnection());
    connections.forEach(connection -> limiter.setIncompleteBytes(connection, 4 << 20));
    assertThat(connections)
        .filteredOn(SocketConnection::isClosed)
        .containsExactly(connections.get(2));
  }

  private SocketConnection createConnection() {
    SocketConnection connection =
        new SocketConnection((NettyNetwork) environment.getNetwork(), Audience.SITES);
    connection.setHandler(new RecordingHandler());
    return connection;
  }
}
