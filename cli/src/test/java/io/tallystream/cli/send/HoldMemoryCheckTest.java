package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.api.job.Window;
import io.tallystream.cluster.routes.TimeRoutes.ReportResponse;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The file spans 100 windows. With a key for each row, their state takes 12.8 MB. */
class HoldMemoryCheckTest {
  private static final int ROW_COUNT = 400_000;
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field KEY = Field.ofInteger("key");
  private static final Schema SCHEMA = Schema.of(TIME, KEY);

  private RecordStream source = Pipeline.readFrom(SCHEMA);
  private Field keyField = KEY;
  private String keyPrefix = "";
  private long acceptedCount;
  private double memoryUsage;

  @Test
  void refusesFileWhoseWindowsExceedHalfOfTheCapacity() {
    assertThatThrownBy(() -> checkMemory(this::computeUnorderedTime, ROW_COUNT, 8 << 20))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(
            "allow a file 4 MiB; add workers or heap, or sort the unsent rows by event time")
        .hasMessageContaining("max_site_openings_per_hour");
  }

  @Test
  void omitsAcceptedRowsFromTheEstimate() {
    LongUnaryOperator timeByIndex =
        index -> START_MILLIS + (index >= 390_000 && index % 2 == 0 ? 0 : index);
    assertThatThrownBy(() -> checkMemory(timeByIndex, ROW_COUNT, 8 << 20))
        .isInstanceOf(MalformedDataException.class);

    acceptedCount = 390_000;
    assertThatNoException().isThrownBy(() -> checkMemory(timeByIndex, ROW_COUNT, 8 << 20));
  }

  @Test
  void refusesUnorderedRowsAfterFewAcceptedRows() {
    acceptedCount = 1_000;
    assertThatThrownBy(() -> checkMemory(this::computeUnorderedTime, ROW_COUNT, 8 << 20))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void countsTheBytesOfStringKeys() {
    keyField = Field.ofString("key");
    source = Pipeline.readFrom(Schema.of(TIME, keyField));
    assertThatNoException()
        .isThrownBy(() -> checkMemory(this::computeUnorderedTime, ROW_COUNT, 40 << 20));

    keyPrefix = "k".repeat(80);
    assertThatThrownBy(() -> checkMemory(this::computeUnorderedTime, ROW_COUNT, 40 << 20))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void acceptsFileWhoseWindowsFit() {
    assertThatNoException().isThrownBy(() -> checkMemory(this::computeUnorderedTime, 997, 8 << 20));
  }

  @Test
  void acceptsOrderedFileWithImplausibleTimes() {
    assertThatNoException()
        .isThrownBy(
            () ->
                checkMemory(
                    index -> index % 10 == 0 ? 1 : START_MILLIS + index, ROW_COUNT, 1 << 20));
  }

  @Test
  void acceptsFileWhoseRowsTheJobFilters() {
    source = source.filter(row -> row.getLong(KEY) == 0);

    assertThatNoException()
        .isThrownBy(() -> checkMemory(this::computeUnorderedTime, ROW_COUNT, 8 << 20));
  }

  @Test
  void acceptsFileWhoseWindowsFitEvenWithoutTheJobsFilter() {
    source = source.filter(row -> row.getLong(KEY) != 0);

    assertThatNoException().isThrownBy(() -> checkMemory(this::computeUnorderedTime, 997, 8 << 20));
  }

  @Test
  void refusesFileWhoseRowsTheFilterKeeps() {
    source = source.filter(row -> row.getLong(KEY) != 0);

    assertThatThrownBy(() -> checkMemory(this::computeUnorderedTime, ROW_COUNT, 8 << 20))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void countsTheKeysThatTheJobComputes() {
    source =
        source.flatMap(
            SCHEMA,
            (row, emitter) -> {
              for (int index = 0; index < 4; index++) {
                emitter
                    .addRow()
                    .setLong(TIME, row.getLong(TIME))
                    .setLong(KEY, 4 * row.getLong(KEY) + index);
              }
            });

    assertThatNoException().isThrownBy(() -> checkMemory(this::computeUnorderedTime, 199, 8 << 20));
    assertThatThrownBy(() -> checkMemory(this::computeUnorderedTime, 997, 8 << 20))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void refusesFileIfOtherStateLeavesTooLittleMemory() {
    memoryUsage = 0.75;

    assertThatThrownBy(() -> checkMemory(this::computeUnorderedTime, 997, 8 << 20))
        .hasMessageContaining("allow a file 1 MiB");
  }

  @Test
  void acceptsFileWithAPoisonRecord() {
    source =
        source.filter(
            row -> {
              throw new StackOverflowError();
            });

    assertThatNoException().isThrownBy(() -> checkMemory(this::computeUnorderedTime, 997, 8 << 20));
  }

  private long computeUnorderedTime(long index) {
    return START_MILLIS + index * 611_953 % ROW_COUNT;
  }

  private void checkMemory(LongUnaryOperator timeByIndex, int keyCount, long capacityBytes)
      throws IOException {
    StringBuilder file = new StringBuilder("site_id,stream_id,sequence,time,key\n");
    for (int index = 0; index < ROW_COUNT; index++) {
      file.append(
          "1,1,"
              + index
              + ","
              + timeByIndex.applyAsLong(index)
              + ","
              + keyPrefix
              + index % keyCount
              + "\n");
    }
    Schema schema = Schema.of(TIME, keyField);
    RecordReader reader =
        new RecordReader(
            TextFormat.CSV,
            new ByteArrayInputStream(file.toString().getBytes(StandardCharsets.UTF_8)),
            schema);
    Pipeline pipeline =
        source
            .keyBy(keyField)
            .aggregate(
                Window.ofTumbling(TIME, Duration.ofSeconds(4), Duration.ZERO),
                Aggregate.count("record_count"));
    try (ChunkSpool spool = new ChunkSpool(schema)) {
      while (spool.getRecordCount() < ROW_COUNT) {
        spool.writeChunk(reader.readChunk(50_000, SpoolWriter.MAX_RUN_LENGTH));
      }
      HoldMemoryCheck.checkMemory(
          pipeline,
          spool,
          new ReportResponse(memoryUsage, 0, capacityBytes, null),
          TimeOptions.DEFAULTS.minEventTimeMillis(),
          runs -> runs.stream().mapToLong(this::countAcceptedIds).sum());
    }
  }

  private long countAcceptedIds(RecordReader.Run run) {
    return Math.min(run.rowCount(), Math.max(0, acceptedCount - run.firstSequence()));
  }
}
