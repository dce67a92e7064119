package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.IoEventLoop;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SitePollerTest {
  private final SingleThreadIoEventLoop loop = Sockets.createLoop(Thread::new);
  private final RawSocket socket = RawSocket.detachFrom(Sockets.createClientChannel());
  private final BlockingQueue<Integer> readCounts = new LinkedBlockingQueue<>();
  private final SitePoller poller = new SitePoller(loop, 1);

  @AfterEach
  void stopLoop() throws InterruptedException {
    loop.shutdownGracefully(0, 10, TimeUnit.SECONDS).sync();
  }

  @Test
  void idleSocketsAreNotPolledAndStillRead() throws Exception {
    assumeTrue(Epoll.isAvailable());
    try (Socket peer = connectPolledSocket(1)) {
      for (int round = 1; round <= 3; round++) {
        while (loop.submit(poller::isPolling).get()) {
          Thread.sleep(1);
        }
        peer.getOutputStream().write(new byte[round]);
        assertThat(readCounts.take()).isEqualTo(round);
      }
    }
  }

  @Test
  void promotedSocketIsReadWithoutAPoll() throws Exception {
    try (Socket peer = connectPolledSocket(TimeUnit.HOURS.toMillis(1))) {
      loop.submit(() -> registerSocket(poller.promoteSocket(socket, 0))).get();
      peer.getOutputStream().write(new byte[5]);
      assertThat(readCounts.take()).isEqualTo(5);
      assertThat(loop.submit(() -> poller.promoteSocket(socket, 0) == null).get()).isTrue();
    }
  }

  @Test
  void promotedSocketIsPolledAgainAfterItsLastBulkData() throws Exception {
    long demotionMillis = 5 + SitePoller.DEMOTION_MILLIS;
    try (Socket peer = connectPolledSocket(1)) {
      loop.submit(() -> registerSocket(poller.promoteSocket(socket, 0))).get();
      loop.submit(() -> poller.promoteSocket(socket, 5)).get();
      assertThat(loop.submit(() -> poller.demoteSocket(socket, demotionMillis - 1) == null).get())
          .isTrue();

      loop.submit(() -> registerSocket(poller.demoteSocket(socket, demotionMillis))).get();

      peer.getOutputStream().write(new byte[5]);
      assertThat(readCounts.take()).isEqualTo(5);
      assertThat(loop.submit(() -> poller.promoteSocket(socket, demotionMillis) == loop).get())
          .isTrue();
    }
  }

  /** Returns the other end. */
  private Socket connectPolledSocket(long intervalMillis) throws Exception {
    poller.configurePolling(intervalMillis, /* pollsAll= */ true);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      socket.startConnect(server.getLocalSocketAddress(), null);
      Socket peer = server.accept();
      socket.finishConnect();
      loop.submit(() -> registerSocket(poller.assignLoop(socket))).get();
      return peer;
    }
  }

  private boolean registerSocket(IoEventLoop target) throws IOException {
    socket.register(target, failed -> readCounts.add(readAll(socket)));
    socket.setInterests(/* readable= */ true, /* writable= */ false);
    return true;
  }

  private static int readAll(RawSocket socket) {
    try {
      return socket.readBytes(ByteBuffer.allocateDirect(16));
    } catch (IOException failure) {
      return -1;
    }
  }
}
