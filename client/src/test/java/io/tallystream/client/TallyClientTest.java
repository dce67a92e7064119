package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.protocol.site.SiteMessage.SiteLimited;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TallyClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ProcessEnvironment server = ProcessEnvironment.createForClient("receiver");
  private final FakeReceiver receiver = new FakeReceiver();
  private ClientOptions options;

  @BeforeEach
  void startReceiver() throws IOException {
    Endpoint endpoint = receiver.listenOnFreePort(server);
    options =
        ClientOptions.forReceivers(List.of(endpoint)).withMinTimeoutMillis(TIMEOUT.toMillis());
  }

  @AfterEach
  void stopReceiver() {
    server.close();
  }

  @Test
  void numbersRecordsDenselyAndSplitsLargeBatches() throws Exception {
    try (TallyClient client = TallyClient.connect(options);
        TallyClient restartedClient = TallyClient.connect(options)) {
      assertThat(client.getSchema(TIMEOUT)).isEqualTo(FakeReceiver.SCHEMA);
      client.sendRecords(client.assignIds(7, createBatch(3))).join();
      CompletableFuture<?> outcome =
          client.sendRecords(client.assignIds(7, createBatch(SiteMessage.MAX_FRAME_RECORDS + 1)));
      client.flush(TIMEOUT);
      assertThat(outcome).succeedsWithin(TIMEOUT);
      assertThat(receiver.frames)
          .allMatch(frame -> frame.siteId() == 7 && frame.streamId() == client.getStreamId())
          .extracting(DataFrame::firstSequence, DataFrame::recordCount)
          .containsExactly(tuple(0L, 3), tuple(3L, 65_536), tuple(65_539L, 1));
      assertThat(restartedClient.getStreamId()).isNotEqualTo(client.getStreamId());
    }
  }

  @Test
  void keepsRecordsWhileTheReceiverLacksTheirAppendedField() throws Exception {
    Schema appended =
        FakeReceiver.SCHEMA.appendFields(List.of(Field.ofInteger("surcharge").asOptional()));
    RecordBatch batch = new RecordBatch(appended);
    batch.addRecord(Map.of("subscriber_id", "1", "volume", 10, "surcharge", 5));
    try (TallyClient client = TallyClient.connect(options.withSchema(appended))) {
      CompletableFuture<?> outcome = client.sendRecords(client.assignIds(7, batch));
      await()
          .atMost(TIMEOUT)
          .until(() -> client.getLastProblem().contains("lacks fields=[surcharge]"));
      assertThat(outcome).isNotDone();
      assertThat(receiver.frames).isEmpty();
    }
  }

  @Test
  void completesEarlierFuturesBeforeFlushReturns() throws Exception {
    try (TallyClient client = TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA))) {
      for (int index = 0; index < 2000; index++) {
        CompletableFuture<?> outcome = client.sendRecords(client.assignIds(7, createBatch(1)));
        client.flush(TIMEOUT);
        assertThat(outcome.isDone()).as("send index=%d", index).isTrue();
      }
    }
  }

  @Test
  void sendsSpooledRecordsUnderTheirOriginalIdsAfterARestart(@TempDir Path directory)
      throws Exception {
    ClientOptions withSchema = options.withSchema(FakeReceiver.SCHEMA);
    SpoolOptions spool = new SpoolOptions(directory, 1 << 20);
    receiver.responder = frame -> new RetryLater(frame.requestId(), 10, false, "", "disk is full");
    long firstStreamId;
    try (TallyClient client = TallyClient.connect(withSchema, spool)) {
      firstStreamId = client.getStreamId();
      assertThat(client.sendRecords(client.assignIds(7, createBatch(3)))).succeedsWithin(TIMEOUT);
      assertThatThrownBy(() -> client.flush(Duration.ofMillis(100)))
          .isInstanceOf(TimeoutException.class);
      assertThatThrownBy(() -> TallyClient.connect(withSchema, spool))
          .hasMessageContaining("in use");
    }
    List<DataFrame> acknowledged = new CopyOnWriteArrayList<>();
    receiver.responder =
        frame -> {
          acknowledged.add(frame);
          return FakeReceiver.acknowledgeFrame(frame);
        };
    try (TallyClient client = TallyClient.connect(withSchema, spool)) {
      client.flush(TIMEOUT);
    }
    assertThat(acknowledged)
        .extracting(DataFrame::streamId, DataFrame::firstSequence, DataFrame::recordCount)
        .containsOnly(tuple(firstStreamId, 0L, 3));
  }

  @Test
  void repeatsANumberedBatchUnderItsIdsAfterATimeoutAndInAnotherClient() throws Exception {
    receiver.responder = frame -> new RetryLater(frame.requestId(), 10, false, "", "disk is full");
    RecordBatch records = createBatch(3);
    NumberedBatch batch;
    long streamId;
    try (TallyClient client = TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA))) {
      streamId = client.getStreamId();
      batch = client.assignIds(7, records);
      records.getColumns().clear();
      for (int attempt = 0; attempt < 2; attempt++) {
        var unused = client.sendRecords(batch);
        assertThatThrownBy(() -> client.flush(Duration.ZERO)).isInstanceOf(TimeoutException.class);
      }
      await().atMost(TIMEOUT).until(() -> receiver.frames.size() >= 2);
    }
    receiver.responder = FakeReceiver::acknowledgeFrame;
    try (TallyClient client = TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA))) {
      client.sendRecords(batch).join();
    }
    assertThat(receiver.frames)
        .extracting(DataFrame::streamId, DataFrame::firstSequence, DataFrame::recordCount)
        .containsOnly(tuple(streamId, 0L, 3));
  }

  @Test
  void assignsNoIdsToAnInvalidBatch() {
    RecordBatch invalid = createBatch(2);
    invalid.getColumns().setLong(1, 1, -5);
    try (TallyClient client = TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.assignIds(7, invalid))
          .withMessageContaining("row 1: volume=-5");
      assertThat(client.assignIds(7, createBatch(1)).frames())
          .extracting(Frame::firstSequence)
          .containsExactly(0L);
    }
  }

  @Test
  void interruptedSendUsesNoSequences(@TempDir Path directory) throws Exception {
    try (TallyClient client = connectWithSpool(directory.resolve("spool"))) {
      RecordBatch batch = createBatch(3);
      CursorUpdate cursor = new CursorUpdate(null, "3");
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> client.sendRecords(7, batch, cursor).join())
          .isInstanceOf(InterruptedException.class);
      client.sendRecords(7, batch, cursor).join();
      client.flush(TIMEOUT);
      assertThat(receiver.frames).extracting(DataFrame::firstSequence).containsExactly(0L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"volume/spool", "volume"})
  void refusesToContinueFromADeletedSpoolUntilItsCursorIsSet(
      String deletedPath, @TempDir Path directory) throws Exception {
    Path spool = directory.resolve("volume/spool");
    try (TallyClient client = connectWithSpool(spool)) {
      client.sendRecords(7, createBatch(3), new CursorUpdate(null, "3")).join();
      client.flush(TIMEOUT);
    }
    Files.move(directory.resolve(deletedPath), directory.resolve("deleted"));

    for (int startCount = 0; startCount < 2; startCount++) {
      try (TallyClient client = connectWithSpool(spool)) {
        assertThatThrownBy(client::findCursor).hasMessageContaining("lost");
        assertThat(client.sendRecords(7, createBatch(3), new CursorUpdate(null, "3")))
            .failsWithin(TIMEOUT);
        assertThatThrownBy(() -> client.flush(TIMEOUT)).isInstanceOf(SendException.class);
      }
    }
    try (TallyClient client = connectWithSpool(spool)) {
      client.sendRecords(7, createBatch(0), new CursorUpdate(null, "3")).join();
      assertThat(client.findCursor()).contains("3");
      client.sendRecords(7, createBatch(1), new CursorUpdate("3", "4")).join();
      client.flush(TIMEOUT);
    }
    assertThat(receiver.frames).extracting(DataFrame::recordCount).containsExactly(3, 1);
  }

  @Test
  void flushesAfterAWaitForPublicationHasTimedOut(@TempDir Path directory) throws Exception {
    receiver.answersQueries = false;
    try (TallyClient client = connectWithSpool(directory)) {
      client.sendRecords(client.assignIds(7, createBatch(3))).join();
      assertThatThrownBy(() -> client.awaitPublication(Duration.ofMillis(100)))
          .isInstanceOf(TimeoutException.class);

      client.flush(TIMEOUT);

      assertThat(client.getStatus().acknowledgedRecordCount()).isEqualTo(3);
    }
  }

  @Test
  void answersGettersInACallback() throws Exception {
    receiver.responder = frame -> new RetryLater(frame.requestId(), 10, false, "", "disk is full");
    try (TallyClient client = TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA))) {
      CompletableFuture<ClientStatus> status =
          client
              .sendRecords(client.assignIds(7, createBatch(3)))
              .thenApply(none -> client.getStatus());
      receiver.responder = FakeReceiver::acknowledgeFrame;

      assertThat(status).succeedsWithin(TIMEOUT).returns(3L, ClientStatus::acknowledgedRecordCount);
    }
  }

  @Test
  void sendsNoFrameOfACallWithAValueOutsideTheJobsRange() throws Exception {
    Schema wideSchema = Schema.of(FakeReceiver.SCHEMA.getField(0), Field.ofInteger("volume"));
    RecordBatch batch = new RecordBatch(wideSchema);
    for (int index = 0; index < SiteMessage.MAX_FRAME_RECORDS; index++) {
      batch.addRecord(Map.of("subscriber_id", "1", "volume", 1));
    }
    batch.addRecord(Map.of("subscriber_id", "1", "volume", 2));
    try (TallyClient client = TallyClient.connect(options.withSchema(wideSchema))) {
      NumberedBatch valid = client.assignIds(7, batch);
      batch.addRecord(Map.of("subscriber_id", "1", "volume", Long.MIN_VALUE));

      // The first call may precede the welcome, and the second follows it.
      for (int callCount = 0; callCount < 2; callCount++) {
        assertThatThrownBy(client.sendRecords(client.assignIds(7, batch))::join)
            .hasMessageContaining("nothing was sent");
      }
      client.sendRecords(valid).join();

      assertThat(receiver.frames).extracting(DataFrame::firstSequence).containsExactly(0L, 65_536L);
    }
  }

  private TallyClient connectWithSpool(Path directory) throws IOException {
    return TallyClient.connect(
        options.withSchema(FakeReceiver.SCHEMA), new SpoolOptions(directory, 1 << 20));
  }

  @Test
  void flushReportsEarlierRefusal() throws Exception {
    receiver.responder =
        frame -> new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "site_id=7");
    try (TallyClient client = TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA))) {
      assertThat(client.sendRecords(client.assignIds(7, createBatch(1)))).failsWithin(TIMEOUT);
      assertThatThrownBy(() -> client.flush(TIMEOUT))
          .isInstanceOf(SendException.class)
          .hasMessageContaining("site_id=7");
    }
  }

  @Test
  void blocksAtMemoryBoundAndFailsPendingSendsOnClose() throws Exception {
    receiver.responder = frame -> new RetryLater(frame.requestId(), 10, false, "", "disk is full");
    TallyClient client =
        TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA).withMaxPendingBytes(1));
    CompletableFuture<?> first = client.sendRecords(client.assignIds(7, createBatch(1)));
    FutureTask<CompletableFuture<?>> second =
        new FutureTask<>(() -> client.sendRecords(client.assignIds(7, createBatch(1))));
    new Thread(second).start();
    await().atMost(TIMEOUT).until(() -> receiver.frames.size() >= 3);
    assertThat(second).isNotDone();
    assertThatThrownBy(() -> client.flush(Duration.ZERO))
        .isInstanceOf(TimeoutException.class)
        .hasMessageContaining("disk is full");

    client.close();
    assertThat(first).failsWithin(TIMEOUT);
    assertThat(second.get()).failsWithin(TIMEOUT);
  }

  @Test
  void blocksOnlyTheSendsOfALimitedSite() throws Exception {
    receiver.responder =
        frame ->
            frame.siteId() == 7
                ? new SiteLimited(frame.requestId(), 10, "too many gaps")
                : FakeReceiver.acknowledgeFrame(frame);
    try (TallyClient client =
        TallyClient.connect(options.withSchema(FakeReceiver.SCHEMA).withMaxPendingBytes(2_000))) {
      // Three frames of one record fill the bound.
      for (int index = 0; index < 3; index++) {
        var unused = client.sendRecords(client.assignIds(7, createBatch(1)));
      }
      FutureTask<CompletableFuture<?>> limitedSend =
          new FutureTask<>(() -> client.sendRecords(client.assignIds(7, createBatch(1))));
      FutureTask<CompletableFuture<?>> otherSend =
          new FutureTask<>(() -> client.sendRecords(client.assignIds(8, createBatch(1))));
      new Thread(limitedSend).start();
      new Thread(otherSend).start();

      assertThat(otherSend.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).succeedsWithin(TIMEOUT);
      assertThat(limitedSend).isNotDone();
    }
  }

  @Test
  void refusesInvalidRecordWithoutAddingIt() {
    RecordBatch batch = createBatch(1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> batch.addRecord(Map.of("subscriber_id", "12", "volume", 1001)))
        .withMessageContaining("volume")
        .withMessageContaining("1001");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> batch.addRecord(Map.of("subscriber_id", "1e5", "volume", 1)))
        .withMessageContaining("subscriber_id");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> batch.addRecord(Map.of("subscriber_id", "12")))
        .withMessage("volume is required");
    assertThat(batch.getColumns().getRowCount()).isEqualTo(1);
  }

  private static RecordBatch createBatch(int recordCount) {
    RecordBatch batch = new RecordBatch(FakeReceiver.SCHEMA);
    for (int index = 0; index < recordCount; index++) {
      batch.addRecord(Map.of("subscriber_id", "00" + index, "volume", index % 1000));
    }
    return batch;
  }
}
