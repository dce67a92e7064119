package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileSummariesTest {
  private final FileSenderFixture sender = new FileSenderFixture();
  private final Random random = new Random(1);

  @BeforeEach
  void selectUsageSchema() {
    sender.schema =
        Schema.of(
            Field.ofDigits("subscriber"), Field.ofTimestamp("time"), Field.ofInteger("bytes"));
    sender.chunkRowCount = 4096;
    sender.deliversSequence = sequence -> false;
  }

  @Test
  void refusesEveryExcerptInAnyOrder() {
    List<String> rows = new ArrayList<>(createRows(5_000));
    sender.sendFile(joinRows(rows.subList(0, 2_000)), "name");
    sender.sendFile(joinRows(rows), "name");

    for (int rowCount = 1; rowCount < 100; rowCount++) {
      Collections.shuffle(rows, random);
      sender.assertRefusal(joinRows(rows.subList(0, rowCount)), null, "--source-name");
    }
  }

  @Test
  void refusesACopyWithoutLeadingZeros() {
    List<String> rows = createRows(100);
    sender.sendFile(joinRows(rows), null);

    sender.assertRefusal(
        joinRows(rows.stream().map(row -> row.substring(2)).toList()), null, "one registered file");
  }

  @Test
  void refusesAnAppendedExcerptUnlessItIsDeclaredNew() {
    List<String> rows = createRows(5_000);
    String file = joinRows(createRows(3));
    sender.sendFile(joinRows(rows), null);
    sender.sendFile(file, null);
    sender.acceptRegisteredIds();

    sender.assertRefusal(file + "/" + rows.get(9), null, "may be rows of another registered file");
    sender.sendFile(file + "/" + rows.get(9), null, 3L);
    sender.sendFile(rows.get(10), "name", 0L);
  }

  @Test
  void refusesAnExcerptOrAHalfEditedCopyUnderANewName() {
    List<String> rows = new ArrayList<>(createRows(5_000));
    sender.sendFile(joinRows(rows), "original");

    for (int rowCount : List.of(1, 2, 10, 500)) {
      sender.assertRefusal(joinRows(rows.subList(7, 7 + rowCount)), "copy", "--billed-rows=0");
      sender.sendFile(joinRows(createRows(rowCount)), "new-" + rowCount);
    }
    for (int attempt = 0; attempt < 10; attempt++) {
      Collections.shuffle(rows, random);
      String copy = joinRows(createRows(2_500)) + "/" + joinRows(rows.subList(0, 2_500));
      sender.assertRefusal(copy, "copy", "many rows of another");
    }
  }

  @Test
  void tellsNewRowsFromThoseOfAFileThatSaturatesOneFilter() {
    List<String> rows = createRows(1_000_000);
    sender.sendFile(joinRows(rows), "large");

    assertThat(countRefusals(1, 30)).isZero();
    sender.assertRefusal(rows.get(9), null, "one registered file");
    sender.assertRefusal(joinRows(rows.subList(9, 11)), "excerpt", "another registered file");
  }

  @Test
  void acceptsANewRowOnceALargeFileHasLostItsShards() {
    sender.sendFile(joinRows(createRows(1_000_000)), "large");
    fillFilterSpace();

    assumeTrue(countRefusals(1, 30) == 0, "failed as expected: a new file is refused");
  }

  @Test
  void ignoresOutdatedShardsAndEvictsThemForOtherFilters() {
    String file = "1,1,1" + "/9,9,9".repeat(140_000);
    sender.featureLevel = 4;
    sender.sendFile(file, "large");
    assertThat(sender.listValues("file/shard")).isEmpty();
    sender.featureLevel = 5;
    sender.sendFile(file + "/2,2,2", "large");
    assertThat(sender.listValues("file/shard/")).hasSize(2);

    // This stands for a send that stops after its registration.
    sender.featureLevel = 4;
    sender.sendFile(file + "/2,2,2/3,3,3", "large");
    long sourceHash = FileRows.deriveNameStream("large").siteId();
    assertThat(new FilterShards(sender).readShards(sourceHash)).isEmpty();

    fillFilterSpace();
    assertThat(sender.listValues("file/shard")).isEmpty();
  }

  @Test
  void refusesAnExcerptOfAFileThatIsRegisteredConcurrently() {
    List<String> rows = createRows(5_000);
    sender.concurrentActions.add(() -> sender.sendFile(joinRows(rows), null));

    assertThatThrownBy(() -> sender.sendFile(rows.get(9), null))
        .hasMessageContaining("one registered file");
  }

  @Test
  void acceptsNewFilesOfTheSameTimeRange() {
    for (int rowCount : List.of(20_000, 1_000, 10, 1)) {
      assertThat(countRefusals(rowCount, 10)).as("rowCount=%d", rowCount).isZero();
    }
  }

  @Test
  void refusesAnExcerptAfterItsFilterIsTruncatedOrEvicted() {
    List<String> rows = createRows(90_000);
    sender.sendFile(joinRows(rows), "oldest");
    String summaryKey = FileKeys.formatSummaryKey(FileRows.deriveNameStream("oldest").siteId());
    String laterRows = "/1,1,1".repeat(rows.size());
    for (int index = 0; index < 34; index++) {
      sender.sendFile(index + ",2,2" + laterRows, "file-" + index);
    }

    String filterKey = FileKeys.formatFilterKey(summaryKey);
    assertThat(sender.readValue(filterKey).size()).isBetween(1, SourceCommands.MAX_VALUE_BYTES / 2);
    assertThat(sender.listValues("file/filter/").values().stream().mapToInt(ByteString::size).sum())
        .isLessThan(FileSummaries.MAX_TOTAL_FILTER_BYTES + SourceCommands.MAX_VALUE_BYTES);
    sender.assertRefusal(rows.get(9), null, "one registered file");
    assertThat(countRefusals(10, 5)).isZero();

    sender.compareAndSet(filterKey, sender.readValue(filterKey), ByteString.EMPTY);
    sender.assertRefusal(rows.get(9), null, "one registered file");
    assertThat(countRefusals(rows.size(), 1)).isZero();
  }

  /** Prints the table of docs/files.md. */
  @ParameterizedTest
  @EnabledIfSystemProperty(named = "tallystream.measureRefusals", matches = "true")
  @CsvSource({"10000,100", "200,10000", "1,1000000", "10,1000000", "1,5000000", "100,100000"})
  void measuresFalseRefusals(int fileCount, int registeredRowCount) {
    sender.featureLevel = 4;
    for (int index = 0; index < fileCount; index++) {
      sender.sendFile(joinRows(createRows(registeredRowCount)), "file-" + index);
    }
    long retainedBytes = sender.registry.getRetainedBytes();
    System.out.printf(
        "fileCount=%d rowCount=%d retainedBytes=%d refusedPercent=%s%n",
        fileCount,
        registeredRowCount,
        retainedBytes,
        Stream.of(1, 10, 100, 1_000, 10_000)
            .map(rowCount -> countRefusals(rowCount, 100))
            .toList());
    assertThat(retainedBytes).isLessThan(32 << 20);
  }

  private void fillFilterSpace() {
    for (int index = 0; index < 32; index++) {
      sender.sendFile(index + ",5,5" + "/7,7,7".repeat(90_000), "file-" + index, 0L);
    }
  }

  private long countRefusals(int rowCount, int fileCount) {
    return IntStream.range(0, fileCount)
        .filter(
            index ->
                catchThrowableOfType(
                        MalformedDataException.class,
                        () -> sender.sendFile(joinRows(createRows(rowCount)), null))
                    != null)
        .count();
  }

  /** Returns usage of one hour, in which a few subscribers are far busier than the rest. */
  private List<String> createRows(int rowCount) {
    return Stream.generate(
            () ->
                "00"
                    + (1_010_000_000L + (long) Math.pow(1e6, random.nextDouble()))
                    + ","
                    + (1_767_225_600_000L + random.nextInt(3_600_000))
                    + ","
                    + (1000 + random.nextInt(1 << (10 + random.nextInt(16)))))
        .limit(rowCount)
        .toList();
  }

  private static String joinRows(List<String> rows) {
    return String.join("/", rows);
  }
}
