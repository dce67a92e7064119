package io.tallystream.runtime.net;

/**
 * Bounds how long a ready socket has waited for its turn. Ready sockets are served in order, so all
 * that were ready at some time have been served once a poll leaves none, or after one event per
 * socket.
 */
final class PollBacklog {
  private boolean drained = true;
  private long servedMillis;
  private long passStartMillis;
  private int passEventCount;

  void recordPoll(long nowMillis, int eventCount, boolean moreReady, int socketCount) {
    passEventCount += eventCount;
    if (drained) {
      servedMillis = nowMillis;
      startPass(nowMillis);
    } else if (passEventCount >= socketCount) {
      servedMillis = passStartMillis;
      startPass(nowMillis);
    }
    drained = !moreReady;
  }

  long getDelayMillis(long nowMillis) {
    return drained ? 0 : nowMillis - servedMillis;
  }

  private void startPass(long nowMillis) {
    passStartMillis = nowMillis;
    passEventCount = 0;
  }
}
