package io.tallystream.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowStoreTest {
  private final RowStore rows = new RowStore(Schema.of(Field.ofString("text")));

  @Test
  void growsWithoutCopyingStrings() {
    ByteSlice text = ByteSlice.wrap(new byte[2_000]);
    rows.setUtf8(0, rows.addRow(), text);
    ByteSlice firstText = rows.getUtf8(0, 0);

    while (rows.getRowCount() < 5_000) {
      rows.setUtf8(0, rows.addRow(), text);
      rows.compactStrings();
    }

    // Slices are equal only if they share their array.
    assertThat(rows.getUtf8(0, 0)).isEqualTo(firstText);
    assertThat(rows.getRetainedBytes()).isBetween(10_000_000L, 10_200_000L);
  }

  @Test
  void keepsStringsOfEveryLengthThroughReplacementsAndCompactions() {
    Random random = new Random(1);
    byte[][] expectedTexts = new byte[100][0];
    Arrays.stream(expectedTexts).forEach(unused -> rows.addRow());
    int[] boundaryLengths = {0, 1, 32_768, 32_769, 65_535, 65_536, 65_537};

    for (int step = 0; step < 5_000; step++) {
      int rowIndex = random.nextInt(expectedTexts.length);
      assertThat(rows.getUtf8(0, rowIndex).toByteArray()).isEqualTo(expectedTexts[rowIndex]);
      int length =
          step % 10 == 0
              ? boundaryLengths[random.nextInt(boundaryLengths.length)]
              : random.nextInt(1 << random.nextInt(18));
      expectedTexts[rowIndex] = new byte[length];
      random.nextBytes(expectedTexts[rowIndex]);
      rows.setUtf8(0, rowIndex, ByteSlice.wrap(expectedTexts[rowIndex]));
      rows.compactStrings();
    }

    assertThat(rows.getRetainedBytes()).isLessThan(8L << 20);
  }
}
