package io.tallystream.runtime.net;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandler;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how the main loop learns that a site's socket is readable. The first connections wake it,
 * which gives the lowest latency and costs nothing while idle. All further ones go into a second
 * epoll set, which the same thread polls at an interval: with thousands of sites, that saves a
 * wake-up per frame. While that set is idle, it wakes the loop too
 * (journal/site-socket-polling.md).
 */
@SuppressWarnings("FutureReturnValueIgnored") // Neither scheduling nor shutdown has a result.
final class SitePoller {
  static final int MAX_WAKING_CONNECTIONS = 16;

  /** The connections that {@link #promoteSocket} adds to the waking ones. */
  private static final int MAX_PROMOTED_CONNECTIONS = 1_024;

  /** A promoted socket is polled again after this long without bulk data. */
  static final long DEMOTION_MILLIS = 10_000;

  /** Bounds the time for which a storm of handshakes or backlogs keeps node traffic waiting. */
  private static final int MAX_EVENTS_PER_POLL = 128;

  private static final int MAX_ROUNDS_ON_DEMAND = 8;

  /** The longest time until the next poll while the rest of a message is due. */
  private static final long FOLLOW_UP_MILLIS = 10;

  /** After this many polls in a row without an event, the next event wakes the main loop. */
  private static final int MAX_EMPTY_POLLS = 8;

  /**
   * After this many polls without a pause, the wake-up is removed, since every event pays for it.
   */
  private static final int MAX_BUSY_POLLS = 1_000;

  private final SingleThreadIoEventLoop mainLoop;
  private final Set<RawSocket> wakingSockets = new HashSet<>();
  private final Set<RawSocket> polledSockets = new HashSet<>();

  /** When each promoted socket last carried bulk data. */
  private final Map<RawSocket, Long> bulkMillisBySocket = new HashMap<>();

  private final PollBacklog backlog = new PollBacklog();
  private @Nullable ManualIoEventLoop polledLoop;
  private @Nullable EpollWakeup wakeup;
  private int emptyPollCount;
  private int busyPollCount;
  private int maxWakingCount = MAX_WAKING_CONNECTIONS;
  private long intervalMillis;
  private boolean moreInputExpected;
  private @Nullable Future<?> scheduledPoll;

  SitePoller(SingleThreadIoEventLoop mainLoop, long intervalMillis) {
    this.mainLoop = mainLoop;
    this.intervalMillis = intervalMillis;
  }

  void configurePolling(long newIntervalMillis, boolean pollsAll) {
    intervalMillis = newIntervalMillis;
    maxWakingCount = pollsAll ? 0 : MAX_WAKING_CONNECTIONS;
  }

  /** Returns the loop with which to register {@code socket}. */
  IoEventLoop assignLoop(RawSocket socket) {
    if (intervalMillis == 0 || wakingSockets.size() < maxWakingCount) {
      wakingSockets.add(socket);
      return mainLoop;
    }
    return addPolledSocket(socket);
  }

  private IoEventLoop addPolledSocket(RawSocket socket) {
    if (polledLoop == null) {
      ManualIoEventLoop created =
          new ManualIoEventLoop(Thread.currentThread(), this::createHandler);
      mainLoop.addShutdownHook(() -> shutDownLoop(created));
      polledLoop = created;
    }
    polledSockets.add(socket);
    schedulePoll(polledLoop, intervalMillis);
    return polledLoop;
  }

  /**
   * Returns the loop to which a socket that carries bulk data must move, or null if it stays. One
   * receive window per poll would limit it to a few MB/s; see journal/heavy-sites.md.
   */
  @Nullable IoEventLoop promoteSocket(RawSocket socket, long nowMillis) {
    if (bulkMillisBySocket.replace(socket, nowMillis) != null
        || bulkMillisBySocket.size() >= MAX_PROMOTED_CONNECTIONS
        || !polledSockets.remove(socket)) {
      return null;
    }
    bulkMillisBySocket.put(socket, nowMillis);
    return mainLoop;
  }

