package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.CorrectionIds;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileRegistrarTest {
  private final FileSenderFixture sender = new FileSenderFixture();

  /** The expected ids are from the SHA-256 of the documented encoding of "a", -1, -1, -1. */
  @Test
  void derivesTheStreamFromTheFirstRow() {
    sender.sendFile("a/b", null);
    assertThat(sender.countIdsFrom(2642051475401119603L, 3567657948L, 0)).isEqualTo(2);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "name")
  void sendsOnlyAppendedRows(@Nullable String name) {
    List.of("a/b/c", "a/b/c", "a/b/c/d", "a/b/c", "a/b/c/d/b")
        .forEach(file -> sender.sendFile(file, name));
    sender.assertBilled("a/b/c/d/b");
    assertThat(sender.resentCount).isZero();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "name")
  void refusesEveryChangeOfRegisteredRows(@Nullable String name) {
    sender.sendFile("a/b/c", name);
    for (String file :
        List.of("a/x/c", "a/b/x", "a/x/y", "a/c", "a/b", "a/x/b/c", "a/x/c/b", "a/x/c/d")) {
      sender.assertRefusal(file, name, "does not start with the 3 rows");
      sender.assertRefusal(file, name, 2L, "does not start with the 3 rows");
    }
    sender.sendFile("a/b/c/x", name);
    sender.assertBilled("a/b/c/x");
  }

  @Test
  void completesAnInterruptedSend() {
    sender.deliversSequence = sequence -> sequence % 2 == 0;
    sender.sendFile("a/b/c/d", "name");
    sender.deliversSequence = sequence -> true;
    sender.sendFile("a/b/c/d/e", "name");
    sender.assertBilled("a/c/b/d/e");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x/b/c", "b/c", "c/b/a", "x/a/b/c"})
  void refusesFileWhoseFirstRowChanged(String file) {
    sender.sendFile("a/b/c", null);
    sender.assertRefusal(file, null, "another first record");
  }

  @Test
  void refusesAConcatenationOfSentFiles() {
    sender.sendFile("a/b", null);
    sender.sendFile("c/d", null);
    sender.assertRefusal("a/b/c/d", null, "rows of another file");
    sender.sendFile("a/b/b", null);
    sender.sendFile("a/b/b/c", null, 3L);
    sender.sendFile("a/b/b/c/e", null);
    sender.assertBilled("a/b/c/d/b/c/e");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "d", "e"})
  void refusesALargeFileThatContainsASmallSentOne(String row) {
    sender.sendFile(row, null);
    sender.assertRefusal("first/" + row + "/" + createFile(20_000), null, "another first record");
    sender.sendFile(createFile(20_000), null);
    sender.assertRefusal(createFile(20_000) + "/" + row, null, "rows of another file");
  }

  @Test
  void hashesPartialIdsAndSkipsCompleteOnes() {
    sender.format = TextFormat.JSON_LINES;
    String largeFile =
        IntStream.range(0, 20_000)
            .mapToObj(index -> formatRow(7, "" + index))
            .collect(Collectors.joining());
    String rowWithId = "{\"site_id\":1,\"stream_id\":1,\"sequence\":0,\"value\":\"x\"}/";
    sender.sendFile(rowWithId + largeFile, null);
    sender.sendFile(formatRow(8, "a"), null);
    sender.assertRefusal(largeFile + formatRow(8, "a"), null, "rows of another file");
    sender.sendFile(largeFile + rowWithId + formatRow(9, "a") + formatRow(7, "0"), null);
    assertThat(sender.billedValues).hasSize(20_004);
  }

  @Test
  void requiresANameForAnotherFileWithTheSameFirstRow() {
    sender.sendFile("a/b/c", null);
    sender.assertRefusal("a/x/y", null, "same first record");
    sender.sendFile("a/x/y", "south");
    sender.assertBilled("a/b/c/a/x/y");
  }

  @Test
  void refusesARenamedFileUnlessItIsDeclaredNew() {
    sender.sendFile("a/b", "usage.csv");
    sender.sendFile("a/b/c", "usage.csv");
    for (String file : List.of("a/b", "a/b/c", "a/b/c/d", "a/b/x")) {
      sender.assertRefusal(file, "usage.csv.1", "with --source-name=usage.csv if");
      sender.assertRefusal(file, null, "with --source-name=usage.csv if");
    }
    sender.sendFile("a/b", "other.csv", 0L);
    sender.sendFile("a/b", "other.csv", 0L);
    sender.sendFile("a/b/y", "other.csv");
    sender.assertBilled("a/b/c/a/b/y");
  }

  @Test
  void advisesTheQuotedNameOfTheCurrentFile() {
    sender.sendFile("a/b", "north");
    sender.sendFile("c/d", "north (replacement 1)");
    sender.assertRefusal("c/d", "copy", "send it with --source-name='north (replacement 1)' if");
    sender.assertRefusal("a/b", "copy", "--replace with --source-name='north (replacement 1)'");
  }

  @Test
  void neverSendsRowsThatWereDeclaredBilled() {
    sender.assertRefusal("a/b/c", "name", 4L, "exceeds its 3 rows");
    sender.sendFile("a/b/c", "name", 2L);
    sender.sendFile("a/b/c", "name", 2L);
    sender.assertRefusal("a/b/c", "name", 0L, "contradicts its registration");
    sender.assertRefusal("a/b/c/d", "name", 4L, "exceeds the 3 rows that are registered");
    sender.sendFile("a/b/c/d", "name");
    sender.assertBilled("c/d");
  }

  @Test
  void refusesToDeclareRegisteredButUnsentRowsBilled() {
    sender.deliversSequence = sequence -> sequence == 0;
    sender.sendFile("a/b/c", "name");
    sender.deliversSequence = sequence -> true;
    sender.assertRefusal("a/b/c", "name", 2L, "stopped after 1 of 3 rows");
    sender.assertRefusal("a/b/c/d", "name", 3L, "stopped after 1 of 3 rows");
    sender.sendFile("a/b/c", "name", 1L);
    sender.assertBilled("a/b/c");
  }

  @Test
  void refusesAnEditedCopyUnderANewName() {
    sender.sendFile(createFile(1000), "usage.csv");
    sender.assertRefusal(createFile(999) + "/x", "corrected.csv", "many rows of another");
    sender.sendFile("x/" + createFile(100), "overlapping.csv");
    sender.sendFile(createFile(999) + "/y", "separate.csv", 0L);
    assertThat(sender.billedValues).hasSize(2101);
  }

  @Test
  void refusesARegisteredFileWhoseRowsHaveGainedIds() {
    sender.sendFile("a", "name");
    sender.format = TextFormat.JSON_LINES;
    String rowWithId = "{\"site_id\":1,\"stream_id\":1,\"sequence\":0,\"value\":\"a\"}";
    sender.assertRefusal(rowWithId, "name", "1 rows that were sent without");
    sender.assertRefusal(rowWithId, "other", "sent without ids");
    sender.sendFile(rowWithId, "other", 0L);
    sender.assertBilled("a/a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"site_id\":1,"})
  void refusesAnUnnamedFileWhoseRowsHaveGainedIds(String partialId) {
    sender.format = TextFormat.JSON_LINES;
    String row = "{\"site_id\":1,\"stream_id\":1,\"sequence\":%d,\"value\":\"%s\"}/";
    sender.sendFile("{%1$s\"value\":\"a\"}/{%1$s\"value\":\"b\"}".formatted(partialId), null);
    sender.assertRefusal(row.formatted(0, "a") + row.formatted(1, "b"), null, "sent without ids");
    sender.assertRefusal("{\"value\":\"x\"}/" + row.formatted(1, "b"), null, "sent without ids");
    sender.sendFile(row.formatted(2, "c"), null);
    sender.assertBilled("a/b/c");
  }

  @Test
  void acceptsCorrectionsOfRegisteredRows() {
    sender.format = TextFormat.JSON_LINES;
    sender.sendFile("{\"value\":\"a\"}", null);
    sender.sendFile(
        "{\"site_id\":1,\"stream_id\":%d,\"sequence\":0,\"value\":\"a\"}"
            .formatted(CorrectionIds.toStreamId(1)),
        null);
    sender.assertBilled("a/a");
  }

  @Test
  void refusesANewFileThatMayHaveAMisspelledIdField() {
    sender.format = TextFormat.JSON_LINES;
    String row = "{\"site_id\":1,\"stream_id\":1,\"seq\":0,\"value\":\"%s\"}/";
    sender.assertRefusal(row.formatted("a"), "name", "misspelling of the third");
    sender.sendFile(row.formatted("a"), "name", 0L);
    sender.sendFile(row.formatted("a") + row.formatted("b"), "name");
    sender.assertBilled("a/b");
  }

  @Test
  void acceptsAFileWhoseUnknownColumnHasBecomeAField() {
    sender.format = TextFormat.JSON_LINES;
    String row = "{\"value\":\"%s\",\"fee\":%d}/";
    sender.sendFile(row.formatted("a", 5), "name");
    sender.sendFile("{\"value\":\"x\"}", "without-column");
    sender.schema =
        sender.schema.evolveSchema(sender.schema.appendFields(List.of(Field.ofInteger("fee"))));

    sender.sendFile(row.formatted("a", 5), "name");
    sender.sendFile(row.formatted("a", 5) + row.formatted("b", 6), "name");
    sender.assertRefusal(row.formatted("a", 5) + row.formatted("b", 7), "name", "does not start");
    sender.assertRefusal(row.formatted("x", 5), "without-column", "does not start");
    sender.assertBilled("a/x/b");
  }

  @Test
  void keepsTheFirstAndTheLatestVersions() {
    int lastRowCount = FileRegistrar.MAX_VERSION_COUNT + 1;
    IntStream.rangeClosed(1, lastRowCount)
        .forEach(rowCount -> sender.sendFile(createFile(rowCount), "name"));
    sender.sendFile(createFile(1), "name");
    sender.assertRefusal(createFile(2), "name", "does not start with");
    sender.sendFile(createFile(3), "name");
    sender.assertBilled(createFile(lastRowCount));
  }

  @Test
  void refusesTheLaterOfTwoConcurrentCopies() {
    sender.sendFile("p/a", "samples-a");
    sender.sendFile("q/b", "samples-b");
    sender.concurrentActions.add(() -> sender.sendFile("a/b", "first"));
    assertThatThrownBy(() -> sender.sendFile("a/b", "second"))
        .hasMessageContaining("--source-name=first");
    sender.concurrentActions.add(() -> sender.sendFile("c/d", null));
    assertThatThrownBy(() -> sender.sendFile("x/d", null))
        .hasMessageContaining("another first record");
    sender.assertBilled("p/a/q/b/a/b/c/d");
  }

  /** Covers each pair of files of up to three distinct rows, sent concurrently under one name. */
  @Test
  void billsEachRowOfAnAcceptedFileOnceUnderConcurrency() {
    List<String> files =
        List.of("a b c a/b a/c b/a b/c c/a c/b a/b/c a/c/b b/a/c b/c/a c/a/b c/b/a".split(" ", -1));
    for (String winner : files) {
      for (String loser : files) {
        FileSenderFixture cluster = new FileSenderFixture();
        cluster.concurrentActions.add(() -> cluster.sendFile(winner, "name"));
        boolean isAccepted =
            catchThrowableOfType(
                    MalformedDataException.class, () -> cluster.sendFile(loser, "name"))
                == null;
        assertThat(isAccepted).as("%s after %s", loser, winner).isEqualTo(loser.startsWith(winner));
        cluster.assertBilled(isAccepted ? loser : winner);
      }
    }
  }

  private static String formatRow(long siteId, String value) {
    return "{\"site_id\":%d,\"value\":\"%s\"}/".formatted(siteId, value);
  }

  private static String createFile(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining("/"));
  }
}
