package io.tallystream.runtime.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests on real files. The simulator's module tests crashes and power loss. */
class RecordLogTest implements RecordLog.Visitor {
  @TempDir private Path directory;
  private final List<byte[]> payloads = new ArrayList<>();
  private final List<RecordLog.Damage> damages = new ArrayList<>();
  private FileSystemDisk disk;
  private RecordLog log;

  @BeforeEach
  void openDisk() throws IOException {
    disk = FileSystemDisk.openDirectory(directory);
    reopenLog();
  }

  @AfterEach
  void closeDisk() throws IOException {
    log.close();
    disk.close();
  }

  @Test
  void recoversEmptyAndLargeRecords() throws IOException {
    byte[] large = new byte[5 << 20];
    new Random(1).nextBytes(large);
    log.appendRecord();
    RecordLocation location = log.appendRecord(ByteSlice.wrap(large));
    assertThat(log.readRecord(location).toByteArray()).isEqualTo(large);

    reopenLog();

    assertThat(payloads).containsExactly(new byte[0], large);
    assertThat(log.readRecord(location).toByteArray()).isEqualTo(large);
    assertThat(log.getActiveFileId()).isGreaterThan(location.fileId());
  }

  @Test
  void readsRecoveredFilesWithoutThePageCacheIfItIsUncached() throws IOException {
    RecordLog.Options options = new RecordLog.Options("direct", 1 << 20, 0, /* uncached= */ true);
    RecordLocation location;
    try (RecordLog written = RecordLog.openLog(disk, options, 1, this)) {
      location = written.appendRecord(ByteSlice.wrap(new byte[100]));
      written.sync();
    }
    // Only the page cache still has the record.
    Disk damagedDevice =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (proxy, method, arguments) ->
                    method.getName().equals("openUncached")
                        ? disk.openFile("empty")
                        : method.invoke(disk, arguments));

    try (RecordLog recovered = RecordLog.openLog(damagedDevice, options, 2, this)) {
      assertThat(payloads).hasSize(1);
      assertThatThrownBy(() -> recovered.readRecord(location))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void anyDamagedByteLosesOnlyItsRecordAndIsReported() throws IOException {
    List<RecordLocation> locations = List.of(appendByte(0), appendByte(1), appendByte(2));
    log.sync();
    Path file = directory.resolve(disk.listFiles().get(0));
    byte[] intact = Files.readAllBytes(file);
    int recordBytes = RecordHeader.BYTES + 1;

    for (int index = 0; index < 3 * recordBytes; index++) {
      for (String name : disk.listFiles()) {
        disk.deleteFile(name);
      }
      byte[] damaged = intact.clone();
      damaged[index] ^= 0x10;
      Files.write(file, damaged);
      reopenLog();

      RecordLocation lost = locations.get(index / recordBytes);
      assertThat(damages).containsExactly(new RecordLog.Damage(1, lost.offset(), recordBytes));
      assertThat(payloads).hasSize(2).doesNotContain(new byte[] {(byte) (index / recordBytes)});
      assertThatThrownBy(() -> log.readRecord(lost)).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void truncationOfEarlierFileAtRecordBoundaryIsDamage() throws IOException {
    appendByte(0);
    RecordLocation lost = appendByte(1);
    log.startNewFile();
    Path file = directory.resolve(disk.listFiles().get(0));
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) lost.offset()));

    reopenLog();

    assertThat(payloads).hasSize(1);
    assertThat(damages).containsExactly(new RecordLog.Damage(1, lost.offset(), 0));
  }

  @Test
  void recycledContentAndNestedRecordsAreNeverVisited() throws IOException {
    RecordLocation deleted = appendByte(1);
    for (int index = 0; index < 25; index++) {
      appendByte(1);
    }
    log.startNewFile();
    byte[] oldContent = Files.readAllBytes(directory.resolve(disk.listFiles().get(0)));
    log.deleteFile(deleted.fileId());
    log.appendRecord(ByteSlice.wrap(oldContent));
    log.startNewFile();
    appendByte(2);
    assertThat(Files.size(directory.resolve(disk.listFiles().get(1)))).isEqualTo(oldContent.length);

    reopenLog();

    assertThat(payloads).containsExactly(oldContent, new byte[] {2});
    assertThat(damages).isEmpty();
    assertThatThrownBy(() -> log.readRecord(deleted)).isInstanceOf(DeletedRecordException.class);
  }

  @Test
  void restartsLeaveNoEmptyFiles() throws IOException {
    reopenLog();
    reopenLog();

    assertThat(log.listFileIds()).containsExactly(3L);
  }

  @Test
  void refusesAnotherFormatVersion() throws IOException {
    Files.createFile(directory.resolve("test-v2-000000000009-0123456789abcdef.log"));

    assertThatThrownBy(this::reopenLog).hasMessageContaining("format version 2, expected 1");
  }

  private RecordLocation appendByte(int value) throws IOException {
    return log.appendRecord(ByteSlice.wrap(new byte[] {(byte) value}));
  }

  private void reopenLog() throws IOException {
    if (log != null) {
      log.close();
    }
    payloads.clear();
    damages.clear();
    log = RecordLog.openLog(disk, new RecordLog.Options("test", 1_000, 1), 0, this);
  }

  @Override
  public void visitRecord(RecordLocation location, ByteSlice payload) {
    payloads.add(payload.toByteArray());
  }

  @Override
  public void handleDamage(RecordLog.Damage damage) {
    damages.add(damage);
  }
}
