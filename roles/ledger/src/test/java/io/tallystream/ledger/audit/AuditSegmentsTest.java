package io.tallystream.ledger.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.ledger.store.IndexLog;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.AuditBatchRange;
import io.tallystream.protocol.proto.AuditIndexSegment;
import io.tallystream.protocol.proto.AuditIndexUpdate;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.AuditPage;
import io.tallystream.protocol.proto.AuditPosition;
import io.tallystream.protocol.proto.AuditRepair;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.StoredAuditItem;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.TimelineSnapshot;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An audit store whose heap can index only a tenth of its batches. */
class AuditSegmentsTest {
  private static final int BATCH_COUNT = 3_000;
  private static final int BATCHES_PER_PAGE = 20;

  @TempDir private Path directory;
  private FileSystemDisk disk;
  private long openCount;
  private int rejectInterval = 50;
  private int featureLevel = 5;

  @BeforeEach
  void openDisk() throws IOException {
    disk = FileSystemDisk.openDirectory(directory);
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 20_000})
  void servesEveryRetainedItemAfterARestartAndInACopy(long retentionBytes) throws IOException {
    writeBatches(retentionBytes);
    try (AuditStore store = openStore(0, retentionBytes);
        AuditStore copy = openStore(1, Long.MAX_VALUE)) {
      long firstBatch = store.getFirstBatch();
      assertThat(firstBatch == 0).isEqualTo(retentionBytes == Long.MAX_VALUE);
      assertThat(firstBatch).isLessThan(BATCH_COUNT - 500);
      while (copy.getPosition().getBatch() < BATCH_COUNT) {
        copy.appendPage(store.readPage(copy.getPosition(), 300));
      }
      List<AuditItem> expected = listItems(1, BATCH_COUNT);
      expected.removeIf(
          item ->
              item.getBatch() < firstBatch
                  && item.getKindValue() >= AuditItem.Kind.CHECKPOINT_VALUE);
      assertThat(readItems(store)).isEqualTo(expected);
      assertThat(readItems(copy)).isEqualTo(expected);
      for (long batch = BATCH_COUNT; batch > 0; batch--) {
        assertThat(copy.findFinalRowBatch(batch)).isEqualTo(batch - batch % 7);
      }
    }
  }

  @Test
  void retainsEveryBatchIfEachHasARejectedRecord() throws IOException {
    rejectInterval = 1;
    writeBatches(Long.MAX_VALUE);
    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      assertThat(store.getFirstBatch()).isZero();
      assertThat(readItems(store)).isEqualTo(listItems(1, BATCH_COUNT));
    }
    try (IndexLog log = openIndexLog()) {
      assertThat(
              readIndex(log).getAddedItemsList().stream().map(StoredAuditItem::getBatch).distinct())
          .hasSizeLessThan(BATCH_COUNT / 10);
    }
  }

  @Test
  void storesNoRejectSegmentBelowFeatureLevel5() throws IOException {
    rejectInterval = 1;
    featureLevel = 4;
    writeBatches(Long.MAX_VALUE);
    try (IndexLog log = openIndexLog()) {
      assertThat(readIndex(log).getRejectSegmentsList()).isEmpty();
    }
  }

  /** Store 1 has no heap limit, and so keeps every reject in its heap. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 20_000})
  void rejectSegmentsChangeNoAnswerWhileRejectsAreCarried(long retentionBytes) throws IOException {
    rejectInterval = 1;
    Random random = new Random(1);
    for (long endBatch = 500; endBatch <= BATCH_COUNT; endBatch += 500) {
      try (AuditStore store = openStore(0, retentionBytes);
          AuditStore expected = openStore(1, retentionBytes)) {
        store.limitIndexToHeap(4L * 330 * 1_000, 1);
        for (long batch = endBatch - 500 + BATCHES_PER_PAGE;
            batch <= endBatch;
            batch += BATCHES_PER_PAGE) {
          List<AuditItem> items = listItems(batch - BATCHES_PER_PAGE + 1, batch);
          AuditBatchRange.Builder replaced =
              AuditBatchRange.newBuilder().setFirstBatch(expected.findRejectBatch(1));
          for (long source = replaced.getFirstBatch();
              source != 0 && source < batch / 8;
              source = expected.findRejectBatch(source + 1)) {
            replaced.setLastBatch(source).addRejectHashes(expected.hashRejects(source));
          }
          if (replaced.getLastBatch() > 0 && random.nextInt(4) == 0) {
            AuditItem.Builder carried =
                AuditItem.newBuilder().setBatch(batch).setKind(AuditItem.Kind.CARRIED_REJECTS);
            int index = items.size() - 2; // Before the checkpoint and the summary.
            items.add(index, carried.clone().setReplacedBatches(replaced).build());
            items.add(index, carried.setPayload(ByteString.copyFromUtf8("carried")).build());
          }
          for (AuditStore target : List.of(store, expected)) {
            target.appendPage(
                AuditPage.newBuilder()
                    .setStart(target.getPosition())
                    .setEnd(AuditPosition.newBuilder().setBatch(batch))
                    .setCarriedBatch(batch)
                    .addAllItems(items)
                    .build());
          }
        }
        assertThat(readItems(store)).isEqualTo(readItems(expected));
        for (long batch = 0; batch <= endBatch + 1; batch++) {
          assertThat(describeRejects(store, batch)).isEqualTo(describeRejects(expected, batch));
        }
      }
    }
    try (IndexLog log = openIndexLog()) {
      assertThat(readIndex(log).getRejectSegmentsList()).isNotEmpty();
    }
  }

  private static List<Object> describeRejects(AuditStore store, long batch) throws IOException {
    AuditPage page = store.readPage(AuditPosition.newBuilder().setBatch(batch).build(), 0);
    return List.of(
        store.findRejectBatch(batch),
        store.sumRejectBytes(batch),
        store.hashRejects(batch),
        store.areRejectsCarried(batch),
        store.listRejectItems(batch, true, true).size(),
        page.getFirstRejectBatch(),
        page.getRejectHash());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void truncatesWithinASegment(int batchesPerReject) throws IOException {
    rejectInterval = batchesPerReject;
    writeBatches(Long.MAX_VALUE);
    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      store.truncateBatches(
          AuditTruncation.newBuilder()
              .setLastMark(store.getPosition().getMark())
              .setLoggedBatch(700)
              .setTimeline(
                  TimelineSnapshot.newBuilder()
                      .addBranches(TimelineBranch.newBuilder().setLastBatch(700)))
              .build());
    }
    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      assertThat(readItems(store)).isEqualTo(listItems(1, 700));
    }
  }

  @ParameterizedTest
  @CsvSource({"50, final-rows, FINAL_ROWS", "1, rejects, REJECTS"})
  void repairsAnItemOfASegment(int batchesPerReject, String logName, String kind)
      throws IOException {
    rejectInterval = batchesPerReject;
    writeBatches(Long.MAX_VALUE);
    for (String name : disk.listFiles()) {
      if (name.contains(logName)) {
        Path file = directory.resolve(name);
        Files.writeString(
            file,
            Files.readString(file, ISO_8859_1).replace(kind + " 70;", kind + " 71;"),
            ISO_8859_1);
      }
    }
    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      List<AuditRepair> requests = store.getScrubber().verifyItems(0);
      assertThat(requests).hasSize(1);
      store
          .getScrubber()
          .handleRepair(
              "peer",
              requests.get(0).toBuilder()
                  .setPayload(ByteString.copyFromUtf8(kind + " 70;"))
                  .build(),
              holders -> false);
    }
    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      assertThat(readItems(store)).isEqualTo(listItems(1, BATCH_COUNT));
    }
  }

  @Test
  void keepsItsItemsAfterStoringASegmentWithoutItems() throws IOException {
    // The item that ends a carrying of rejects outlives its batch, and no segment takes it.
    List<AuditItem> items = listItems(2, 200);
    items.add(
        0,
        AuditItem.newBuilder()
            .setBatch(1)
            .setKind(AuditItem.Kind.CARRIED_REJECTS)
            .setReplacedBatches(AuditBatchRange.getDefaultInstance())
            .build());
    List<AuditItem> expected;
    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      store.appendPage(
          AuditPage.newBuilder()
              .setFirstBatch(4)
              .setEnd(AuditPosition.newBuilder().setBatch(200))
              .addAllItems(items)
              .build());
      expected = readItems(store);
    }

    try (IndexLog log = openIndexLog()) {
      assertThat(readIndex(log).getSegmentsList())
          .singleElement()
          .satisfies(segment -> assertThat(segment.getExpirableFileIdsList()).isEmpty());
    }
    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      assertThat(readItems(store)).isNotEmpty().isEqualTo(expected);
    }
  }

  @Test
  void ignoresTheFileIdThatRelease040ListsForASegmentWithoutItems() throws IOException {
    writeBatches(Long.MAX_VALUE);
    try (IndexLog log = openIndexLog()) {
      log.writeImage(
          readIndex(log).toBuilder()
              .addSegments(
                  AuditIndexSegment.newBuilder()
                      .setStartBatch(-1)
                      .setEndBatch(0)
                      .addExpirableFileIds(0))
              .build());
    }

    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      assertThat(readItems(store)).isEqualTo(listItems(1, BATCH_COUNT));
    }
  }

  @Test
  void keepsADamagedCopyThatCanBePutBack() throws IOException {
    writeBatches(Long.MAX_VALUE);
    String lostName = listFiles("audit-0-batches").get(0);
    disk.renameFile(lostName, "lost");
    for (int startCount = 0; startCount < 2; startCount++) {
      try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
        assertThat(readItems(store)).isEmpty();
      }
    }

    for (String name : listFiles("audit-0-")) {
      if (!name.contains("-damaged-")) {
        disk.deleteFile(name);
      }
    }
    for (String name : listFiles("audit-0-")) {
      disk.renameFile(name, name.replace("-damaged-3000", ""));
    }
    disk.renameFile("lost", lostName);

    try (AuditStore store = openStore(0, Long.MAX_VALUE)) {
      assertThat(readItems(store)).isEqualTo(listItems(1, BATCH_COUNT));
    }
  }

  @Test
  void deletesADamagedCopyOnceItIsReplaced() throws IOException {
    writeBatches(Long.MAX_VALUE);
    disk.deleteFile(listFiles("audit-0-rejects").get(0));
    openStore(0, Long.MAX_VALUE).close();
    assertThat(listFiles("audit-0-damaged-3000-")).isNotEmpty();

    writeBatches(Long.MAX_VALUE);

    assertThat(listFiles("audit-0-damaged-")).isEmpty();
  }

  private List<String> listFiles(String prefix) throws IOException {
    return disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private IndexLog openIndexLog() throws IOException {
    return new IndexLog(
        new StoreContext(disk, new Metrics(), 16 << 10, ++openCount), "audit-0-index");
  }

  private static AuditIndexUpdate readIndex(IndexLog log) throws IOException {
    AuditIndex index = new AuditIndex();
    for (ByteSlice record : log.takeRecoveredRecords()) {
      index.applyUpdate(ByteStrings.parseMessage(AuditIndexUpdate.parser(), record));
    }
    return index.toImage();
  }

  private AuditStore openStore(int shardIndex, long retentionBytes) throws IOException {
    AuditStore store =
        AuditStore.openStore(
            new StoreContext(disk, new Metrics(), 16 << 10, ++openCount),
            shardIndex,
            retentionBytes);
    store.setFeatureLevel(() -> featureLevel);
    return store;
  }

  private void writeBatches(long retentionBytes) throws IOException {
    try (AuditStore store = openStore(0, retentionBytes)) {
      store.limitIndexToHeap(4L * 330 * BATCH_COUNT / 10, 1);
      for (long batch = BATCHES_PER_PAGE; batch <= BATCH_COUNT; batch += BATCHES_PER_PAGE) {
        store.appendPage(
            AuditPage.newBuilder()
                .setStart(store.getPosition())
                .setEnd(AuditPosition.newBuilder().setBatch(batch))
                .addAllItems(listItems(batch - BATCHES_PER_PAGE + 1, batch))
                .build());
      }
    }
  }

  private static List<AuditItem> readItems(AuditStore store) throws IOException {
    return store.readPage(AuditPosition.getDefaultInstance(), Long.MAX_VALUE).getItemsList();
  }

  private List<AuditItem> listItems(long firstBatch, long lastBatch) {
    SortedMap<AuditItem.Kind, Integer> intervals =
        new TreeMap<>(
            Map.of(
                AuditItem.Kind.FINAL_ROWS,
                7,
                AuditItem.Kind.REJECTS,
                rejectInterval,
                AuditItem.Kind.CHECKPOINT,
                4));
    List<AuditItem> items = new ArrayList<>();
    for (long batch = firstBatch; batch <= lastBatch; batch++) {
      AuditItem.Builder item = AuditItem.newBuilder().setBatch(batch);
      for (Map.Entry<AuditItem.Kind, Integer> interval : intervals.entrySet()) {
        if (batch % interval.getValue() == 0) {
          items.add(
              item.setKind(interval.getKey())
                  .setPayload(ByteString.copyFromUtf8(interval.getKey().name() + " " + batch + ";"))
                  .build());
        }
      }
      BatchSummary summary =
          BatchSummary.newBuilder().setMark(TimelineMark.newBuilder().setBatch(batch)).build();
      items.add(item.setKind(AuditItem.Kind.SUMMARY).setPayload(summary.toByteString()).build());
    }
    return items;
  }
}
