package io.tallystream.worker.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.simulation.runtime.ByteMutator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FileSummaryTest {
  private static final long FILE_ID = 7;
  private static final int KEY_BYTES = 16;

  @Test
  void decodesOrRefusesMutatedBytes() {
    List<RecordLocation> locations =
        List.of(new RecordLocation(FILE_ID, 0, 300), new RecordLocation(FILE_ID, 70_000, 5));
    ByteSlice key = ByteSlice.wrap(new byte[KEY_BYTES]);
    List<FileSummary.Entry> entries =
        locations.stream().map(location -> new FileSummary.Entry(key, location)).toList();
    byte[] valid = new FileSummary(80_000, entries).encodeSummary().toByteArray();
    assertThat(decodeLocations(valid)).isEqualTo(locations);
    SplittableRandom random = new SplittableRandom(1);
    int refusalCount = 0;
    for (int iteration = 0; iteration < 10_000; iteration++) {
      byte[] mutated = ByteMutator.mutateBytes(valid, random);
      try {
        assertThat(decodeLocations(mutated))
            .hasSizeLessThanOrEqualTo(mutated.length / KEY_BYTES)
            .allMatch(location -> location.length() >= 0);
      } catch (MalformedDataException expected) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  private static List<RecordLocation> decodeLocations(byte[] encoded) {
    return FileSummary.decodeSummary(ByteSlice.wrap(encoded), FILE_ID, KEY_BYTES).entries().stream()
        .map(FileSummary.Entry::location)
        .toList();
  }
}
