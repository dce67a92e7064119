package io.tallystream.simulation.runtime;

import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.runtime.store.ObjectStoreProvider;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Object stores in memory, which outlive every host. Nodes reach them through injected faults. */
public final class SimulatedObjectStores implements ObjectStoreProvider {
  public static final long DEFAULT_MAX_LATENCY_MICROS = 30_000;

  private final Simulator simulator;
  private final Map<String, NavigableMap<String, byte[]>> objectsByUrl = new HashMap<>();
  private double failureProbability;
  private long maxLatencyMicros = DEFAULT_MAX_LATENCY_MICROS;

  SimulatedObjectStores(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Makes calls fail, before or after their effect. 1 is an outage. */
  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  public void setMaxLatencyMicros(long micros) {
    maxLatencyMicros = micros;
  }

  /** Returns a view of the store at {@code url} without faults or latency, for checks and tools. */
  public ObjectStore getReliableStore(String url) {
    return new Store(url, false);
  }

  @Override
  public ObjectStore openStore(String url) {
    return new Store(url, true);
  }

  @Override
  public void prepareStore(String url) throws IOException {
    new Store(url, true).injectFault();
  }

  long drawLatencyMicros() {
    return simulator.drawLogUniform(maxLatencyMicros / 100, maxLatencyMicros);
  }

  private final class Store implements ObjectStore {
    private final String url;
    private final boolean faulty;
    private final NavigableMap<String, byte[]> objects;

    Store(String url, boolean faulty) {
      this.url = url;
      this.faulty = faulty;
      objects = objectsByUrl.computeIfAbsent(url, absent -> new TreeMap<>());
    }

    @Override
    public boolean createObject(ObjectKey key, byte[] content) throws IOException {
      injectFault();
      byte[] stored = objects.computeIfAbsent(key.path(), absent -> content.clone());
      injectFault();
      return Arrays.equals(stored, content);
    }

    @Override
    public Optional<byte[]> findObject(ObjectKey key) throws IOException {
      injectFault();
      return Optional.ofNullable(objects.get(key.path())).map(byte[]::clone);
    }

    @Override
    public byte[] readRange(ObjectKey key, ByteRange range) throws IOException {
      byte[] content =
          findObject(key).orElseThrow(() -> new IOException(key.path() + " is missing"));
      int start = (int) Math.min(range.offset(), content.length);
      int end = (int) Math.min(range.offset() + range.byteCount(), content.length);
      return range.requireComplete(Arrays.copyOfRange(content, start, end), key.path());
    }

    @Override
    public List<ObjectKey> listObjects(ObjectKey parent) throws IOException {
      injectFault();
      String prefix = parent.path() + "/";
      return parent.resolveChildren(
          objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
              .map(path -> path.substring(prefix.length())));
    }

    @Override
    public void deleteObject(ObjectKey key) throws IOException {
      injectFault();
      objects.remove(key.path());
      injectFault();
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
      return url;
    }

    void injectFault() throws IOException {
      if (faulty) {
        simulator.blockedMicros += drawLatencyMicros();
        if (simulator.drawChance(failureProbability)) {
          throw new IOException("Injected failure of url=" + url);
        }
      }
    }
  }
}
