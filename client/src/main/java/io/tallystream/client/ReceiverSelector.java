package io.tallystream.client;

import io.tallystream.protocol.site.SiteMessage.WorkerList;
import io.tallystream.runtime.Endpoint;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the receiver to use. Each client has a home receiver; after a failure it tries the other
 * regular receivers in random order. That spreads the clients of a failed receiver over the rest,
 * and avoids one timeout per member of a failed domain, whose receivers are usually adjacent in the
 * list.
 *
 * <p>The regular receivers are the configured ones, and others that have answered, unless they have
 * left the cluster. A firewall may hide the remaining workers, so they are a reserve, of which one
 * is tried after each failed round.
 */
final class ReceiverSelector {
  private static final long FIRST_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final Pattern ADDRESS = Pattern.compile("(.+):([0-9]{1,5})");
  private static final int MAX_DOUBLING_COUNT = 6;
  private static final int MAX_REBALANCE_DOUBLING_COUNT = 3;

  /** How the client reached the last worker that sent a {@link WorkerList}. */
  private enum Route {
    UNKNOWN,
    DIRECT,
    /** Through a load balancer or an alias, so the workers' own addresses may be unreachable. */
    PROXIED
  }

  private final List<Endpoint> configured;
  private final RandomGenerator random;
  private final Set<Endpoint> failed = new HashSet<>();

  /** Receivers that timed out. Each attempt on one costs a timeout, so they are tried last. */
  private final Set<Endpoint> silent = new HashSet<>();

  private List<Endpoint> regular;
  private List<Endpoint> announced = List.of();
  private Route route = Route.UNKNOWN;
  private Endpoint home;
  private Endpoint current;
  private int consecutiveFailureCount;
  private int homeFailureCount;

  ReceiverSelector(List<Endpoint> receivers, long affinity, RandomGenerator random) {
    configured = receivers;
    regular = receivers;
    this.random = random;
    home = receivers.get(Math.floorMod(affinity, receivers.size()));
    current = home;
  }

  Endpoint getCurrent() {
    return current;
  }

  Endpoint getHome() {
    return home;
  }

  boolean isAtHome() {
    return current.equals(home);
  }

  List<Endpoint> getAnnounced() {
    return announced;
  }

  /** Adds the workers that an earlier process has learned to the reserve. */
  void restoreAnnounced(List<Endpoint> workers) {
    announced = workers;
  }

  /** Applies the list that {@code sender} sent. */
  void applyWorkerList(Endpoint sender, WorkerList list) {
    if (list.workers().isEmpty()) {
      return;
    }
    // Thousands of clients in one process share the configured list.
    announced = list.workers().equals(configured) ? configured : list.workers();
    route = sender.equals(list.ownEndpoint()) ? Route.DIRECT : Route.PROXIED;
    Set<Endpoint> members = new HashSet<>(announced);
    List<Endpoint> known =
        Stream.of(configured, regular, List.of(sender))
            .flatMap(List::stream)
            .distinct()
            .filter(route == Route.DIRECT ? members::contains : configured::contains)
            .toList();
    if (!known.equals(regular)) {
      regular = known.isEmpty() ? announced : known;
    }
    if (!regular.contains(home)) {
      home = regular.contains(sender) ? sender : drawElement(regular);
      homeFailureCount = 0;
    }
  }

  /** Makes {@code receiver}, which has just answered, the current one. */
  void selectReceiver(Endpoint receiver) {
    current = receiver;
    recordAnswer(receiver);
  }

  void selectHomeUnlessSilent() {
    current = silent.contains(home) ? current : home;
  }

  /** Records that the current receiver has not answered in time. */
  void recordSilence() {
    silent.add(current);
  }

  void recordAnswer(Endpoint receiver) {
    silent.remove(receiver);
  }

  void recordSuccess() {
    consecutiveFailureCount = 0;
    failed.clear();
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
      recordHomeFailure();
    }
    if (adoptHome(preferredReceiver)) {
      current = home;
    } else {
      current = drawUntried(deferred);
    }
    int doublingCount = Math.min(consecutiveFailureCount++, MAX_DOUBLING_COUNT + 1) - 1;
    return doublingCount < 0
        ? 0
        : addJitter(Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << doublingCount));
  }

  void recordHomeFailure() {
    homeFailureCount = Math.min(homeFailureCount + 1, MAX_REBALANCE_DOUBLING_COUNT + 1);
  }

  /**
   * Returns whether {@code address} names a usable receiver that was not yet the home and is now.
   */
  boolean moveHome(String address) {
    Endpoint previous = home;
    return adoptHome(address) && !home.equals(previous) && !isAtHome();
  }

  private boolean adoptHome(String address) {
    Endpoint preferred = route == Route.PROXIED ? null : parseAddress(address);
    if (preferred != null) {
      if (!regular.contains(preferred)) {
        regular = Stream.concat(regular.stream(), Stream.of(preferred)).toList();
      }
      home = preferred;
    }
    return preferred != null;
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
  private Endpoint drawUntried(boolean deferred) {
    boolean persistent = consecutiveFailureCount > MAX_DOUBLING_COUNT;
    boolean acceptsSilent = !deferred || persistent;
    failed.add(current);
    if (!regular.contains(current)) {
      // The next round tries another of the reserve.
      silent.add(current);
    }
    if (failed.containsAll(regular)) {
      if (regular.contains(current) && (route == Route.DIRECT || persistent)) {
        Endpoint reserve = drawCandidate(listReserve(), acceptsSilent);
        if (reserve != null) {
          return reserve;
        }
      }
      failed.clear();
      failed.add(current);
    }
    Endpoint next =
        drawCandidate(
            regular.stream().filter(receiver -> !failed.contains(receiver)).toList(),
            acceptsSilent);
    return next == null ? current : next;
  }

  private List<Endpoint> listReserve() {
    Set<Endpoint> excluded = new HashSet<>(regular);
    return Stream.concat(announced.stream(), configured.stream()).filter(excluded::add).toList();
  }

  private @Nullable Endpoint drawCandidate(List<Endpoint> candidates, boolean acceptsSilent) {
    List<Endpoint> responsive =
        candidates.stream().filter(receiver -> !silent.contains(receiver)).toList();
    if (!responsive.isEmpty()) {
      return drawElement(responsive);
    }
    return candidates.isEmpty() || !acceptsSilent ? null : drawElement(candidates);
  }

  private Endpoint drawElement(List<Endpoint> receivers) {
    return receivers.get(random.nextInt(receivers.size()));
  }

  private static @Nullable Endpoint parseAddress(String address) {
    Matcher parts = ADDRESS.matcher(address);
    return parts.matches() ? new Endpoint(parts.group(1), Integer.parseInt(parts.group(2))) : null;
  }

  private long addJitter(long meanMillis) {
    return meanMillis / 2 + random.nextLong(meanMillis + 1);
  }
}
