package io.tallystream.worker.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BlockCopyCommand;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.CopyQuery;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RunPage;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageMessage;
import io.tallystream.protocol.site.SiteMessage.Acknowledgement;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.worker.TestSite;
import io.tallystream.worker.TestWorker;
import io.tallystream.worker.TestWorkers;
import io.tallystream.worker.context.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockStorageTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesRunsInPagesFromMemoryOrDisk(boolean restarted) {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of(StorageSettings.RUN_PAGE_BYTES, 40));
    cluster.connectSite(0).sendAcknowledgedFrames(10, 5);
    TestWorker holder = cluster.getWorker(1);
    if (restarted) {
      holder.host.killProcess();
      holder.restartProcess();
    }
    BlockInterval.Builder request = holder.getInventory().getBlocks(0).toBuilder().setEnd(99);
    List<Long> firstSequences = new ArrayList<>();
    for (int pollIndex = 0; pollIndex < 20; pollIndex++) {
      for (RunPage page :
          holder
              .applyCommands(StorageCommands.newBuilder().addRunRequests(request))
              .getRunPagesList()) {
        assertThat(page.getBlockRunsCount()).isLessThan(5);
        assertThat(page.getBlocks().getStart()).isEqualTo(request.getStart());
        page.getBlockRunsList().stream()
            .map(RunList::decodeRuns)
            .peek(runs -> assertThat(runs.getMaxEventTime(0)).isEqualTo(1_004))
            .forEach(runs -> firstSequences.add(runs.getFirstSequence(0)));
        request.setStart(page.getBlocks().getEnd());
      }
      cluster.simulator.runFor(100);
    }
    assertThat(firstSequences)
        .isEqualTo(LongStream.range(0, 10).map(index -> 5 * index).boxed().toList());
    assertThat(holder.getMetric("run_page_loads_total") > 0).isEqualTo(restarted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"summary", "block"})
  void recoversFromSummariesAndSurvivesDamageTo(String filePrefix) {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "a",
            Map.of(
                StorageSettings.LOG_FILE_BYTES, 40_000, StorageSettings.RETAINED_BLOCK_BYTES, 0));
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(20, 2_000);
    cluster.simulator.runFor(1_000);
    TestWorker worker = cluster.getWorker(0);
    worker.host.cutPower();
    List<String> names =
        worker.host.getDisk().listFiles().stream()
            .filter(name -> name.startsWith(filePrefix))
            .toList();
    worker.host.getDisk().flipRandomBit(names.get(0)::equals);
    worker.restartProcess();
    assertThat(worker.getMetric("block_log_summaries_loaded_total")).isGreaterThan(5);
    assertThat(worker.getInventory().getBlocksList()).extracting("end").containsExactly(20L);

    cluster.simulator.runFor(7_000);
    assertThat(worker.readAllBlocks()).hasSize(filePrefix.equals("summary") ? 20 : 19);
    worker.releaseAllBlocks();
    cluster.simulator.runFor(2_000);
    assertThat(worker.host.getDisk().listFiles()).noneMatch(name -> name.startsWith("summary"));
  }

  @Test
  void acknowledgesNoBlockThatWasDamagedInTheReceiversMemory() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.messageFaults.addSendListener(damageFirstBlock());
    List<Throwable> haltCauses = new ArrayList<>();
    cluster.getWorker(0).host.setHaltHandler(haltCauses::add);
    TestSite site = cluster.connectSite(0);

    long requestId = site.sendNextFrame(5);
    cluster.simulator.runFor(1_000);

    assertThat(site.hasAnswer(requestId)).isFalse();
    assertThat(haltCauses).singleElement().asString().contains("damaged in this worker's memory");
    cluster.getWorker(0).restartProcess();
    assertThat(cluster.workers).allSatisfy(worker -> assertThat(worker.readAllRows()).isEmpty());
  }

  @Test
  void dropsBlockThatWasDamagedBeforeTheLogsChecksum() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    TestWorker replica = cluster.getWorker(1);
    Consumer<Message> damage = damageFirstBlock();
    cluster.messageFaults.addDeliveryListener(
        message ->
            replica.host.getEnvironment().getEventLoop().execute(() -> damage.accept(message)));
    cluster.connectSite(0).sendAcknowledgedFrames(1, 5);

    assertThatThrownBy(replica::readAllBlocks).hasMessageContaining("does not match its checksum");
    cluster.simulator.runFor(100);
    assertThat(replica.getInventory().getBlocksList()).isEmpty();
  }

  private static Consumer<Message> damageFirstBlock() {
    AtomicBoolean damaged = new AtomicBoolean();
    return message -> {
      StorageMessage storage = message.envelope().getStorage();
      if (storage.hasReplicateBlock() && !damaged.getAndSet(true)) {
        ByteSlice block = ByteStrings.toSlice(storage.getReplicateBlock().getBlock());
        block.array()[block.offset() + block.length() - 1] ^= 1;
      }
    };
  }

  @Test
  void releasesExactlyTheOrderedBlocks() {
    TestWorkers cluster = new TestWorkers(1, "a", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(6, 1);
    TestWorker worker = cluster.getWorker(0);
    BlockInterval all = worker.getInventory().getBlocks(0);
    worker.applyCommands(
        StorageCommands.newBuilder().addReleasedBlocks(all.toBuilder().setStart(2).setEnd(4)));
    assertThat(worker.readAllRows()).extracting("sequence").containsExactly(0L, 1L, 4L, 5L);
    assertThatThrownBy(() -> worker.readItems(storage -> storage.createBlockReader(all)))
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("Block 2 ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesInputAtBoundAndResumesAfterRelease(boolean boundedByDisk) {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "abc",
            Map.of(
                StorageSettings.MAX_LOG_BYTES, boundedByDisk ? 1 << 30 : 100_000,
                StorageSettings.DISK_RESERVE_BYTES, 50_000,
                StorageSettings.LOG_FILE_BYTES, 8_192));
    if (boundedByDisk) {
      cluster.workers.forEach(worker -> worker.host.getDisk().setCapacityBytes(150_000));
      cluster.simulator.runFor(1_000);
    }
    TestSite site = cluster.connectSite(0);
    for (int round = 0; round < 3; round++) {
      int frameCount = 0;
      while (site.waitForAnswer(site.sendNextFrame(200), 1_000) instanceof Acknowledgement) {
        frameCount++;
      }
      assertThat(frameCount).isBetween(30, 70);
      assertThat(site.answers).last().isInstanceOf(RetryLater.class);
      assertThat(cluster.getWorker(0).getInventory().getLogUsagePercent()).isEqualTo(100);
      cluster.simulator.runFor(100);
      cluster.workers.forEach(TestWorker::releaseAllBlocks);
      cluster.simulator.runFor(3_000);
      assertThat(cluster.getWorker(0).getInventory().getLogUsagePercent()).isZero();
    }
  }

  @Test
  void storesACheckpointAsLargeAsTheLogThatFilledTheDisk() {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "a",
            Map.of(
                StorageSettings.DISK_RESERVE_BYTES, 50_000, StorageSettings.LOG_FILE_BYTES, 8_192));
    TestWorker worker = cluster.getWorker(0);
    worker.host.getDisk().setCapacityBytes(500_000);
    cluster.simulator.runFor(1_000);
    TestSite site = cluster.connectSite(0);
    while (site.waitForAnswer(site.sendNextFrame(200), 1_000) instanceof Acknowledgement) {
      cluster.simulator.runFor(1);
    }
    assertThat(site.answers).last().isInstanceOf(RetryLater.class);
    int logBytes = (int) worker.getMetric("block_log_bytes");
    assertThat(logBytes).isGreaterThan(150_000);
    CheckpointRef checkpoint = CheckpointRef.newBuilder().setBatch(1).build();
    List<ByteSlice> chunks = Collections.nCopies(logBytes / 4_000, ByteSlice.wrap(new byte[4_000]));

    worker.callStorage(
        storage -> {
          storage.storeCheckpoint(new CheckpointImage(checkpoint, 0, chunks), List.of("worker-0"));
          return checkpoint;
        });
    cluster.simulator.runFor(3_000);

    assertThat(worker.getInventory().getCheckpointsList()).containsExactly(checkpoint);
  }

  @Test
  void copiesMissingBlocksAtPacedRateDespiteMessageFaults() {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "abcd",
            Map.of(
                StorageSettings.COPY_PAGE_BYTES, 2_000,
                StorageSettings.REPAIR_BYTES_PER_SECOND, 10_000));
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(40, 100);
    cluster.simulator.runFor(100);
    BlockInterval blocks = cluster.getWorker(1).getInventory().getBlocks(0);
    TestWorker target = cluster.getWorker(3);
    StorageCommands.Builder commands =
        StorageCommands.newBuilder()
            .addBlockCopies(BlockCopyCommand.newBuilder().setBlocks(blocks).setSource("worker-1"));
    cluster.messageFaults.setRandomFaults(0.2, 300);
    int pollCount = 0;
    while (!target.applyCommands(commands).getBlocksList().equals(List.of(blocks))) {
      assertThat(++pollCount).isLessThan(600);
      cluster.simulator.runFor(100);
    }
    assertThat(target.readAllRows()).isEqualTo(site.acknowledgedRows);
    long blockBytes = Transfer.sumLengths(target.readAllBlocks());
    assertThat(target.getMetric("block_repaired_bytes_total")).isEqualTo(blockBytes);
    assertThat(pollCount * 100L).isGreaterThan((blockBytes - 3_000) / 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"scrub", "read", "recovery"})
  void dropsOnlyDamagedBlockFromInventory(String detector) {
    int scrubIntervalMillis = detector.equals("scrub") ? 1_000 : 1_000_000;
    TestWorkers cluster =
        new TestWorkers(
            1, "ab", Map.of(StorageSettings.SCRUB_INTERVAL_MILLIS, scrubIntervalMillis));
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(10, 2_000);
    TestWorker replica = cluster.getWorker(1);
    assertThat(replica.host.getDisk().flipRandomBit(name -> name.startsWith("block-"))).isTrue();
    if (detector.equals("read")) {
      assertThatThrownBy(replica::readAllRows).hasCauseInstanceOf(IOException.class);
    } else if (detector.equals("recovery")) {
      replica.host.killProcess();
      replica.restartProcess();
    }
    cluster.simulator.runFor(3_000);
    assertThat(replica.getMetric("block_log_damage_total")).isEqualTo(1);
    assertThat(site.acknowledgedRows).containsAll(replica.readAllRows().subList(0, 10));
    assertThat(replica.readAllRows()).hasSize(18_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void countsDamageInLastGroupOfIdleLog(long seed) {
    TestWorkers cluster = new TestWorkers(seed, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(1, 2_000);
    cluster.simulator.runFor(2_000);
    TestWorker replica = cluster.getWorker(1);

    replica.host.cutPower();
    assertThat(replica.host.getDisk().flipRandomBit(name -> name.startsWith("block-"), 1, 3))
        .isTrue();
    replica.restartProcess();

    assertThat(replica.getMetric("block_log_damage_total")).isEqualTo(1);
  }

  /** No marker follows that group, so its damage equals a torn write. */
  @Test
  void dropsDamagedLastGroupBeforePowerLossWithoutCountingIt() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(1, 2_000);
    TestWorker replica = cluster.getWorker(1);
    assertThat(replica.getInventory().getBlocksList()).isNotEmpty();

    replica.host.cutPower();
    assertThat(replica.host.getDisk().flipRandomBit(name -> name.startsWith("block-"), 1, 3))
        .isTrue();
    replica.restartProcess();

    assertThat(replica.getInventory().getBlocksList()).isEmpty();
    assertThat(replica.getMetric("block_log_damage_total")).isZero();
    assertThat(cluster.getWorker(0).readAllRows()).hasSize(2_000);
  }

  @Test
  void findsOriginalWhoseReadFailedDuringAnEarlierSearch() {
    TestWorkers cluster = new TestWorkers(1, "ab", Map.of());
    cluster.connectSite(0).sendAcknowledgedFrames(1, 10);
    TestWorker worker = cluster.getWorker(0);
    ByteSlice runs = BlockStore.copyRuns(worker.readAllBlocks().get(0));
    worker.releaseAllBlocks();

    worker.host.getDisk().setUnreadablePages((name, pageIndex) -> true);
    assertThat(findCopies(cluster, runs)).isEmpty();
    worker.host.getDisk().setUnreadablePages((name, pageIndex) -> false);
    cluster.simulator.runFor(5_000);

    assertThat(worker.getInventory().getRetainedBlocksList()).hasSize(1);
    assertThat(findCopies(cluster, runs)).hasSize(1);
  }

  /** Searches worker 0, with worker 1 in the role of the leader. */
  private static List<FrameRange> findCopies(TestWorkers cluster, ByteSlice runs) {
    List<FrameRange> copies = new ArrayList<>();
    cluster.messageFaults.addInterceptor(message -> message.envelope().hasResendReport());
    cluster.messageFaults.addSendListener(
        message -> {
          if (message.envelope().hasResendReport()) {
            copies.addAll(
                FrameRange.decodeRanges(message.envelope().getResendReport().getCopies()));
          }
        });
    CopyQuery.Builder query =
        CopyQuery.newBuilder().setRuns(ByteStrings.wrapSlice(runs)).setExhaustive(true);
    cluster.messageFaults.deliverMessage(
        new Message(
            cluster.getWorker(1).node.name(),
            cluster.getWorker(0).node.name(),
            Envelope.newBuilder().setCopyQuery(query).build()));
    cluster.simulator.runFor(1_000);
    return copies;
  }

  @Test
  void retainsReleasedBlocksWithinBudgetAndAcrossRestartWithoutRefusingInput() {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "a",
            Map.of(
                StorageSettings.MAX_LOG_BYTES, 50_000,
                StorageSettings.RETAINED_BLOCK_BYTES, 200_000,
                StorageSettings.LOG_FILE_BYTES, 8_192));
    TestWorker worker = cluster.getWorker(0);
    TestSite site = cluster.connectSite(0);
    for (int round = 0; round < 20; round++) {
      site.sendAcknowledgedFrames(10, 200);
      worker.releaseAllBlocks();
    }
    cluster.simulator.runFor(3_000);
    assertThat(worker.getMetric("retained_block_bytes")).isBetween(195_000L, 200_000L);
    assertThat(worker.getMetric("block_log_deleted_files_total")).isGreaterThan(10);

    worker.host.cutPower();
    worker.restartProcess();
    cluster.simulator.runFor(1_000);
    assertThat(worker.getMetric("retained_block_bytes")).isBetween(195_000L, 200_000L);
    cluster.connectSite(0).sendAcknowledgedFrames(10, 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresReleasesOfAbandonedTimelineAtRestart(boolean rewritesList) {
    TestWorkers cluster = new TestWorkers(1, "a", Map.of(StorageSettings.MAX_LOG_BYTES, 50_000));
    TestWorker worker = cluster.getWorker(0);
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(10, 200);
    List<BlockInterval> expectedBlocks = worker.getInventory().getBlocksList();
    worker.releaseAllBlocks();
    cluster.simulator.runFor(3_000);

    worker.resolveFork(1);
    if (rewritesList) {
      site.sendAcknowledgedFrames(10, 200);
      worker.releaseAllBlocks();
    }
    cluster.simulator.runFor(3_000);
    worker.host.cutPower();
    worker.restartProcess();

    assertThat(worker.getInventory().getBlocksList()).isEqualTo(expectedBlocks);
  }

  @Test
  void keepsTheReleaseOrderOfRepairedBlocksAcrossRestart() {
    TestWorkers cluster =
        new TestWorkers(1, "abcd", Map.of(StorageSettings.RETAINED_BLOCK_BYTES, 200_000));
    TestWorker target = cluster.getWorker(3);
    for (int writerIndex : List.of(0, 3)) {
      cluster.connectSite(writerIndex).sendAcknowledgedFrames(80, 200);
      cluster.simulator.runFor(100);
      cluster.workers.forEach(TestWorker::releaseAllBlocks);
      cluster.simulator.runFor(10_000);
    }
    BlockInterval olderBlocks = cluster.getWorker(2).getInventory().getRetainedBlocks(0);
    BlockInterval newerBlocks = target.getInventory().getRetainedBlocks(0);
    target.applyCommands(
        StorageCommands.newBuilder()
            .addRetainedBlockCopies(
                BlockCopyCommand.newBuilder().setBlocks(olderBlocks).setSource("worker-2")));
    cluster.simulator.runFor(3_000);

    target.host.cutPower();
    target.restartProcess();
    cluster.simulator.runFor(1_000);
    cluster.connectSite(3).sendAcknowledgedFrames(10, 200);
    target.releaseAllBlocks();
    cluster.simulator.runFor(3_000);

    assertThat(target.getInventory().getExpiredBlocksList())
        .extracting(BlockInterval::getSegment)
        .containsExactly(olderBlocks.getSegment());
    assertThat(target.getInventory().getRetainedBlocksList()).contains(newerBlocks);
  }

  @Test
  void repairsTheNewestRetainedBlocksAndDeletesThemBeforeItsOwn() {
    TestWorkers cluster =
        new TestWorkers(1, "abcd", Map.of(StorageSettings.RETAINED_BLOCK_BYTES, 200_000));
    cluster.connectSite(0).sendAcknowledgedFrames(80, 200);
    cluster.simulator.runFor(100);
    BlockInterval repaired = cluster.getWorker(2).getInventory().getBlocks(0);
    TestWorker target = cluster.getWorker(3);
    cluster.connectSite(3).sendAcknowledgedFrames(80, 200);
    cluster.simulator.runFor(100);
    BlockInterval own = target.getInventory().getBlocks(0);
    cluster.workers.forEach(TestWorker::releaseAllBlocks);

    target.applyCommands(
        StorageCommands.newBuilder()
            .addRetainedBlockCopies(
                BlockCopyCommand.newBuilder().setBlocks(repaired).setSource("worker-2")));
    cluster.simulator.runFor(3_000);

    assertThat(target.getInventory().getBlocksList()).isEmpty();
    assertThat(target.getInventory().getHasRetentionCapacity()).isFalse();
    assertThat(target.getInventory().getRetainedBlocksList())
        .hasSize(2)
        .contains(own)
        .doesNotContain(repaired)
        .allMatch(blocks -> blocks.getEnd() == 80);
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, false",
    "false, false, false",
    "true, true, false",
    "false, true, false",
    "false, false, true"
  })
  void keepsTheNewerBlocksWhenCopyingAtTheRetentionLimit(
      boolean copyIsNewer, boolean restarts, boolean hasShortPages) {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "abcd",
            Map.of(
                StorageSettings.RETAINED_BLOCK_BYTES,
                100_000,
                StorageSettings.MAX_LOG_BYTES,
                500_000,
                StorageSettings.COPY_PAGE_BYTES,
                hasShortPages ? 1 : (int) StorageSettings.COPY_PAGE_BYTES.defaultValue()));
    TestWorker source = cluster.getWorker(2);
    TestWorker target = cluster.getWorker(3);
    // Of these two workers, only source stores the blocks of worker 0, and only target its own.
    for (int writerIndex : copyIsNewer ? List.of(3, 0) : List.of(0, 3)) {
      cluster.connectSite(writerIndex).sendAcknowledgedFrames(writerIndex == 3 ? 100 : 20, 200);
      cluster.simulator.runFor(100);
      cluster.workers.forEach(TestWorker::releaseAllBlocks);
      cluster.simulator.runFor(10_000);
    }
    BlockInterval copied = source.getInventory().getRetainedBlocks(0);
    if (restarts) {
      cluster.connectSite(3).sendAcknowledgedFrames(20, 200);
      target.releaseAllBlocks();
      cluster.simulator.runFor(3_000);
      target.host.cutPower();
      target.restartProcess();
      cluster.simulator.runFor(1_000);
    }
    assertThat(target.getInventory().getHasRetentionCapacity()).isFalse();

    target.applyCommands(
        StorageCommands.newBuilder()
            .addRetainedBlockCopies(
                BlockCopyCommand.newBuilder()
                    .setBlocks(copied)
                    .setSource("worker-2")
                    .setEvictsOlderBlocks(true)));
    cluster.simulator.runFor(3_000);

    assertThat(
            copyIsNewer
                ? target.getInventory().getRetainedBlocksList()
                : target.getInventory().getExpiredBlocksList())
        .contains(copied);
    assertThat(target.getMetric("retained_block_bytes")).isBetween(95_000L, 100_000L);
  }

  @Test
  void repairsBlocksThatADiskShortageDeletedOnceTheSpaceIsBack() {
    TestWorkers cluster =
        new TestWorkers(1, "abc", Map.of(StorageSettings.DISK_RESERVE_BYTES, 1_000_000));
    TestWorker worker = cluster.getWorker(0);
    cluster.connectSite(0).sendAcknowledgedFrames(20, 200);
    cluster.simulator.runFor(100);
    cluster.workers.forEach(TestWorker::releaseAllBlocks);
    BlockInterval blocks = worker.getInventory().getRetainedBlocks(0);
    SimulatedDisk disk = worker.host.getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + 1_000_000);
    cluster.simulator.runFor(4_000);
    assertThat(worker.getInventory().getExpiredBlocksList()).containsExactly(blocks);

    disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    cluster.simulator.runFor(4_000);
    worker.applyCommands(
        StorageCommands.newBuilder()
            .addRetainedBlockCopies(
                BlockCopyCommand.newBuilder().setBlocks(blocks).setSource("worker-2")));
    cluster.simulator.runFor(3_000);

    assertThat(worker.getInventory().getExpiredBlocksList()).isEmpty();
    assertThat(worker.getInventory().getRetainedBlocksList()).containsExactly(blocks);
  }

  @Test
  void repairsBlocksThatASmallCapacityDecreaseDeletedOnceTheCapacityIsStable() {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "a",
            Map.of(
                StorageSettings.DISK_RESERVE_BYTES, 50_000, StorageSettings.LOG_FILE_BYTES, 8_192));
    TestWorker worker = cluster.getWorker(0);
    cluster.connectSite(0).sendAcknowledgedFrames(400, 200);
    worker.releaseAllBlocks();
    cluster.simulator.runFor(3_000);
    long retainedBytes = worker.getMetric("retained_block_bytes");
    SimulatedDisk disk = worker.host.getDisk();
    long reducedBytes = disk.getUsedBytes() + 100_000 + retainedBytes / 4;
    disk.setCapacityBytes(reducedBytes);
    cluster.simulator.runFor(5_000);
    disk.setCapacityBytes(reducedBytes + retainedBytes / 4);
    cluster.simulator.runFor(60_000);
    assertThat(worker.getInventory().getExpiredBlocksList()).isNotEmpty();

    cluster.simulator.runFor(250_000);

    assertThat(worker.getInventory().getExpiredBlocksList()).isEmpty();
    assertThat(worker.getInventory().getHasRetentionCapacity()).isTrue();
  }

  @Test
  void reportsTheRecentExpiriesOfAllSegments() {
    TestWorkers cluster = new TestWorkers(1, "a", Map.of(StorageSettings.RETAINED_BLOCK_BYTES, 0));
    TestWorker worker = cluster.getWorker(0);
    int segmentCount = 20;
    for (int index = 0; index < segmentCount; index++) {
      cluster.connectSite(0).sendAcknowledgedFrames(1, 10);
      worker.host.cutPower();
      worker.restartProcess();
      cluster.simulator.runFor(1_000);
    }
    worker.releaseAllBlocks();
    cluster.simulator.runFor(3_000);

    assertThat(worker.getInventory().getExpiredBlocksList()).hasSize(segmentCount);
  }

  @Test
  void keepsSomeRetainedBlocksWhenFreeSpaceDipsBelowTheReserve() {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "a",
            Map.of(
                StorageSettings.DISK_RESERVE_BYTES, 50_000, StorageSettings.LOG_FILE_BYTES, 8_192));
    TestWorker worker = cluster.getWorker(0);
    cluster.connectSite(0).sendAcknowledgedFrames(400, 200);
    worker.releaseAllBlocks();
    cluster.simulator.runFor(3_000);
    long retainedBytes = worker.getMetric("retained_block_bytes");

    worker.host.getDisk().setCapacityBytes(retainedBytes + 90_000);
    cluster.simulator.runFor(5_000);

    assertThat(worker.getMetric("retained_block_bytes"))
        .isBetween(retainedBytes / 4, retainedBytes * 3 / 4);
    cluster.connectSite(0).sendAcknowledgedFrames(10, 200);
  }

  @Test
  void keepsBlocksThroughReadErrors() {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "a",
            Map.of(
                StorageSettings.SCRUB_INTERVAL_MILLIS,
                1_000,
                StorageSettings.LOG_FILE_BYTES,
                40_000));
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(0);

    worker.host.getDisk().setUnreadablePages((name, pageIndex) -> true);
    cluster.simulator.runFor(5_000);
    assertThat(worker.getInventory().getBlocksList()).isEmpty();
    worker.host.getDisk().setUnreadablePages((name, pageIndex) -> false);
    cluster.simulator.runFor(2_000);

    assertThat(worker.readAllRows()).hasSize(20_000).isEqualTo(site.acknowledgedRows);
    assertThat(worker.getInventory().hasUnreadable()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsBlockOnBadSector(boolean restarted) {
    TestWorkers cluster =
        new TestWorkers(1, "ab", Map.of(StorageSettings.SCRUB_INTERVAL_MILLIS, 1_000));
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(1);
    BlockInterval blocks = worker.getInventory().getBlocks(0);
    List<String> names =
        worker.host.getDisk().listFiles().stream()
            .filter(name -> name.startsWith("block-"))
            .toList();
    worker
        .host
        .getDisk()
        .setUnreadablePages((name, pageIndex) -> names.contains(name) && pageIndex == 0);
    if (restarted) {
      worker.host.killProcess();
      worker.restartProcess();
    }
    cluster.simulator.runFor(5_000);
    assertThat(worker.readAllBlocks()).hasSize(9);
    assertThat(worker.getInventory().getUnreadable().getError()).contains(names.get(0));

    worker.applyCommands(
        StorageCommands.newBuilder()
            .addBlockCopies(BlockCopyCommand.newBuilder().setBlocks(blocks).setSource("worker-0")));
    cluster.simulator.runFor(1_000);

    assertThat(worker.readAllRows()).isEqualTo(site.acknowledgedRows);
    assertThat(worker.getInventory().getUnreadable().getBlocksList()).isEmpty();
    assertThat(worker.getInventory().getUnreadable().getIncompleteScan()).isEqualTo(restarted);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void recoversBlocksThatAnEarlierStartCouldNotRead(int firstUnreadablePage) {
    TestWorkers cluster = new TestWorkers(1, "a", Map.of());
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(10, 2_000);
    TestWorker worker = cluster.getWorker(0);
    worker.host.killProcess();
    worker
        .host
        .getDisk()
        .setUnreadablePages(
            (name, pageIndex) -> name.startsWith("block-") && pageIndex >= firstUnreadablePage);
    worker.restartProcess();
    cluster.simulator.runFor(5_000);
    assertThat(worker.readAllBlocks()).hasSizeLessThan(10);

    worker.host.cutPower();
    worker.host.getDisk().setUnreadablePages((name, pageIndex) -> false);
    worker.restartProcess();

    assertThat(worker.readAllRows()).isEqualTo(site.acknowledgedRows);
  }

  @Test
  void startsRepeatedlyOnFullDisk() {
    TestWorkers cluster = new TestWorkers(1, "a", Map.of());
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames(3, 10);
    TestWorker worker = cluster.getWorker(0);
    worker.host.getDisk().setCapacityBytes(0);

    for (int startCount = 0; startCount < 3; startCount++) {
      worker.host.killProcess();
      worker.restartProcess();
    }

    assertThat(worker.readAllRows()).isEqualTo(site.acknowledgedRows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsOnlyRequiredCopiesWithinTheReserve(boolean spare) {
    TestWorkers cluster =
        new TestWorkers(1, "abcd", Map.of(StorageSettings.DISK_RESERVE_BYTES, 100_000));
    cluster.connectSite(0).sendAcknowledgedFrames(2, 10);
    TestWorker target = cluster.getWorker(3);
    target.host.getDisk().setCapacityBytes(target.host.getDisk().getUsedBytes() + 70_000);
    cluster.simulator.runFor(2_000);

    target.applyCommands(
        StorageCommands.newBuilder()
            .addBlockCopies(
                BlockCopyCommand.newBuilder()
                    .setBlocks(cluster.getWorker(0).getInventory().getBlocks(0))
                    .setSource("worker-0")
                    .setSpare(spare)));
    cluster.simulator.runFor(1_000);

    assertThat(target.readAllBlocks()).hasSize(spare ? 0 : 2);
    assertThat(target.getInventory().getDiskLevel())
        .isEqualTo(DiskLevel.DISK_LEVEL_NO_SPARE_COPIES);
  }

  @Test
  void boundsUnreleasedBlocksByTheHeap() {
    TestWorkers cluster = new TestWorkers(1, "a", Map.of());
    TestWorker worker = cluster.getWorker(0);
    worker.host.setMaxHeapBytes(32 << 20);
    worker.host.killProcess();
    worker.restartProcess();
    TestSite site = cluster.connectSite(0);
    site.sendAcknowledgedFrames((8 << 20) / RetainedBlocks.HEAP_BYTES_PER_BLOCK, 1);

    assertThat(site.waitForAnswer(site.sendNextFrame(1), 1_000)).isInstanceOf(RetryLater.class);
    assertThat(worker.getInventory().getLogUsagePercent()).isEqualTo(100);
    worker.releaseAllBlocks();
    site.sendAcknowledgedFrames(1, 1);
  }

  @Test
  void deletesRetainedBlocksWhenTheDiskFills() {
    TestWorkers cluster =
        new TestWorkers(
            1,
            "a",
            Map.of(
                StorageSettings.DISK_RESERVE_BYTES, 50_000, StorageSettings.LOG_FILE_BYTES, 8_192));
    TestWorker worker = cluster.getWorker(0);
    worker.host.getDisk().setCapacityBytes(500_000);
    TestSite site = cluster.connectSite(0);
    for (int round = 0; round < 100; round++) {
      site.sendAcknowledgedFrames(10, 200);
      worker.releaseAllBlocks();
      cluster.simulator.runFor(500);
    }

    assertThat(worker.getMetric("retained_block_bytes")).isBetween(100_000L, 300_000L);
    assertThat(worker.getMetric("ingest_log_full_deferrals_total")).isZero();
  }
}
