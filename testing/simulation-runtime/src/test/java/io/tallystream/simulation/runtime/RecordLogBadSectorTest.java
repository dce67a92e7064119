package io.tallystream.simulation.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.DiskFile;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.UnreadableDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log whose last file has no end marker, and had a bad sector at the two following starts. */
class RecordLogBadSectorTest implements RecordLog.Visitor {
  private static final int RECORD_COUNT = 3;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost host = simulator.createHost("writer");
  private final List<RecordLocation> locations = new ArrayList<>();
  private final List<RecordLog.Damage> damages = new ArrayList<>();
  private int badSectorCount;
  private long startCount;
  private String firstFileName = "";

  private interface LogAction {
    void runAction(Disk disk, RecordLog log) throws IOException;
  }

  private interface DiskAction {
    void runAction(Disk disk) throws IOException;
  }

  private void startBesideBadSector(int payloadBytes) {
    restartLog(
        (disk, log) -> {
          for (int index = 0; index < RECORD_COUNT; index++) {
            locations.add(
                log.appendRecord(ByteSlice.wrap("x".repeat(payloadBytes).getBytes(UTF_8))));
          }
          log.sync();
          firstFileName = disk.listFiles().get(0);
          long endOffset = locations.get(1).offset() * RECORD_COUNT;
          writeZeros(disk, endOffset, 16);
        });
    host.getDisk().setUnreadablePages((name, page) -> name.equals(firstFileName) && page == 0);
    for (int index = 0; index < 2; index++) {
      restartLog((disk, log) -> {});
    }
    assertThat(badSectorCount).isEqualTo(2);
    host.getDisk().setUnreadablePages((name, page) -> false);
  }

  /** With the smaller records, the file ends in the page of the bad sector. */
  @ParameterizedTest
  @ValueSource(ints = {400, 3_000})
  void reportsNoDamageOnceTheSectorIsReadable(int payloadBytes) {
    startBesideBadSector(payloadBytes);

    for (int index = 0; index < 2; index++) {
      restartLog((disk, log) -> {});

      assertThat(locations).hasSize(RECORD_COUNT);
      assertThat(damages).isEmpty();
      assertThat(host.getDisk().listFiles()).noneMatch(name -> name.contains(".unsealed"));
    }
  }

  @Test
  void reportsLaterDamageToTheLastRecord() {
    startBesideBadSector(3_000);
    restartLog((disk, log) -> writeZeros(disk, locations.get(RECORD_COUNT - 1).offset(), 16));

    restartLog((disk, log) -> {});

    assertThat(damages).hasSize(1);
  }

  /** No header proves that the records were synced, so they look like a torn write. */
  @ParameterizedTest
  @CsvSource({"400, 0", "400, 512", "478, 512", "3000, 1024"})
  void reportsDamageIfZerosHaveReplacedTheSector(int payloadBytes, long sectorOffset) {
    startBesideBadSector(payloadBytes);
    runProcess(disk -> writeZeros(disk, sectorOffset, 512));

    restartLog((disk, log) -> {});

    assertThat(damages).isNotEmpty();
  }

  private void writeZeros(Disk disk, long offset, int length) throws IOException {
    try (DiskFile file = disk.openFile(firstFileName)) {
      file.writeBytes(offset, ByteSlice.wrap(new byte[length]));
      file.sync();
    }
  }

  private void restartLog(LogAction action) {
    locations.clear();
    damages.clear();
    runProcess(
        disk -> {
          try (RecordLog log =
              RecordLog.openLog(
                  disk, new RecordLog.Options("test", 1 << 20, 0), ++startCount, this)) {
            action.runAction(disk, log);
          }
        });
  }

  private void runProcess(DiskAction action) {
    host.startProcess(
        environment -> {
          try {
            action.runAction(environment.getDisk());
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
    simulator.runFor(1_000);
    host.killProcess();
  }

  @Override
  public void visitRecord(RecordLocation location, ByteSlice payload) {
    locations.add(location);
  }

  @Override
  public void handleDamage(RecordLog.Damage damage) {
    damages.add(damage);
  }

  @Override
  public void handleBadSector(long fileId, UnreadableDataException failure) {
    badSectorCount++;
  }
}
