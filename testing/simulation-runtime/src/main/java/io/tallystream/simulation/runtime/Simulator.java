package io.tallystream.simulation.runtime;

import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event scheduler. Everything runs on the calling thread, and the seed decides every
 * latency and fault outcome, so a run repeats exactly.
 *
 * <pre>{@code
 * Simulator simulator = new Simulator(seed);
 * SimulatedHost host = simulator.createHost("worker-0");
 * host.startProcess(environment -> Worker.start(environment, ...));
 * simulator.runFor(1_000);
 * host.cutPower();
 * host.restartProcess();
 * simulator.runUntil("worker-0 recovers", 10_000, () -> ...);
 * }</pre>
 */
public final class Simulator {
  private static final int MAX_EVENTS_PER_INSTANT = 2_000_000;

  private record Event(
      long timeMicros, long sequence, @Nullable SimulatedThread thread, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final SimulatedObjectStores objectStores = new SimulatedObjectStores(this);
  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SimulatedNetwork network;
  private final SortedMap<String, Long> countsByName = new TreeMap<>();
  private long nowMicros;
  private long eventCount;
  private int eventCountAtInstant;
  private long traceHash;
  private @Nullable Consumer<String> traceListener;
  private @Nullable Throwable failure;

  /** The thread whose action is running, or null in code outside every process. */
  @Nullable SimulatedThread currentThread;

  /** How long the running action has blocked so far; its later effects are delayed by as much. */
  long blockedMicros;

  public Simulator(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this);
  }

  /** Creates a machine with an empty disk. {@code name} is also the host of its endpoints. */
  public SimulatedHost createHost(String name) {
    SimulatedHost host = new SimulatedHost(this, name);
    network.addHost(host);
    return host;
  }

  public long getSeed() {
    return seed;
  }

  public SimulatedObjectStores getObjectStores() {
    return objectStores;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public long getNowMillis() {
    return nowMicros / 1000;
  }

  /** Returns true with the given probability. */
  public boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a value from {@code minimum} to {@code maximum}, each magnitude equally likely. */
  public long drawLogUniform(long minimum, long maximum) {
    int bitCount = 64 - Long.numberOfLeadingZeros(maximum / minimum);
    long lowerBound = minimum << random.nextInt(bitCount);
    return random.nextLong(lowerBound, Math.min(maximum, 2 * lowerBound) + 1);
  }

  /** Runs {@code action} after {@code delayMillis}, outside every process. */
  public void schedule(long delayMillis, Runnable action) {
    scheduleAt(nowMicros + delayMillis * 1000, null, action);
  }

  public void runFor(long durationMillis) {
    runAtMost(durationMillis, () -> false);
  }

  /** Runs until {@code condition} holds, and fails if that takes over {@code timeoutMillis}. */
  public void runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    if (!runAtMost(timeoutMillis, condition)) {
      reportFailure(
          new AssertionError(
              "Not reached within timeoutMillis=%d: %s".formatted(timeoutMillis, description)));
      throwIfFailed();
    }
  }

  /** Tests {@code condition} after every event; returns whether it held before the timeout. */
  public boolean runAtMost(long timeoutMillis, BooleanSupplier condition) {
    long deadlineMicros = nowMicros + timeoutMillis * 1000;
    throwIfFailed();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeMicros > deadlineMicros) {
        nowMicros = deadlineMicros;
        return false;
      }
      events.remove();
      runEvent(event);
      throwIfFailed();
    }
    return true;
  }

  /** Fails the run after the current event, even if the code under test catches exceptions. */
  public void reportFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** Counts one occurrence of a fault or another event whose coverage is reported. */
  public void countOccurrence(String name) {
    countsByName.merge(name, 1L, Long::sum);
  }

  public SortedMap<String, Long> getOccurrenceCounts() {
    return new TreeMap<>(countsByName);
  }

  /** Receives a line for every fault and every call of {@link #writeTrace}. */
  public void setTraceListener(Consumer<String> listener) {
    traceListener = listener;
  }

  /** Passes a line to the trace listener. {@code line} must have no side effects. */
  public void writeTrace(Supplier<String> line) {
    if (traceListener != null) {
      String source = currentThread == null ? "simulator" : currentThread.getName();
      traceListener.accept("%10.3f %s: %s".formatted(nowMicros / 1000.0, source, line.get()));
    }
  }

  /** Returns a hash of every event's time and of every byte that was sent or written. */
  public long getTraceHash() {
    return traceHash;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Counts a fault, and writes it to the trace. */
  public void recordFault(String name, Object target) {
    countOccurrence(name);
    writeTrace(() -> name + " " + target);
  }

  void addToTraceHash(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  /** Returns the time that the running action has reached, including its blocking calls. */
  long getActionMicros() {
    return nowMicros + blockedMicros;
  }

  long getNowMicros() {
    return nowMicros;
  }

  void scheduleAt(long timeMicros, @Nullable SimulatedThread thread, Runnable action) {
    events.add(new Event(timeMicros, eventCount++, thread, action));
  }

  private void runEvent(Event event) {
    eventCountAtInstant = event.timeMicros == nowMicros ? eventCountAtInstant + 1 : 0;
    if (eventCountAtInstant > MAX_EVENTS_PER_INSTANT) {
      reportFailure(new AssertionError("Livelock: time does not advance, action=" + event.action));
    }
    nowMicros = event.timeMicros;
    addToTraceHash(nowMicros + event.sequence);
    if (event.thread != null) {
      event.thread.dispatchAction(event.action);
      return;
    }
    try {
      event.action.run();
    } catch (RuntimeException | AssertionError e) {
      reportFailure(e);
    }
  }

  private void throwIfFailed() {
    if (failure != null) {
      throw new AssertionError(
          "seed=%d, timeMillis=%d: %s".formatted(seed, getNowMillis(), failure.getMessage()),
          failure);
    }
  }
}
