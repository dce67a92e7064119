package io.tallystream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimeSorterTest {
  private static final Schema SCHEMA =
      Schema.of(Field.ofTimestamp("time"), Field.ofInteger("index"));

  /** Three sites follow each other with the times 0 to 999, except for one misdated record. */
  @ParameterizedTest
  @ValueSource(ints = {100, 900, 1_000_000})
  void noChunkPrecedesTheTimesOfAnEarlierOne(int misdatedMillis) throws IOException {
    List<Long> indexes = new ArrayList<>();
    long latestMillis = 0;
    for (Chunk chunk : sortRows(1_000, index -> index == 100 ? misdatedMillis : index % 1_000)) {
      long watermarkMillis = latestMillis;
      for (Run run : chunk.runs()) {
        for (int offset = 0; offset < run.rowCount(); offset++) {
          long index = chunk.records().getLong(1, run.firstRow() + offset);
          assertThat(run.siteId() * 1_000 + run.firstSequence() + offset).isEqualTo(index);
          long timeMillis = index == 100 ? misdatedMillis : index % 1_000;
          assertThat(timeMillis).isGreaterThanOrEqualTo(watermarkMillis);
          latestMillis = Math.max(latestMillis, timeMillis);
          indexes.add(index);
        }
      }
    }
    assertThat(indexes.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 3_000).boxed().toList());
  }

  /** A row may be sent early by the jitter, and another one late by it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void consecutiveMisdatedRowsDoNotDelayTheirStream(int jitterMillis) throws IOException {
    List<Chunk> chunks =
        sortRows(
            1_000,
            index ->
                index >= 100 && index < 120 ? 1_900 : index % 1_000 + index % 2 * jitterMillis);
    assertThat(measureMaxLatenessMillis(chunks)).isLessThanOrEqualTo(2L * jitterMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void sortsOneStreamWhoseTimeRestarts(int jitterMillis) throws IOException {
    List<Chunk> chunks = sortRows(3_000, index -> index % 1_000 + index % 2 * jitterMillis);
    assertThat(measureMaxLatenessMillis(chunks)).isLessThanOrEqualTo(2L * jitterMillis);
  }

  @Test
  void frequentDelayedRowsDoNotReorderTheOthers() throws IOException {
    List<Long> orderedTimes = new ArrayList<>();
    for (Chunk chunk : sortRows(3_000, index -> index % 20 == 19 ? 0 : index / 2)) {
      for (Run run : chunk.runs()) {
        for (int row = run.firstRow(); row < run.firstRow() + run.rowCount(); row++) {
          if (chunk.records().getLong(1, row) % 20 != 19) {
            orderedTimes.add(chunk.records().getLong(0, row));
          }
        }
      }
    }
    assertThat(orderedTimes).hasSize(2_850).isSorted();
  }

  @Test
  void limitsTheRunCountOfAnUnorderedStream() throws IOException {
    List<Chunk> chunks = sortRows(3_000, index -> index * 617 % 1_000);
    assertThat(chunks.stream().mapToInt(chunk -> chunk.runs().size()).sum()).isLessThan(150);
  }

  /** The valid times are 10,000 to 11,499. Two of three rows of the second site have another. */
  @ParameterizedTest
  @ValueSource(ints = {7, 1_000_000})
  void frequentInvalidTimesDoNotReorderValidRows(int invalidMillis) throws IOException {
    List<Chunk> chunks =
        sortRows(
            1_500,
            index -> index >= 1_500 && index % 3 > 0 ? invalidMillis : 10_000 + index % 1_500,
            Long.MAX_VALUE,
            sorter -> sorter.setOrder(new EventTimeOrder(10_000, 1_499, 0, 2)));

    long watermarkMillis = 0;
    for (Chunk chunk : chunks) {
      long[] validTimes =
          Arrays.stream(chunk.records().getColumn(0), 0, chunk.records().getRowCount())
              .filter(timeMillis -> timeMillis != invalidMillis)
              .sorted()
              .toArray();
      for (long timeMillis : validTimes) {
        assertThat(timeMillis).isGreaterThanOrEqualTo(watermarkMillis);
        watermarkMillis = timeMillis;
      }
    }
  }

  private static List<Chunk> sortRows(int rowsPerSite, IntUnaryOperator timeByIndex)
      throws IOException {
    return sortRows(rowsPerSite, timeByIndex, 2_000, sorter -> {});
  }

  /** Sorts 3,000 rows, in which the sites follow each other. */
  private static List<Chunk> sortRows(
      int rowsPerSite,
      IntUnaryOperator timeByIndex,
      long nowMillis,
      Consumer<EventTimeSorter> configurer)
      throws IOException {
    StringBuilder file = new StringBuilder("site_id,stream_id,sequence,time,index\n");
    for (int index = 0; index < 3_000; index++) {
      file.append(
          "%d,1,%d,%d,%d\n"
              .formatted(
                  index / rowsPerSite, index % rowsPerSite, timeByIndex.applyAsInt(index), index));
    }
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV, new ByteArrayInputStream(file.toString().getBytes(UTF_8)), SCHEMA);
    List<Chunk> chunks = new ArrayList<>();
    try (ChunkSpool spool = new ChunkSpool(SCHEMA);
        EventTimeSorter sorter = new EventTimeSorter(spool, 200, 0, nowMillis)) {
      while (spool.getRecordCount() < 3_000) {
        spool.writeChunk(reader.readChunk(700, 50));
      }
      configurer.accept(sorter);
      sorter.distributeRecords();
      while (sorter.hasNextChunk()) {
        chunks.add(sorter.readChunk());
      }
    }
    assertThat(chunks.stream().mapToInt(chunk -> chunk.records().getRowCount()).sum())
        .isEqualTo(3_000);
    return chunks;
  }

  /** Returns how far any row is behind the latest time of the chunks before its own. */
  private static long measureMaxLatenessMillis(List<Chunk> chunks) {
    long latestMillis = 0;
    long maxLatenessMillis = 0;
    for (Chunk chunk : chunks) {
      long watermarkMillis = latestMillis;
      for (int row = 0; row < chunk.records().getRowCount(); row++) {
        long timeMillis = chunk.records().getLong(0, row);
        maxLatenessMillis = Math.max(maxLatenessMillis, watermarkMillis - timeMillis);
        latestMillis = Math.max(latestMillis, timeMillis);
      }
    }
    return maxLatenessMillis;
  }
}
