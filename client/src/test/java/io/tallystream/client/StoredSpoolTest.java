package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains the spool that each release wrote; see docs/formats.md. */
class StoredSpoolTest {
  private static final Path SPOOLS = Path.of("src/test/resources/stored-spools");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long MAX_SPOOL_BYTES = 1 << 20;

  @AutoClose
  private final ProcessEnvironment server = ProcessEnvironment.createForClient("receiver");

  private final FakeReceiver receiver = new FakeReceiver();

  /** With {@code -DnewRelease=VERSION}, writes that release's spool with the current code. */
  @BeforeAll
  static void createSpoolOfNewRelease() throws Exception {
    String release = System.getProperty("newRelease");
    if (release == null) {
      return;
    }
    Path directory = Files.createDirectory(SPOOLS.resolve(release));
    FakeReceiver fullReceiver = new FakeReceiver();
    fullReceiver.responder =
        frame -> new RetryLater(frame.requestId(), 10, false, "", "disk is full");
    try (ProcessEnvironment environment = ProcessEnvironment.createForClient("receiver")) {
      ClientOptions options = startReceiver(fullReceiver, environment);
      try (TallyClient client = openClient(options, directory)) {
        client.sendRecords(7, 1, 0, createRecords("001", "002", "262010000000001")).join();
        client.sendRecords(8, Long.MAX_VALUE, 1L << 40, createRecords("0")).join();
      }
      // The restart begins a second file.
      try (TallyClient client = openClient(options, directory)) {
        client.sendRecords(7, 1, 3, createRecords("003", "004")).join();
      }
    }
    Files.delete(directory.resolve(".lock"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "cb435ba5", "0.3.0", "0.4.0", "0.5.0"})
  void sendsEveryRecordUnderItsIdAndContinues(String release, @TempDir Path directory)
      throws Exception {
    for (Path file : listFiles(SPOOLS.resolve(release))) {
      Files.copy(file, directory.resolve(file.getFileName()));
    }

    int flushedFrameCount;
    try (TallyClient client = openClient(startReceiver(receiver, server), directory)) {
      client.sendRecords(7, 1, 5, createRecords("005")).join();
      client.flush(TIMEOUT);
      flushedFrameCount = receiver.frames.size();
      client.awaitPublication(TIMEOUT);
    }

    assertThat(receiver.frames).hasSize(flushedFrameCount);
    assertThat(receiver.frames.stream().flatMap(StoredSpoolTest::formatRecords))
        .containsOnly(
            "7,1,0,001,1000",
            "7,1,1,002,999",
            "7,1,2,262010000000001,998",
            "8,9223372036854775807,1099511627776,0,1000",
            "7,1,3,003,1000",
            "7,1,4,004,999",
            "7,1,5,005,1000");
    assertThat(listFiles(directory))
        .filteredOn(file -> !SpoolStateFiles.NAMES.contains(file.getFileName().toString()))
        .allSatisfy(file -> assertThat(file).isEmptyFile());
  }

  private static ClientOptions startReceiver(FakeReceiver receiver, ProcessEnvironment environment)
      throws IOException {
    return ClientOptions.forReceivers(List.of(receiver.listenOnFreePort(environment)))
        .withSchema(FakeReceiver.SCHEMA);
  }

  private static TallyClient openClient(ClientOptions options, Path directory) throws IOException {
    return TallyClient.connect(options, new SpoolOptions(directory, MAX_SPOOL_BYTES));
  }

  /** The volumes count down from 1000. */
  private static Columns createRecords(String... subscriberIds) {
    RecordBatch batch = new RecordBatch(FakeReceiver.SCHEMA);
    for (int index = 0; index < subscriberIds.length; index++) {
      batch.addRecord(Map.of("subscriber_id", subscriberIds[index], "volume", 1000 - index));
    }
    return batch.getColumns();
  }

  /** Returns the site id, stream id, sequence, subscriber id and volume of each record. */
  private static Stream<String> formatRecords(DataFrame frame) {
    Columns records = new Columns(FakeReceiver.SCHEMA, frame.recordCount());
    records.readRows(new ByteReader(frame.body()), frame.recordCount());
    return IntStream.range(0, frame.recordCount())
        .mapToObj(
            rowIndex ->
                "%s,%s,%s,%s,%s"
                    .formatted(
                        frame.siteId(),
                        frame.streamId(),
                        frame.firstSequence() + rowIndex,
                        Digits.decodeDigits(records.getLong(0, rowIndex)),
                        records.getLong(1, rowIndex)));
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
