package io.tallystream.client;

import io.tallystream.runtime.Endpoint;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the receiver to use. Each client has a home receiver; after a failure it tries the others
 * in random order. That spreads the clients of a failed receiver over the rest, and avoids one
 * timeout per member of a failed domain, whose receivers are usually adjacent in the list.
 */
final class ReceiverSelector {
  private static final long FIRST_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final Pattern ADDRESS = Pattern.compile("(.+):([0-9]{1,5})");
  private static final int MAX_DOUBLING_COUNT = 6;
  private static final int MAX_REBALANCE_DOUBLING_COUNT = 3;

  private List<Endpoint> receivers;
  private final RandomGenerator random;
  private final BitSet failedIndexes = new BitSet();

  /**
   * Receivers that did not answer a hello. Each attempt on one costs a timeout, so they are tried
   * last.
   */
  private final BitSet silentIndexes = new BitSet();

  private int homeIndex;
  private int currentIndex;
  private int consecutiveFailureCount;
  private int homeFailureCount;

  ReceiverSelector(List<Endpoint> receivers, long affinity, RandomGenerator random) {
    this.receivers = receivers;
    this.random = random;
    homeIndex = Math.floorMod(affinity, receivers.size());
    currentIndex = homeIndex;
  }

  Endpoint getCurrent() {
    return receivers.get(currentIndex);
  }

  Endpoint getHome() {
    return receivers.get(homeIndex);
  }

  boolean isAtHome() {
    return currentIndex == homeIndex;
  }

  void selectReceiver(Endpoint receiver) {
    currentIndex = receiver.equals(getHome()) ? homeIndex : receivers.indexOf(receiver);
  }

  /** Records that the current receiver has not answered a hello in time. */
  void recordSilence() {
    silentIndexes.set(currentIndex);
  }

  void recordWelcome(Endpoint receiver) {
    for (int index = silentIndexes.nextSetBit(0);
        index >= 0;
        index = silentIndexes.nextSetBit(index + 1)) {
      silentIndexes.set(index, !receivers.get(index).equals(receiver));
    }
  }

  void recordSuccess() {
    consecutiveFailureCount = 0;
    failedIndexes.clear();
    if (isAtHome()) {
      homeFailureCount = 0;
    }
  }

  /**
   * Selects the next receiver and returns the delay before connecting to it.
   *
   * @param preferredReceiver the {@code host:port} of a new home receiver, or the empty string
   * @param deferred whether the current receiver answered, and asked for a later resend
   */
  long selectNext(String preferredReceiver, boolean deferred) {
    if (isAtHome()) {
      homeFailureCount = Math.min(homeFailureCount + 1, MAX_REBALANCE_DOUBLING_COUNT + 1);
    }
    int preferredIndex = preferredReceiver.isEmpty() ? -1 : addReceiver(preferredReceiver);
    if (preferredIndex >= 0) {
      homeIndex = preferredIndex;
      currentIndex = preferredIndex;
    } else {
      currentIndex = drawUntriedIndex(deferred);
    }
    int doublingCount = Math.min(consecutiveFailureCount++, MAX_DOUBLING_COUNT + 1) - 1;
    return doublingCount < 0
        ? 0
        : addJitter(Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << doublingCount));
  }

  /** Returns the delay before the next return home, which grows while returns keep failing. */
  long drawRebalanceDelay(long intervalMillis) {
    return addJitter(intervalMillis << Math.max(0, homeFailureCount - 1));
  }

  /**
   * Returns a random receiver that has not failed since the last success or full round. If all of
   * those are silent, a receiver that {@code deferred} is kept until the backoff has reached its
   * maximum.
   */
  private int drawUntriedIndex(boolean deferred) {
    failedIndexes.set(currentIndex);
    if (failedIndexes.cardinality() == receivers.size()) {
      failedIndexes.clear();
      failedIndexes.set(currentIndex);
    }
    int[] candidates =
        IntStream.range(0, receivers.size()).filter(index -> !failedIndexes.get(index)).toArray();
    int[] responsive =
        IntStream.of(candidates).filter(index -> !silentIndexes.get(index)).toArray();
    if (responsive.length > 0) {
      return responsive[random.nextInt(responsive.length)];
    }
    if (candidates.length == 0 || (deferred && consecutiveFailureCount <= MAX_DOUBLING_COUNT)) {
      return currentIndex;
    }
    return candidates[random.nextInt(candidates.length)];
  }

  /**
   * Returns the index of {@code address}, which may name a worker that was added since this client
   * started; -1 if invalid.
   */
  private int addReceiver(String address) {
    int index = receivers.stream().map(Endpoint::toString).toList().indexOf(address);
    Matcher parts = ADDRESS.matcher(address);
    if (index < 0 && parts.matches()) {
      index = receivers.size();
      receivers =
          Stream.concat(
                  receivers.stream(),
                  Stream.of(new Endpoint(parts.group(1), Integer.parseInt(parts.group(2)))))
              .toList();
    }
    return index;
  }

  private long addJitter(long meanMillis) {
    return meanMillis / 2 + random.nextLong(meanMillis + 1);
  }
}
