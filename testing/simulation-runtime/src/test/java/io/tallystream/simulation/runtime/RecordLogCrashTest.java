package io.tallystream.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Crashes a writer at random disk calls, during recovery too, and checks each recovery. */
class RecordLogCrashTest {
  @Property(tries = 300)
  void recoversSyncedRecordsAndPrefixOfOthers(@ForAll long seed) {
    Simulator simulator = new Simulator(seed);
    RandomGenerator random = simulator.getRandom();
    SimulatedHost host = simulator.createHost("writer");
    Writer writer = new Writer(random);
    host.startProcess(writer::runUntilCrash);
    for (int crash = 0; crash < 20; crash++) {
      host.crashAtDiskCall(1 + random.nextInt(400), random.nextBoolean());
      simulator.runUntil("the crash", 600_000, () -> !host.isRunning());
      host.restartProcess();
    }
    assertThat(writer.recoveryCount).isGreaterThan(1);
  }

  /** Its fields survive crashes. A record's content follows from its unique number. */
  private static final class Writer implements RecordLog.Visitor {
    private static final RecordLog.Options OPTIONS = new RecordLog.Options("test", 8_000, 2);

    private record Entry(long number, long fileId) {}

    private final RandomGenerator random;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Entry> recovered = new ArrayList<>();
    private long nextNumber;
    private long syncedNumber = -1;
    private long deletedFileId;
    private long storedNumber = -1;
    private int recoveryCount;

    Writer(RandomGenerator random) {
      this.random = random;
    }

    void runUntilCrash(NodeEnvironment environment) {
      try {
        recovered.clear();
        RecordLog log = RecordLog.openLog(environment.getDisk(), OPTIONS, random.nextLong(), this);
        checkRecovery();
        long stored =
            AtomicFiles.readFile(environment.getDisk(), "number")
                .map(bytes -> bytes.asByteBuffer().getLong())
                .orElse(-1L);
        assertThat(stored).isGreaterThanOrEqualTo(storedNumber);
        environment.getEventLoop().scheduleRepeating(1, () -> runStep(environment, log));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    private void checkRecovery() {
      entries.removeIf(entry -> entry.fileId() <= deletedFileId && entry.fileId() > 0);
      List<Long> appended = entries.stream().map(Entry::number).toList();
      List<Long> found =
          recovered.stream()
              .filter(entry -> entry.fileId() > deletedFileId)
              .map(Entry::number)
              .toList();
      assertThat(found).isEqualTo(appended.subList(0, found.size()));
      assertThat(appended.subList(found.size(), appended.size()))
          .allMatch(lostNumber -> lostNumber > syncedNumber);
      entries.clear();
      entries.addAll(recovered);
      syncedNumber = nextNumber - 1;
      recoveryCount++;
    }

    private void runStep(NodeEnvironment environment, RecordLog log) {
      try {
        long number = nextNumber++;
        entries.add(new Entry(number, 0));
        ByteSlice payload = createPayload(number);
        RecordLocation location =
            log.appendRecord(payload.slice(0, 3), payload.slice(3, payload.length() - 3));
        entries.set(entries.size() - 1, new Entry(number, location.fileId()));
        if (random.nextInt(4) == 0) {
          log.sync();
          syncedNumber = number;
        }
        if (random.nextInt(20) == 0) {
          AtomicFiles.writeFile(environment.getDisk(), "number", payload);
          storedNumber = number;
        }
        if (log.listFileIds().size() > 3) {
          long oldestId = log.listFileIds().get(0);
          deletedFileId = Math.max(deletedFileId, oldestId);
          log.deleteFile(oldestId);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    @Override
    public void visitRecord(RecordLocation location, ByteSlice payload) {
      long number = payload.asByteBuffer().getLong();
      assertThat(Arrays.equals(payload.toByteArray(), createPayload(number).array())).isTrue();
      recovered.add(new Entry(number, location.fileId()));
    }

    @Override
    public void handleDamage(RecordLog.Damage damage) {
      throw new AssertionError("a crash was reported as " + damage);
    }

    private static ByteSlice createPayload(long number) {
      Random content = new Random(number);
      ByteSlice payload = ByteSlice.wrap(new byte[Long.BYTES + content.nextInt(1_500)]);
      content.nextBytes(payload.array());
      payload.asByteBuffer().putLong(number);
      return payload;
    }
  }
}
