package io.tallystream.benchmarks.metadata;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.log.RaftMetadataLog;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One process of {@link MetadataLogBenchmark}. It prints a line for each entry that it commits. */
public final class BenchmarkMember implements MetadataLog.StateMachine {
  static final int MEMBER_COUNT = 3;
  static final String COMMIT_PREFIX = "commit ";
  private static final int SNAPSHOT_CHUNK_BYTES = 4 << 20;
  private static final int SNAPSHOT_CHUNK_COUNT = 8;

  private final MetadataLog log;
  private final ByteSlice entry;
  private long epoch;

  private BenchmarkMember(MetadataLog log, int entryBytes) {
    this.log = log;
    this.entry = ByteSlice.wrap(new byte[entryBytes]);
  }

  /** Arguments: member index, data directory, base port, entry bytes, interval milliseconds. */
  public static void main(String[] arguments) throws IOException {
    int basePort = Integer.parseInt(arguments[2]);
    List<NodeSpec> nodes =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(
                index ->
                    new NodeSpec(
                        "coordinator-" + index,
                        Role.COORDINATOR,
                        "domain-" + index,
                        "127.0.0.1",
                        basePort + index,
                        0,
                        0))
            .toList();
    ClusterSpec spec = new ClusterSpec("benchmark", 1, 1000, false, nodes, Map.of());
    String name = nodes.get(Integer.parseInt(arguments[0])).name();
    ProcessEnvironment environment =
        ProcessEnvironment.createForNode(name, Path.of(arguments[1], name), 1);
    environment
        .getEventLoop()
        .execute(
            () -> {
              NetworkMessenger messenger = NetworkMessenger.start(environment, spec, name);
              MetadataLog log = new RaftMetadataLog(environment, spec, name, messenger);
              BenchmarkMember member = new BenchmarkMember(log, Integer.parseInt(arguments[3]));
              log.start(member);
              environment
                  .getEventLoop()
                  .scheduleRepeating(Long.parseLong(arguments[4]), member::appendEntry);
            });
    System.in.readAllBytes(); // Returns when the parent process ends.
  }

  private void appendEntry() {
    if (epoch == 0) {
      return;
    }
    long startNanos = System.nanoTime();
    log.appendEntry(
        entry,
        committed -> {
          if (committed) {
            long latencyMicros = (System.nanoTime() - startNanos) / 1000;
            int laggingCount = log.getStatus().laggingMembers().size();
            System.out.println(COMMIT_PREFIX + epoch + " " + latencyMicros + " " + laggingCount);
          }
        });
  }

  @Override
  public Optional<Runnable> prepareEntry(ByteSlice committedEntry) {
    return Optional.empty();
  }

  @Override
  public void applyEntry(ByteSlice appliedEntry) {}

  @Override
  public Supplier<List<ByteSlice>> captureSnapshot() {
    return () ->
        Collections.nCopies(SNAPSHOT_CHUNK_COUNT, ByteSlice.wrap(new byte[SNAPSHOT_CHUNK_BYTES]));
  }

  @Override
  public Runnable loadSnapshot(List<ByteSlice> chunks) {
    return () -> {};
  }

  @Override
  public void startLeading(long newEpoch) {
    epoch = newEpoch;
    appendEntry();
  }

  @Override
  public void stopLeading() {
    epoch = 0;
  }
}
