package io.tallystream.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how the main loop learns that a site's socket is readable. The first connections wake it,
 * which gives the lowest latency and costs nothing while idle. All further ones go into a second
 * epoll set, which the same thread polls at an interval: with thousands of sites, a wake-up per
 * frame costs more than the frame (journal/site-socket-polling.md).
 */
@SuppressWarnings("FutureReturnValueIgnored") // Neither scheduling nor shutdown has a result.
final class SitePoller {
  static final int MAX_WAKING_CONNECTIONS = 128;

  private final SingleThreadIoEventLoop mainLoop;
  private @Nullable ManualIoEventLoop polledLoop;
  private long intervalMillis;
  private int wakingCount;
  private int polledCount;
  private boolean pollScheduled;

  SitePoller(SingleThreadIoEventLoop mainLoop, long intervalMillis) {
    this.mainLoop = mainLoop;
    this.intervalMillis = intervalMillis;
  }

  void setIntervalMillis(long newIntervalMillis) {
    intervalMillis = newIntervalMillis;
  }

  /** Returns the loop with which to register {@code channel}. */
  EventLoop assignLoop(Channel channel) {
    if (intervalMillis == 0 || wakingCount < MAX_WAKING_CONNECTIONS) {
      wakingCount++;
      channel.closeFuture().addListener(future -> wakingCount--);
      return mainLoop;
    }
    if (polledLoop == null) {
      ManualIoEventLoop created =
          new ManualIoEventLoop(Thread.currentThread(), Sockets.createIoHandlerFactory());
      mainLoop.addShutdownHook(() -> shutDownLoop(created));
      polledLoop = created;
    }
    polledCount++;
    channel.closeFuture().addListener(future -> polledCount--);
    schedulePoll(polledLoop, intervalMillis);
    return polledLoop;
  }

  private void schedulePoll(ManualIoEventLoop loop, long delayMillis) {
    if (!pollScheduled && !mainLoop.isShuttingDown()) {
      pollScheduled = true;
      mainLoop.schedule(() -> pollSockets(loop), delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void pollSockets(ManualIoEventLoop loop) {
    pollScheduled = false;
    long startNanos = System.nanoTime();
    loop.runNow();
    if (polledCount > 0) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      schedulePoll(loop, Math.max(1, intervalMillis - elapsedMillis));
    }
  }

  private static void shutDownLoop(ManualIoEventLoop loop) {
    loop.shutdownGracefully(0, 0, TimeUnit.MILLISECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }
}
