package io.tallystream.runtime.net;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallystream.runtime.net.SocketOwners.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether the peer of an accepted loopback connection runs as root or as this process's user,
 * the two that can read its data directory. One call of {@link SocketOwners}, on a thread of its
 * own, serves all waiting connections, whose number the limit of open files bounds.
 */
public final class PeerUserCheck {
  private static final Logger LOG = LoggerFactory.getLogger(PeerUserCheck.class);
  private static final int MAX_READ_COUNT = 3;
  private static final long THREAD_IDLE_SECONDS = 60;

  private record Request(Socket peer, CompletableFuture<Boolean> result) {}

  private final SocketOwners owners = new SocketOwners();
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          1,
          THREAD_IDLE_SECONDS,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("peer-user-check", /* daemon= */ true));

  /** The result is false for another user's peer, and for one that has closed its socket. */
  public CompletableFuture<Boolean> checkPeer(Channel accepted) {
    if (!(accepted.remoteAddress() instanceof InetSocketAddress peerAddress
        && accepted.localAddress() instanceof InetSocketAddress ownAddress)) {
      return CompletableFuture.completedFuture(false);
    }
    Request request = new Request(new Socket(peerAddress, ownAddress), new CompletableFuture<>());
    requests.add(request);
    executor.execute(this::answerRequests);
    return request.result();
  }

  private void answerRequests() {
    List<Request> pending = new ArrayList<>();
    requests.drainTo(pending);
    try {
      for (int readCount = 0; readCount < MAX_READ_COUNT && !pending.isEmpty(); readCount++) {
        Map<Socket, Boolean> trustBySocket =
            owners.readTrust(pending.stream().map(Request::peer).toList());
        for (Request request : pending) {
          Boolean trusted = trustBySocket.get(request.peer());
          if (trusted != null) {
            request.result().complete(trusted);
          }
        }
        pending.removeIf(request -> request.result().isDone());
      }
    } catch (IOException failure) {
      LOG.warn("Cannot read the users of {} connections: {}", pending.size(), failure.toString());
    } finally {
      pending.forEach(request -> request.result().complete(false));
    }
  }
}
