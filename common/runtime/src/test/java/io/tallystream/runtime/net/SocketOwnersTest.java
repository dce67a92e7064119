package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.net.SocketOwners.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketOwnersTest {
  private static final InetSocketAddress SERVER =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 80);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsOpenSocketsOfThisProcess(boolean ipv4Only) throws IOException {
    try (ServerSocketChannel server =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel client =
            ipv4Only ? SocketChannel.open(StandardProtocolFamily.INET) : SocketChannel.open()) {
      InetSocketAddress serverAddress = (InetSocketAddress) server.getLocalAddress();
      client.connect(serverAddress);
      Socket peer = new Socket((InetSocketAddress) client.getLocalAddress(), serverAddress);
      Socket listener = Socket.createListener(serverAddress);
      SocketOwners owners = new SocketOwners(Path.of("/proc/self"), false);
      Map<Socket, Boolean> trustBySocket = new HashMap<>();

      // Other processes' sockets can make one read miss a row.
      for (int readCount = 0; readCount < 3; readCount++) {
        trustBySocket.putAll(owners.readTrust(List.of(peer, listener)));
      }

      assertThat(trustBySocket).isEqualTo(Map.of(peer, true, listener, true));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsOnlyOpenSocketsWithoutReadingTables(boolean ipv4Only, @TempDir Path directory)
      throws IOException {
    Files.copy(Path.of("/proc/self/status"), directory.resolve("status"));
    SocketOwners owners = new SocketOwners(directory, true);
    try (ServerSocketChannel server =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      InetSocketAddress serverAddress = (InetSocketAddress) server.getLocalAddress();
      Socket listener = Socket.createListener(serverAddress);
      Socket absentConnectionAtListener = new Socket(serverAddress, SERVER);
      Socket peer;
      try (SocketChannel client =
          ipv4Only ? SocketChannel.open(StandardProtocolFamily.INET) : SocketChannel.open()) {
        client.connect(serverAddress);
        peer = new Socket((InetSocketAddress) client.getLocalAddress(), serverAddress);

        assertThat(
                owners.readTrust(
                    List.of(peer, listener, absentConnectionAtListener, createPeer(1))))
            .isEqualTo(Map.of(peer, true, listener, true));
      }
      assertThat(owners.readTrust(List.of(peer))).isEmpty();
    }
  }

  @Test
  void trustsOwnUserAndRootButNoClosedSocket(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("status"), "Name:\tjava\nUid:\t1000\t1000\t1000\t1000\n");
    Files.writeString(
        Files.createDirectory(directory.resolve("net")).resolve("tcp"),
        "header\n"
            + formatRow(1, 1000, 71)
            + formatRow(2, 0, 72)
            + formatRow(3, 1001, 73)
            + formatRow(4, 0, 0));

    assertThat(
            new SocketOwners(directory, false)
                .readTrust(
                    List.of(
                        createPeer(1), createPeer(2), createPeer(3), createPeer(4), createPeer(5))))
        .isEqualTo(Map.of(createPeer(1), true, createPeer(2), true, createPeer(3), false));
  }

  private static Socket createPeer(int port) {
    return new Socket(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), SERVER);
  }

  private static String formatRow(int port, int userId, int inode) {
    return "%4d: 0100007F:%04X 0100007F:0050 01 00000000:00000000 00:00000000 00000000 %5d        0 %d 1\n"
        .formatted(port, port, userId, inode);
  }
}
