package io.tallystream.worker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.CheckpointCopyCommand;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.worker.TestWorker;
import io.tallystream.worker.TestWorkers;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointStorageTest {
  private static final int FILE_BYTES = 16_384;

  private final TestWorkers cluster =
      new TestWorkers(
          1,
          "abcd",
          Map.of(
              StorageSettings.COPY_PAGE_BYTES, 1_500,
              StorageSettings.LOG_FILE_BYTES, FILE_BYTES,
              StorageSettings.SCRUB_INTERVAL_MILLIS, 1_000));

  @Test
  void storesCheckpointOnExactlyItsHolders() {
    CheckpointRef checkpoint = storeCheckpoint(7, 3, "worker-0", "worker-2", "worker-3");
    cluster.simulator.runFor(500);
    cluster.workers.forEach(worker -> worker.host.cutPower());
    cluster.workers.forEach(TestWorker::restartProcess);
    assertThat(cluster.getWorker(1).getInventory().getCheckpointsList()).isEmpty();
    for (int workerIndex : List.of(0, 2, 3)) {
      assertHoldsExactly(cluster.getWorker(workerIndex), checkpoint);
    }
  }

  @Test
  void neverListsPartialCheckpointAfterCrash() {
    TestWorker holder = cluster.getWorker(1);
    List<Integer> checkpointCounts = new ArrayList<>();
    for (int callCount = 1; callCount <= 30; callCount++) {
      holder.host.crashAtDiskCall(callCount, true);
      CheckpointRef checkpoint = storeCheckpoint(0, callCount, "worker-1");
      cluster.simulator.runFor(7_000); // The offer expires.
      holder.host.getDisk().cancelCrash();
      holder.host.cutPower();
      holder.restartProcess();
      List<CheckpointRef> listed = holder.getInventory().getCheckpointsList();
      listed.forEach(stored -> assertIntact(holder, stored));
      checkpointCounts.add(listed.contains(checkpoint) ? 1 : 0);
      // An interrupted offer is repeated, and would use up the next round's disk calls.
      cluster.simulator.runFor(15_000);
    }
    assertThat(checkpointCounts).contains(0, 1);
  }

  @Test
  void repairsDamagedCheckpointOnCopyOrder() {
    CheckpointRef checkpoint = storeCheckpoint(7, 3, "worker-1", "worker-2");
    cluster.simulator.runFor(500);
    TestWorker holder = cluster.getWorker(1);
    holder.host.getDisk().flipRandomBit(name -> name.startsWith("checkpoint-"));
    cluster.simulator.runFor(3_000);
    assertThat(holder.getInventory().getCheckpointsList()).isEmpty();
    holder.applyCommands(
        StorageCommands.newBuilder()
            .addCheckpointCopies(
                CheckpointCopyCommand.newBuilder()
                    .setCheckpoint(checkpoint)
                    .setSource("worker-2")));
    cluster.simulator.runFor(500);
    assertHoldsExactly(holder, checkpoint);
  }

  @Test
  void boundsDiskUseWhenEachFileKeepsOneLongLivedCheckpoint() {
    TestWorker holder = cluster.getWorker(1);
    List<CheckpointRef> longLived = new ArrayList<>();
    for (int batch = 1; batch <= 400; batch++) {
      CheckpointRef checkpoint = storeCheckpoint(batch, batch, "worker-1");
      cluster.simulator.runFor(300);
      if (batch % 40 == 0) {
        longLived.add(checkpoint);
      } else {
        holder.applyCommands(StorageCommands.newBuilder().addObsoleteCheckpoints(checkpoint));
      }
    }
    cluster.simulator.runFor(2_000);
    assertHoldsExactly(holder, longLived.toArray(CheckpointRef[]::new));
    assertThat(holder.getMetric("checkpoint_log_compactions_total")).isPositive();
    long liveBytes = holder.getMetric("checkpoint_log_bytes");
    assertThat(holder.host.getDisk().getUsedBytes()).isLessThan(2 * liveBytes + 6 * FILE_BYTES);
    holder.host.cutPower();
    holder.restartProcess();
    longLived.forEach(checkpoint -> assertIntact(holder, checkpoint));
  }

  @Test
  void keepsObsoleteImageUntilNoIncrementExtendsIt() {
    TestWorker holder = cluster.getWorker(0);
    List<CheckpointRef> chain = storeChain("worker-0");
    holder.applyCommands(
        StorageCommands.newBuilder().addAllObsoleteCheckpoints(chain.subList(0, 2)));
    assertThat(holder.getInventory().getCheckpointsList()).containsExactly(chain.get(2));
    assertChainIntact(holder, chain);
    holder.applyCommands(StorageCommands.newBuilder().addObsoleteCheckpoints(chain.get(2)));
    cluster.simulator.runFor(1_500);
    assertThat(holder.getMetric("checkpoint_log_bytes")).isZero();
  }

  @Test
  void copiesWholeChainOnCopyOrderAndRecoversIt() {
    List<CheckpointRef> chain = storeChain("worker-0");
    cluster
        .getWorker(0)
        .applyCommands(StorageCommands.newBuilder().addAllObsoleteCheckpoints(chain.subList(0, 2)));
    TestWorker target = cluster.getWorker(1);
    target.applyCommands(
        StorageCommands.newBuilder()
            .addCheckpointCopies(
                CheckpointCopyCommand.newBuilder()
                    .setCheckpoint(chain.get(2))
                    .setSource("worker-0")));
    cluster.simulator.runFor(1_000);
    target.host.cutPower();
    target.restartProcess();
    assertChainIntact(target, chain);
  }

  @Test
  void dropsIncrementsOfDamagedImage() {
    CheckpointRef fullImage = storeCheckpoint(7, 3, "worker-0");
    cluster.simulator.runFor(300);
    TestWorker holder = cluster.getWorker(0);
    holder.host.getDisk().flipRandomBit(name -> name.startsWith("checkpoint-"));
    storeImage(fullImage.toBuilder().setBatch(5).build(), 3, "worker-0");
    cluster.simulator.runFor(8_000);
    assertThat(holder.getInventory().getCheckpointsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsChainAgainAfterReadError(boolean permanent) {
    List<CheckpointRef> chain = storeChain("worker-0");
    storeChain("worker-1");
    TestWorker holder = cluster.getWorker(0);
    List<String> names = holder.host.getDisk().listFiles();
    holder
        .host
        .getDisk()
        .setUnreadablePages((name, pageIndex) -> names.contains(name) && pageIndex == 0);
    cluster.simulator.runFor(3_000);
    assertThat(holder.getInventory().getCheckpointsList()).isEmpty();
    assertThat(holder.getInventory().getUnreadable().getCheckpointsList()).isEqualTo(chain);

    if (permanent) {
      holder.applyCommands(
          StorageCommands.newBuilder()
              .addCheckpointCopies(
                  CheckpointCopyCommand.newBuilder()
                      .setCheckpoint(chain.get(2))
                      .setSource("worker-1")));
    } else {
      holder.host.getDisk().setUnreadablePages((name, pageIndex) -> false);
    }
    cluster.simulator.runFor(3_000);

    assertChainIntact(holder, chain);
    assertThat(holder.getInventory().hasUnreadable()).isFalse();
  }

  @Test
  void neverListsIncrementWithoutItsParent() {
    CheckpointRef increment = CheckpointRef.newBuilder().setBatch(5).build();
    storeImage(increment, 3, "worker-1");
    cluster.simulator.runFor(1_000);
    assertThat(cluster.getWorker(1).getInventory().getCheckpointsList()).isEmpty();
  }

  /** Stores a full image and two increments. */
  private List<CheckpointRef> storeChain(String holder) {
    List<CheckpointRef> chain = new ArrayList<>();
    for (int batch = 10; batch <= 30; batch += 10) {
      chain.add(storeImage(CheckpointRef.newBuilder().setBatch(batch).build(), batch - 10, holder));
      cluster.simulator.runFor(500);
    }
    return chain;
  }

  private CheckpointRef storeCheckpoint(int partition, long batch, String... holders) {
    return storeImage(
        CheckpointRef.newBuilder()
            .setPartition(partition)
            .setBatch(batch)
            .setImageId(-batch)
            .build(),
        0,
        holders);
  }

  private CheckpointRef storeImage(CheckpointRef checkpoint, long parentBatch, String... holders) {
    CheckpointImage image = new CheckpointImage(checkpoint, parentBatch, createChunks(checkpoint));
    cluster
        .getWorker(0)
        .callStorage(
            storage -> {
              storage.storeCheckpoint(image, List.of(holders));
              return checkpoint;
            });
    return checkpoint;
  }

  /** Returns chunks of 0, 400, 800, 1,200 and 1,600 bytes. */
  private static List<ByteSlice> createChunks(CheckpointRef checkpoint) {
    SplittableRandom random = new SplittableRandom(checkpoint.getBatch());
    return IntStream.range(0, 5)
        .mapToObj(index -> new byte[400 * index])
        .peek(random::nextBytes)
        .map(ByteSlice::wrap)
        .toList();
  }

  private static void assertHoldsExactly(TestWorker worker, CheckpointRef... checkpoints) {
    assertThat(worker.getInventory().getCheckpointsList()).containsExactly(checkpoints);
    List.of(checkpoints).forEach(checkpoint -> assertIntact(worker, checkpoint));
  }

  private static void assertIntact(TestWorker worker, CheckpointRef checkpoint) {
    assertChainIntact(worker, List.of(checkpoint));
  }

  private static void assertChainIntact(TestWorker worker, List<CheckpointRef> chain) {
    CheckpointRef latest = chain.get(chain.size() - 1);
    assertThat(worker.readItems(storage -> storage.createCheckpointReader(latest)))
        .map(ByteSlice::asByteBuffer)
        .isEqualTo(
            chain.stream()
                .flatMap(image -> createChunks(image).stream())
                .map(ByteSlice::asByteBuffer)
                .toList());
  }
}
