package io.tallystream.simulation.differential;

import static org.junit.jupiter.api.Assertions.*;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tallystream.api.data.*;
import io.tallystream.api.sink.*;
import io.tallystream.runtime.log.*;
import java.io.IOException;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares the record log with a collection, under I/O failures and power loss. */
class RecordLogModelTest {
  static final class Recovery implements RecordLog.Visitor {
    final List<Long> numbers = new ArrayList<>();
    final List<RecordLog.Damage> damage = new ArrayList<>();

    @Override
    public void visitRecord(RecordLocation location, ByteSlice payload) {
      numbers.add(payload.asByteBuffer().getLong());
    }

    @Override
    public void handleDamage(RecordLog.Damage range) {
      damage.add(range);
    }
  }

  static ByteSlice createPayload(long number, int length) {
    ByteSlice payload = ByteSlice.wrap(new byte[length]);
    new Random(number).nextBytes(payload.array());
    payload.asByteBuffer().putLong(number);
    return payload;
  }

  @Test
  void keepsSyncedRecords() {
    for (int index = 0; index < 1000; index++) {
      int seed = index;
      assertDoesNotThrow(() -> runLog(seed), "seed=" + seed);
    }
  }

  static void runLog(int seed) {
    Random random = new Random(seed);
    PageCacheDisk disk = new PageCacheDisk(seed);
    disk.failureProbability = 0.01;
    TreeMap<Long, Long> fileIdsByNumber = new TreeMap<>();
    Set<Long> durableNumbers = new TreeSet<>();
    long nextNumber = 0;
    for (int restart = 0; restart < 40; restart++) {
      Recovery recovery = new Recovery();
      try (RecordLog log =
          RecordLog.openLog(
              disk, new RecordLog.Options("log", 1_500, 2), random.nextLong(), recovery)) {
        assertTrue(recovery.numbers.containsAll(durableNumbers), "a durable record is missing");
        assertEquals(List.of(), recovery.damage);
        assertEquals(List.copyOf(new TreeSet<>(recovery.numbers)), recovery.numbers);
        fileIdsByNumber.keySet().retainAll(recovery.numbers);
        durableNumbers.addAll(fileIdsByNumber.keySet());
        for (int count = random.nextInt(60); count > 0; count--) {
          long number = nextNumber++;
          fileIdsByNumber.put(
              number, log.appendRecord(createPayload(number, 8 + 92 * random.nextInt(3))).fileId());
          if (random.nextInt(3) == 0) {
            log.sync();
            durableNumbers.addAll(fileIdsByNumber.keySet());
          }
          if (log.listFileIds().size() > 5) {
            long fileId = log.listFileIds().get(0);
            fileIdsByNumber.values().removeIf(id -> id == fileId);
            durableNumbers.retainAll(fileIdsByNumber.keySet());
            log.deleteFile(fileId);
          }
        }
      } catch (IOException failure) {
        assertEquals("injected", failure.getMessage());
      }
      if (random.nextBoolean()) {
        disk.cutPower();
      }
    }
  }

  @Test
  void refusesWritesAfterFailedAppend() throws IOException {
    PageCacheDisk disk = new PageCacheDisk(1);
    try (RecordLog log = openLargeLog(disk)) {
      disk.capacityBytes = 300;
      List<ByteSlice[]> group =
          LongStream.of(1, 2, 3)
              .mapToObj(number -> new ByteSlice[] {createPayload(number, 100)})
              .toList();
      assertThrows(IOException.class, () -> log.appendRecords(group));
      assertThrows(IOException.class, () -> log.appendRecord(createPayload(4, 100)));
    }
  }

  /** Linux marks the pages of a failed sync clean, so a second sync would succeed without them. */
  @Test
  void refusesWritesAndSyncsAfterFailedSync() throws IOException {
    PageCacheDisk disk = new PageCacheDisk(1);
    try (RecordLog log = openLargeLog(disk)) {
      log.appendRecord(createPayload(1, 100));
      disk.failureProbability = 1;
      assertThrows(IOException.class, log::sync);
      disk.failureProbability = 0;
      assertThrows(IOException.class, log::sync);
      assertThrows(IOException.class, () -> log.appendRecord(createPayload(2, 100)));
    }
  }

  private static RecordLog openLargeLog(PageCacheDisk disk) throws IOException {
    return RecordLog.openLog(disk, new RecordLog.Options("log", 1 << 20, 0), 1, new Recovery());
  }
}