  /** Returns the loop to which a socket without bulk data must move, or null if it stays. */
  @Nullable IoEventLoop demoteSocket(RawSocket socket, long nowMillis) {
    if (nowMillis - bulkMillisBySocket.getOrDefault(socket, nowMillis) < DEMOTION_MILLIS) {
      return null;
    }
    bulkMillisBySocket.remove(socket);
    return addPolledSocket(socket);
  }

  private IoHandler createHandler(ThreadAwareExecutor executor) {
    IoHandler handler = Sockets.createIoHandlerFactory(MAX_EVENTS_PER_POLL).newHandler(executor);
    wakeup =
        EpollWakeup.createIfSupported(
            handler, mainLoop, () -> schedulePoll(Objects.requireNonNull(polledLoop), 0));
    return handler;
  }

  /** Returns whether a poll is scheduled. */
  boolean isPolling() {
    return scheduledPoll != null;
  }

  void removeSocket(RawSocket socket) {
    wakingSockets.remove(socket);
    polledSockets.remove(socket);
    bulkMillisBySocket.remove(socket);
  }

  long getReadDelayMillis() {
    return backlog.getDelayMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** Notes that a read ended inside a message or at its quota. */
  void expectMoreInput() {
    moreInputExpected = true;
  }

  /** Reads the sockets that are ready and, if that drains them, postpones the next regular poll. */
  void pollNow(long postponementMillis) {
    if (polledLoop == null || !isPolling()) {
      return;
    }
    boolean moreReady = true;
    moreInputExpected = false;
    for (int round = 0; (moreReady || moreInputExpected) && round < MAX_ROUNDS_ON_DEMAND; round++) {
      boolean incomplete = moreInputExpected;
      moreInputExpected = false;
      int eventCount = runPoll(polledLoop);
      emptyPollCount = eventCount > 0 ? 0 : emptyPollCount;
      moreReady = eventCount >= MAX_EVENTS_PER_POLL;
      moreInputExpected |= incomplete && eventCount == 0;
    }
    Objects.requireNonNull(scheduledPoll).cancel(false);
    scheduledPoll = null;
    schedulePoll(polledLoop, moreReady ? 0 : computeDelayMillis(postponementMillis));
  }

  private long computeDelayMillis(long postponementMillis) {
    return moreInputExpected
        ? Math.min(intervalMillis, FOLLOW_UP_MILLIS)
        : intervalMillis + postponementMillis;
  }

  private void schedulePoll(ManualIoEventLoop loop, long delayMillis) {
    if (wakeup != null) {
      wakeup.disableWakeup();
    }
    if (scheduledPoll == null && !mainLoop.isShuttingDown()) {
      scheduledPoll =
          mainLoop.schedule(() -> pollSockets(loop), delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void pollSockets(ManualIoEventLoop loop) {
    scheduledPoll = null;
    moreInputExpected = false;
    long startNanos = System.nanoTime();
    int eventCount = runPoll(loop);
    boolean moreReady = eventCount >= MAX_EVENTS_PER_POLL;
    emptyPollCount = eventCount > 0 ? 0 : Math.min(MAX_EMPTY_POLLS, emptyPollCount + 1);
    boolean idle = emptyPollCount == MAX_EMPTY_POLLS && wakeup != null && wakeup.enableWakeup();
    busyPollCount = idle ? 0 : busyPollCount;
    if (!idle && !polledSockets.isEmpty()) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      schedulePoll(loop, moreReady ? 0 : Math.max(0, computeDelayMillis(0) - elapsedMillis));
    }
  }

  private int runPoll(ManualIoEventLoop loop) {
    long startMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    if (wakeup != null && ++busyPollCount == MAX_BUSY_POLLS) {
      wakeup.close();
    }
    int eventCount = loop.runNow();
    backlog.recordPoll(
        startMillis, eventCount, eventCount >= MAX_EVENTS_PER_POLL, polledSockets.size());
    return eventCount;
  }

  private static void shutDownLoop(ManualIoEventLoop loop) {
    loop.shutdownGracefully(0, 0, TimeUnit.MILLISECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }
}
