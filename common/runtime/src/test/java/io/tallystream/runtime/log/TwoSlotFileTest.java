package io.tallystream.runtime.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TwoSlotFileTest {
  private static final int SLOT_BYTES = 4096;

  @TempDir Path directory;

  @Test
  void recoversThePreviousValueAfterAnyDamageToTheLaterSlot() throws IOException {
    Random random = new Random(1);
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      TwoSlotFile file = new TwoSlotFile(disk, "value");
      assertThat(file.recoverValue()).isEmpty();
      file.writeValue(ByteSlice.wrap(new byte[0]));
      for (int length = 1; length < 30; length++) {
        file.writeValue(ByteSlice.wrap(new byte[length]));
        assertThat(new TwoSlotFile(disk, "value").recoverValue().map(ByteSlice::length))
            .hasValue(length);

        // The first 24 offsets cover the header.
        damageByte(
            length % 2 * SLOT_BYTES + (length < 25 ? length - 1 : random.nextInt(SLOT_BYTES)));
        file = new TwoSlotFile(disk, "value");
        assertThat(file.recoverValue().map(ByteSlice::length)).hasValue(length - 1);
        file.writeValue(ByteSlice.wrap(new byte[length]));
      }
    }
  }

  @Test
  void reportsDamageToBothSlotsAndAcceptsNewValue() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      TwoSlotFile first = new TwoSlotFile(disk, "value");
      first.writeValue(ByteSlice.wrap(new byte[1]));
      first.writeValue(ByteSlice.wrap(new byte[2]));
      damageByte(20);
      damageByte(SLOT_BYTES + 20);

      TwoSlotFile second = new TwoSlotFile(disk, "value");
      assertThatThrownBy(second::recoverValue).isInstanceOf(CorruptDataException.class);
      second.writeValue(ByteSlice.wrap(new byte[] {7}));
      assertThat(new TwoSlotFile(disk, "value").recoverValue().orElseThrow().toByteArray())
          .containsExactly(7);
    }
  }

  private void damageByte(int position) throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve("value"));
    bytes[position] ^= 0x40;
    Files.write(directory.resolve("value"), bytes);
  }

  @Test
  void storesValuesOfSeveralPages() throws IOException {
    Random random = new Random(1);
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      TwoSlotFile file = new TwoSlotFile(disk, "value");
      for (int length : new int[] {4_077, 4_076, 30_000, 1, 8_172, 9_000}) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        file.writeValue(ByteSlice.wrap(value));
        file = new TwoSlotFile(disk, "value");
        assertThat(file.recoverValue().orElseThrow().toByteArray()).isEqualTo(value);
      }
      damageByte(5 * SLOT_BYTES);
      assertThat(new TwoSlotFile(disk, "value").recoverValue().map(ByteSlice::length))
          .hasValue(8_172);
    }
  }
}
