package io.tallystream.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectFileTest {
  @ParameterizedTest
  @ValueSource(ints = {20, 100, 5_000, 5_000_000})
  void matchesByteArray(int maxWriteBytes, @TempDir Path directory) throws IOException {
    Random random = new Random(maxWriteBytes);
    byte[] expected = new byte[Math.min(30_000_000, 1_000 * maxWriteBytes) + maxWriteBytes];
    random.nextBytes(expected);
    Files.write(directory.resolve("recycled"), Arrays.copyOf(expected, expected.length / 2));
    int end = 0;
    int rewritableCount = 0;
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        DiskFile file = disk.openUncached("recycled")) {
      while (end + maxWriteBytes + 28 < expected.length) {
        int position = end - (random.nextBoolean() ? rewritableCount : 0);
        byte[] bytes = new byte[random.nextBoolean() ? 28 : 1 + random.nextInt(maxWriteBytes)];
        random.nextBytes(bytes);
        int splitIndex = random.nextInt(bytes.length);
        file.writeSlices(
            position,
            List.of(
                new ByteSlice(bytes, 0, splitIndex),
                new ByteSlice(bytes, splitIndex, bytes.length - splitIndex)));
        System.arraycopy(bytes, 0, expected, position, bytes.length);
        end = position + bytes.length;
        rewritableCount = Math.min(bytes.length, DiskFile.MAX_REWRITTEN_BYTES);
        if (random.nextInt(maxWriteBytes == 20 ? 600 : 4) == 0) {
          int start = Math.max(0, end - 1 - random.nextInt(3 * maxWriteBytes));
          byte[] actual = new byte[end - start];
          file.readBytes(start, actual, 0, actual.length);
          assertThat(Arrays.mismatch(actual, Arrays.copyOfRange(expected, start, end)))
              .isEqualTo(-1);
        }
      }
      file.sync();
      assertThat(
              Arrays.mismatch(
                  Files.readAllBytes(directory.resolve("recycled")), 0, end, expected, 0, end))
          .isEqualTo(-1);
    }
  }
}
