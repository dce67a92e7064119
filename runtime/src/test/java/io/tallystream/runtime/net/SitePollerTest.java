package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SitePollerTest {
  @Test
  @Timeout(60)
  void idleSocketsAreNotPolledAndStillRead() throws Exception {
    assumeTrue(Epoll.isAvailable());
    SingleThreadIoEventLoop loop = Sockets.createLoop(Thread::new);
    SitePoller poller = new SitePoller(loop, 1);
    poller.configurePolling(1, /* pollsAll= */ true);
    BlockingQueue<Integer> readCounts = new LinkedBlockingQueue<>();
    RawSocket socket = RawSocket.detachFrom(Sockets.createClientChannel());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      loop.submit(
              () -> {
                socket.register(
                    poller.assignLoop(socket), failed -> readCounts.add(readAll(socket)));
                socket.startConnect(server.getLocalSocketAddress(), null);
                socket.setInterests(/* readable= */ true, /* writable= */ false);
                return true;
              })
          .get();
      try (Socket peer = server.accept()) {
        for (int round = 1; round <= 3; round++) {
          while (loop.submit(poller::isPolling).get()) {
            Thread.sleep(1);
          }
          peer.getOutputStream().write(new byte[round]);
          assertThat(readCounts.take()).isEqualTo(round);
        }
      }
    } finally {
      loop.shutdownGracefully(0, 10, TimeUnit.SECONDS).sync();
    }
  }

  private static int readAll(RawSocket socket) {
    try {
      return socket.readBytes(ByteBuffer.allocateDirect(16));
    } catch (IOException failure) {
      return -1;
    }
  }
}
