package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.send.ChunkSpool.AssignedIds;
import io.tallystream.cli.send.IdAssigner.Comparison;
import io.tallystream.formats.ContentHash;
import io.tallystream.formats.ContentHash.StreamIdentity;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.TextFormat;
import io.tallystream.protocol.HashedSites;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is written as its values, separated by slashes. */
class IdAssignerTest {
  private final FakeIdStore store = new FakeIdStore();
  private final List<String> billedValues = new ArrayList<>();
  private final Map<IdStore.IdRange, String> originals = new HashMap<>();
  private int rejectCount;
  private String header = "value";

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "name")
  void billsOnlyAppendedRowsOfAFileThatIsCorrectedAndThenGrows(@Nullable String name)
      throws Exception {
    for (String file : List.of("a/b/c", "a/b/c/d", "a/b/c", "a/x/c/d", "a/x/c/d/e")) {
      sendFile(file, name, false);
    }
    assertThat(billedValues).containsExactly("a", "b", "c", "d", "e");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "name")
  void refusesInsertedRow(@Nullable String name) throws Exception {
    sendFile("a/b/c", name, false);
    assertThatThrownBy(() -> sendFile("a/x/b/c", name, false))
        .hasMessageContaining("does not start with the 3 rows");
    sendFile("a/b/c/x", name, false);
    assertThat(billedValues).containsExactly("a", "b", "c", "x");
  }

  @Test
  void needsTheOverrideOnceForAFileThatIsCorrectedWhileItGrows() throws Exception {
    sendFile("a/b/c", "name", false);
    sendFile("a/x/c/d", "name", true);
    sendFile("a/x/c/d/e", "name", false);
    assertThat(billedValues).containsExactly("a", "b", "c", "d", "e");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x/b/c", "b/c", "c/b/a", "x/a/b/c"})
  void refusesFileWhoseFirstRowChanged(String file) throws Exception {
    sendFile("a/b/c", null, false);
    assertThatThrownBy(() -> sendFile(file, null, false))
        .hasMessageContaining("another first record");
  }

  @Test
  void refusesAConcatenationOfSentFiles() throws Exception {
    sendFile("a/b", null, false);
    sendFile("c/d", null, false);
    assertThatThrownBy(() -> sendFile("a/b/c/d", null, false))
        .hasMessageContaining("rows of another file");
    sendFile("a/b/b", null, false);
    sendFile("a/b/b/c", null, true);
    sendFile("a/b/b/c/e", null, false);
    assertThat(billedValues).containsExactly("a", "b", "c", "d", "b", "c", "e");
  }

  @Test
  void refusesALargeFileThatContainsASmallSentOne() throws Exception {
    String largeFile =
        IntStream.range(0, 20_000).mapToObj(Integer::toString).collect(Collectors.joining("/"));
    for (String row : List.of("a", "b", "c", "d", "e")) {
      sendFile(row, null, false);
      assertThatThrownBy(() -> sendFile("first/" + row + "/" + largeFile, null, false))
          .hasMessageContaining("another first record");
    }
  }

  @Test
  void refusesASmallSentFileAppendedToALargeOne() throws Exception {
    String largeFile =
        IntStream.range(0, 20_000).mapToObj(Integer::toString).collect(Collectors.joining("/"));
    sendFile("e", null, false);
    sendFile(largeFile, null, false);
    assertThatThrownBy(() -> sendFile(largeFile + "/e", null, false))
        .hasMessageContaining("rows of another file");
  }

  @Test
  void refusesASmallSentFileWithPartialIdsAppendedToALargeOne() throws Exception {
    header = "site_id,value";
    String largeFile =
        IntStream.range(0, 20_000).mapToObj(index -> "7," + index).collect(Collectors.joining("/"));
    sendFile("7,0/7,1/7,2/7,3", null, false);
    sendFile(largeFile, null, false);
    for (String row : List.of("8,a", "8,b", "8,c")) {
      sendFile(row, null, false);
      assertThatThrownBy(() -> sendFile(largeFile + "/" + row, null, false))
          .hasMessageContaining("rows of another file");
    }
    sendFile(largeFile + "/7,0/7,1/7,2/7,3", null, false);
    assertThat(billedValues).hasSize(20_007);
  }

  @Test
  void requiresANameForAnotherFileWithTheSameFirstRow() throws Exception {
    sendFile("a/b/c", null, false);
    assertThatThrownBy(() -> sendFile("a/x/y", null, false))
        .hasMessageContaining("same first record");
    sendFile("a/x/y", "south", false);
    assertThat(billedValues).containsExactly("a", "b", "c", "a", "x", "y");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "name")
  void keepsTheStreamOfVersionOneAfterACorrection(@Nullable String name) throws Exception {
    addRecord(new StreamIdentity(3510171159933651842L, 1011031009436287826L), 0, "a");
    addRecord(new StreamIdentity(3510171159933651842L, 1011031009436287826L), 1, " b");
    sendFile("a/ b/c/d", name, false);
    sendFile("a/x/c/d", name, false);
    assertThat(billedValues).containsExactly("a", " b", "c", "d");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "name")
  void keepsTheLongerOfTwoVersionOneStreamsAfterACorrection(@Nullable String name)
      throws Exception {
    addRecords(new StreamIdentity(79501042639814777L, 2170018609243147905L), "a", "b");
    addRecords(new StreamIdentity(7132083163177171652L, 2023258311244422607L), "a", "b", "c");
    for (String file : List.of("a/b/c/d/e", "a/b", "a/b/x/d/e", "a/b/x/d/e/f")) {
      sendFile(file, name, false);
    }
    assertThat(billedValues).containsExactly("a", "b", "a", "b", "c", "d", "e", "f");
  }

  @Test
  void keepsTheStreamThatVersionTwoDerivedFromAPaddedString() throws Exception {
    addRecord(new StreamIdentity(6775470660950056985L, 3766504767L), 0, " a");
    sendFile(" a/b", null, false);
    sendFile("a/b/c", null, false);
    assertThat(billedValues).containsExactly(" a", "b", "c");
  }

  @Test
  void keepsTheStreamThatVersionTwoDerivedFromAQuoteAfterPadding() throws Exception {
    addRecord(new StreamIdentity(7892104119827298824L, 2050794082L), 0, " \"a\"");
    sendFile(" \"a\"/b", null, false);
    assertThat(billedValues).containsExactly(" \"a\"", "b");
  }

  @Test
  void keepsTheLongerVersionOneStreamIfTheShorterFileIsSentFirst() throws Exception {
    addRecords(new StreamIdentity(79501042639814777L, 2170018609243147905L), "a", "b");
    addRecords(new StreamIdentity(7132083163177171652L, 2023258311244422607L), "a", "b", "c");
    for (String file : List.of("a/b", "a/b/c/d", "a/b/x/d", "a/b/x/d/e")) {
      sendFile(file, "name", false);
    }
    assertThat(billedValues).containsExactly("a", "b", "a", "b", "c", "d", "e");
  }

  @ParameterizedTest
  @CsvSource({"a/x/b/c/d,", "a/x/c/d/b,", "a/b/x/c/d,a/b"})
  void refusesMovedRowsThatVersionTwoHasSent(String file, @Nullable String shorterFile)
      throws Exception {
    addRecords(ContentHash.deriveFromName("name"), "a", "b", "c", "d");
    if (shorterFile != null) {
      sendFile(shorterFile, "name", false);
    }
    assertThatThrownBy(() -> sendFile(file, "name", false)).hasMessageContaining("without a hash");
    sendFile("a/b/c/d/x", "name", false);
    assertThat(billedValues).containsExactly("a", "b", "c", "d", "x");
    assertThat(rejectCount).isOne();
  }

  @Test
  void completesAnInterruptedSendOfVersionTwo() throws Exception {
    addRecord(ContentHash.deriveFromName("name"), 0, "a");
    addRecord(ContentHash.deriveFromName("name"), 2, "c");
    sendFile("a/b/c/d", "name", false);
    assertThat(billedValues).containsExactly("a", "c", "b", "d");
  }

  @Test
  void billsAppendedRowsIfTheOriginalsOfVersionTwoAreGone() throws Exception {
    addRecords(ContentHash.deriveFromName("name"), "a", "b");
    originals.clear();
    sendFile("a/b/c", "name", false);
    assertThat(billedValues).containsExactly("a", "b", "c");
  }

  @Test
  void refusesAnInsertionThatWasFirstSentAtTheOldLength() throws Exception {
    sendFile("a/b/c", "name", false);
    sendFile("a/x/b", "name", false);
    assertThatThrownBy(() -> sendFile("a/x/b/c", "name", false))
        .hasMessageContaining("does not start with the 3 rows");
    sendFile("a/b/c/x/c", "name", false);
    assertThat(billedValues).containsExactly("a", "b", "c", "x", "c");
  }

  @ParameterizedTest
  @CsvSource({
    "false,a/x/y/b,c",
    "false,a/c/d/x,b",
    "false,a/c/d a/c/d/x,b",
    "false,a/b/c/x,d",
    "true,a/x/b/c,d",
    "true,a/c/d/x,b"
  })
  void refusesARowThatMovesToAnUnusedPositionInSeveralSends(
      boolean isVersionTwo, String changedFiles, String movedValue) throws Exception {
    if (isVersionTwo) {
      addRecords(ContentHash.deriveFromName("name"), "a", "b", "c", "d");
    } else {
      sendFile("a/b/c/d", "name", false);
    }
    List<String> files = List.of(changedFiles.split(" ", -1));
    for (String file : files) {
      sendFile(file, "name", false);
    }
    String grownFile = files.get(files.size() - 1) + "/" + movedValue;
    assertThatThrownBy(() -> sendFile(grownFile, "name", false))
        .hasMessageContaining("put new rows at the end");
    sendFile("a/b/c/d/x", "name", false);
    assertThat(billedValues).containsExactly("a", "b", "c", "d", "x");
  }

  @Test
  void billsAppendedRowsAfterACorrectionOfTheLastRow() throws Exception {
    for (String file : List.of("a/b/c", "a/b/x", "a/b/x/d")) {
      sendFile(file, "name", false);
    }
    assertThat(billedValues).containsExactly("a", "b", "c", "d");
  }

  @ParameterizedTest
  @CsvSource({"a/x/c/d,a/b/c/d/e", "a/c/d,a/b/c/d/e", "a/x/c/d,a/x/c/d/e", "a/b/c/d,a/b/c/d/e"})
  void billsAppendedRowsOfAResentFileOfVersionTwo(String resentFile, String grownFile)
      throws Exception {
    addRecords(ContentHash.deriveFromName("name"), "a", "b", "c", "d");
    sendFile(resentFile, "name", false);
    sendFile(grownFile, "name", false);
    assertThat(billedValues).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void refusesAnInsertionIntoAResentFileWithoutOriginals() throws Exception {
    addRecords(ContentHash.deriveFromName("name"), "a", "b");
    originals.clear();
    sendFile("a/b", "name", false);
    assertThatThrownBy(() -> sendFile("a/x/b", "name", false))
        .hasMessageContaining("does not start with the 2 rows");
  }

  @Test
  void resendsEachRowWithoutAnOriginalOnce() throws Exception {
    addRecords(ContentHash.deriveFromName("name"), "a", "b", "c");
    originals.clear();
    sendFile("a/b/c/d", "name", false);
    assertThat(rejectCount).isEqualTo(3);
  }

  private Comparison compareRecords(Chunk chunk) {
    if (originals.isEmpty()) {
      rejectCount += chunk.runs().stream().mapToInt(Run::rowCount).sum();
      return Comparison.UNVERIFIED;
    }
    int earlierRejectCount = rejectCount;
    for (Run run : chunk.runs()) {
      for (int index = 0; index < run.rowCount(); index++) {
        String original =
            originals.get(
                new IdStore.IdRange(run.siteId(), run.streamId(), run.firstSequence() + index, 1));
        rejectCount +=
            chunk.records().getString(0, run.firstRow() + index).equals(original) ? 0 : 1;
      }
    }
    return rejectCount == earlierRejectCount ? Comparison.EQUAL : Comparison.DIFFERENT;
  }

  private void sendFile(String file, @Nullable String name, boolean allowsChangedRows)
      throws IOException, InterruptedException {
    Schema schema = Schema.of(Field.ofString("value"));
    byte[] text = (header + "/" + file).replace('/', '\n').getBytes(UTF_8);
    RecordReader reader = new RecordReader(TextFormat.CSV, new ByteArrayInputStream(text), schema);
    ContentHash hash =
        reader.allowMissingIds(
            LongOpenHashSet.toSet(
                store.ids.stream()
                    .filter(id -> HashedSites.isHashedStream(id.siteId(), id.streamId()))
                    .mapToLong(IdStore.IdRange::siteId)));
    try (ChunkSpool spool = new ChunkSpool(schema);
        RowHashSpool rowHashes = new RowHashSpool()) {
      hash.setRowHashListener(rowHashes::addHash);
      for (Chunk chunk = reader.readChunk(2, 2);
          !chunk.runs().isEmpty();
          chunk = reader.readChunk(2, 2)) {
        spool.writeChunk(chunk);
      }
      IdAssigner.Assignment assignment =
          new IdAssigner(store, this::compareRecords, hash, rowHashes, spool)
              .assignIds(name, allowsChangedRows);
      assignment.markerWriter().storeMarkers();
      AssignedIds ids = assignment.ids();
      spool.startReading(ids);
      while (spool.hasNextChunk()) {
        Chunk chunk = spool.readChunk();
        for (Run run : chunk.runs()) {
          for (int index = 0; index < run.rowCount(); index++) {
            addRecord(
                ids.stream(),
                run.firstSequence() + index,
                chunk.records().getString(0, run.firstRow() + index));
          }
        }
      }
    }
  }

  private void addRecords(StreamIdentity stream, String... values) {
    for (int index = 0; index < values.length; index++) {
      addRecord(stream, index, values[index]);
    }
  }

  private void addRecord(StreamIdentity stream, long sequence, String value) {
    IdStore.IdRange id = new IdStore.IdRange(stream.siteId(), stream.streamId(), sequence, 1);
    if (store.ids.add(id)) {
      originals.put(id, value);
      billedValues.add(value);
    }
  }

  private static final class FakeIdStore implements IdStore {
    final Set<IdRange> ids = new HashSet<>();

    @Override
    public long countIds(List<IdRange> ranges) {
      return ranges.stream()
          .flatMap(
              range ->
                  ids.stream()
                      .filter(
                          id ->
                              id.siteId() == range.siteId()
                                  && id.streamId() == range.streamId()
                                  && id.firstSequence() >= range.firstSequence()
                                  && id.firstSequence() - range.firstSequence() < range.count()))
          .count();
    }

    @Override
    public void addEmptyIds(List<IdRange> ranges) {
      ids.addAll(ranges);
    }
  }
}
