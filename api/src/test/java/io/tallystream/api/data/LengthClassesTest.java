package io.tallystream.api.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.sink.PackedRows;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class LengthClassesTest {
  @Test
  void skewedValuesTakeLessSpace() {
    Random random = new Random(1);
    long[] volumes = new long[2_000];
    Arrays.setAll(volumes, index -> (long) (50_000 * Math.exp(2.5 * random.nextGaussian())));
    assertThat(encodeColumn(volumes, true).length)
        .isLessThan(encodeColumn(volumes, false).length * 3 / 4);
  }

  @Test
  void uniformValuesKeepThePlainLayout() {
    long[] keys = new Random(1).longs(2_000, 0, 90_000_000).toArray();
    assertThat(encodeColumn(keys, true)).isEqualTo(encodeColumn(keys, false));
  }

  @Test
  void convertsRowsToThePlainLayout() {
    Schema schema = Schema.of(Field.ofString("name"), Field.ofInteger("volume"));
    Columns rows = new Columns(schema, 0);
    for (int index = 0; index < 500; index++) {
      rows.setString(0, rows.addRows(1), "n" + index);
      rows.setLong(1, index, index == 7 ? 1L << 40 : index);
    }
    ByteWriter compact = new ByteWriter(0);
    rows.writeRows(0, 500, /* compact= */ true, compact);
    PackedRows plain = PackedRows.encodeRows(rows);

    assertThat(compact.getLength()).isLessThan(plain.bytes().length());
    assertThat(new PackedRows(500, compact.asSlice()).toPlainLayout(schema).bytes().toByteArray())
        .isEqualTo(plain.bytes().toByteArray());
    assertThat(plain.toPlainLayout(schema)).isSameAs(plain);
  }

  @Test
  void roundTripsEveryWidth() {
    int compactCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      long[] values = drawValues(new Random(seed));
      byte[] encoded = encodeColumn(values, true);
      compactCount += (encoded[0] & 0xFF) == LengthClasses.MARKER ? 1 : 0;
      assertThat(Arrays.equals(decodeColumn(encoded, values.length), values))
          .as("seed=%d", seed)
          .isTrue();
    }
    assertThat(compactCount).isGreaterThan(5_000);
  }

  /** Output hashes of plan version 3 cover these bytes. The checksum is that of release 0.3.0. */
  @Test
  void writesTheBytesOfEarlierReleases() {
    CRC32C checksum = new CRC32C();
    for (int seed = 0; seed < 5_000; seed++) {
      long[] values = drawValues(new Random(seed));
      checksum.update(encodeColumn(values, true));
      checksum.update(encodeColumn(values, false));
    }
    assertThat(checksum.getValue()).isEqualTo(3105333404L);
  }

  /** A receiver only skips a column, so whatever passes that must decode, within its bounds. */
  @Test
  void damagedColumnIsRefusedOrDecodesWithinItsBounds() {
    int refusedCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      long[] values = drawValues(random);
      byte[] encoded = encodeColumn(values, true);
      encoded[random.nextInt(Math.min(encoded.length, 24))] ^= (byte) (1 << random.nextInt(8));
      BitPacking.Bounds bounds;
      try {
        bounds = BitPacking.skipColumn(new ByteReader(ByteSlice.wrap(encoded)), values.length);
      } catch (MalformedDataException refused) {
        refusedCount++;
        continue;
      }
      assertThat(
              Arrays.stream(decodeColumn(encoded, values.length))
                  .allMatch(value -> value >= bounds.minimum() && value <= bounds.maximum()))
          .as("seed=%d", seed)
          .isTrue();
    }
    assertThat(refusedCount).isBetween(1_000, 19_000);
  }

  private static long[] drawValues(Random random) {
    int maxWidth = 1 + random.nextInt(63);
    int spread = 1 + random.nextInt(maxWidth);
    int leastWidth = random.nextInt(maxWidth - spread + 1);
    long base = random.nextBoolean() ? 0 : random.nextLong() >> 1;
    long[] values = new long[90 + random.nextInt(100)];
    Arrays.setAll(
        values,
        index -> {
          int width = random.nextInt(30) == 0 ? maxWidth : leastWidth + random.nextInt(spread);
          return base + (random.nextLong() & ((1L << width) - 1));
        });
    return values;
  }

  private static byte[] encodeColumn(long[] values, boolean compact) {
    ByteWriter output = new ByteWriter(0);
    BitPacking.writeColumn(values, 0, values.length, compact, output);
    return output.asSlice().toByteArray();
  }

  /** The reader takes another path near the end of an array, so this runs both. */
  private static long[] decodeColumn(byte[] encoded, int count) {
    long[] values = new long[count];
    BitPacking.readColumn(new ByteReader(ByteSlice.wrap(encoded)), values, 0, count);
    ByteSlice padded =
        new ByteSlice(Arrays.copyOf(encoded, encoded.length + 256), 0, encoded.length);
    long[] paddedValues = new long[count];
    BitPacking.readColumn(new ByteReader(padded), paddedValues, 0, count);
    assertThat(Arrays.equals(paddedValues, values)).isTrue();
    return values;
  }
}
