package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.protocol.site.SiteMessage.RetryLater;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes and truncates the files of a real spool, and has the receiver refuse its frames. */
class SpoolAccidentTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SEND_COUNT = 100;

  @AutoClose
  private final ProcessEnvironment server = ProcessEnvironment.createForClient("receiver");

  private final FakeReceiver receiver = new FakeReceiver();
  private final Set<List<Long>> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private Path directory;
  private ClientOptions options;

  @BeforeEach
  void startDeferringReceiver(@TempDir Path parentDirectory) throws IOException {
    directory = Files.createDirectory(parentDirectory.resolve("spool"));
    receiver.responder = frame -> new RetryLater(frame.requestId(), 50, false, "", "disk is full");
    options =
        ClientOptions.forReceivers(List.of(receiver.listenOnFreePort(server)))
            .withSchema(FakeReceiver.SCHEMA);
  }

  /** A negative {@code fileIndex} counts from the end; {@code keptPercent} -1 deletes the file. */
  @ParameterizedTest
  @CsvSource({"0,-1", "1,-1", "-1,-1", "1,50", "-1,50", "-1,0"})
  void reportsLostFileUntilFlushHasThrownAndKeepsTheCursor(int fileIndex, int keptPercent)
      throws Exception {
    try (TallyClient client = openClient()) {
      sendRecords(client);
    }
    List<Path> files = listFiles("spool-");
    Path file = files.get(Math.floorMod(fileIndex, files.size()));
    if (keptPercent < 0) {
      Files.delete(file);
    } else {
      truncateFile(file, keptPercent);
    }
    waitUntilConnectionsClosed();
    acceptFrames();

    try (TallyClient client = openClient()) {
      assertThat(client.getStatus().losses()).hasSize(1);
      await().atMost(TIMEOUT).until(() -> client.getStatus().pendingRecordCount() == 0);
    }
    try (TallyClient client = openClient()) {
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("may be lost");
    }
    try (TallyClient client = openClient()) {
      assertThat(client.findCursor()).contains(Integer.toString(SEND_COUNT));
      client.flush(TIMEOUT);
    }
    assertThat(acknowledgedIds).hasSizeBetween(SEND_COUNT / 2, SEND_COUNT - 1);
  }

  @ParameterizedTest
  @CsvSource({"state-0,false", "state-1,false", "state-,true"})
  void needsOneOfTheStateFiles(String deletedPrefix, boolean expectedLoss) throws Exception {
    try (TallyClient client = openClient()) {
      sendRecords(client);
    }
    deleteFiles(deletedPrefix);
    try (TallyClient client = openClient()) {
      assertThat(client.getStatus().losses()).hasSize(expectedLoss ? 1 : 0);
      assertThat(client.getStatus().pendingRecordCount()).isEqualTo(SEND_COUNT);
      if (expectedLoss) {
        assertThatThrownBy(client::findCursor).hasMessageContaining("both state files");
      } else {
        assertThat(client.findCursor()).contains(Integer.toString(SEND_COUNT));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".lock", "spool-", "state-"})
  void failsSendsAfterDeletionWhileOpenAndDeliversWhatItHeld(String deletedPrefix)
      throws Exception {
    try (TallyClient client = openClient()) {
      sendRecords(client);
      deleteFiles(deletedPrefix);
      if (deletedPrefix.isEmpty()) {
        Files.delete(directory);
      }
      assertThatThrownBy(() -> client.sendRecords(client.assignIds(7, createBatch())).join())
          .hasMessageContaining("deleted or replaced");
      acceptFrames();
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("connect again");
      assertThat(acknowledgedIds).hasSize(SEND_COUNT);
    }
    try (TallyClient client = openClient()) {
      client.sendRecords(client.assignIds(7, createBatch())).join();
      await().atMost(TIMEOUT).until(() -> acknowledgedIds.size() == SEND_COUNT + 1);
    }
  }

  @Test
  void deliversFramesStoredAfterTruncationWhileOpen() throws Exception {
    try (TallyClient client = openClient()) {
      client.sendRecords(7, 1, 0, createBatch().getColumns()).join();
      truncateFile(listFiles("spool-").get(0), 50);
      client.sendRecords(7, 1, 1, createBatch().getColumns()).join();
    }
    waitUntilConnectionsClosed();
    acceptFrames();
    try (TallyClient client = openClient()) {
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("truncated");
    }
    assertThat(acknowledgedIds).contains(List.of(1L, 1L));
  }

  @Test
  void reportsTruncatedFileOnceWithoutPublication() throws Exception {
    receiver.answersQueries = false;
    reportsLostFileUntilFlushHasThrownAndKeepsTheCursor(1, 50);
  }

  @Test
  void reportsLostStateAndTrustsNoCursorOfRetainedEntries() throws Exception {
    acknowledgeWithoutPublication();
    deleteFiles("state-");

    try (TallyClient client = openClient()) {
      assertThatThrownBy(client::findCursor).hasMessageContaining("both state files");
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("both state files");
    }
  }

  @Test
  void reportsMissingFileOfUnpublishedRecords() throws Exception {
    acknowledgeWithoutPublication();
    deleteFiles("spool-");

    try (TallyClient client = openClient()) {
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("unpublished records");
    }
  }

  @Test
  void sendsToAnotherClusterOnceItHasForgottenTheFirst() throws Exception {
    acknowledgeWithoutPublication();
    receiver.clusterId = "other";
    try (OfflineSpool spool = OfflineSpool.openDirectory(directory)) {
      spool.forgetCluster();
    }

    try (TallyClient client = openClient()) {
      client.sendRecords(client.assignIds(7, createBatch())).join();
      client.flush(TIMEOUT);
    }

    assertThat(acknowledgedIds).hasSize(SEND_COUNT + 1);
  }

  private void acknowledgeWithoutPublication() throws Exception {
    receiver.answersQueries = false;
    acceptFrames();
    try (TallyClient client = openClient()) {
      sendRecords(client);
      client.flush(TIMEOUT);
    }
  }

  @Test
  void refusesCursorOfDrainedSpoolWithoutStateAlsoAfterFlushHasThrown() throws Exception {
    acceptFrames();
    try (TallyClient client = openClient()) {
      sendRecords(client);
      client.awaitPublication(TIMEOUT);
    }
    deleteFiles("state-");

    try (TallyClient client = openClient()) {
      assertThatThrownBy(client::findCursor).hasMessageContaining("both state files");
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("both state files");
    }
    try (TallyClient client = openClient()) {
      assertThatThrownBy(client::findCursor).hasMessageContaining("both state files");
    }
  }

  @Test
  void storesNoFrameOfOversizedSend() throws Exception {
    RecordBatch batch = new RecordBatch(FakeReceiver.SCHEMA);
    for (int index = 0; index <= SiteMessage.MAX_FRAME_RECORDS; index++) {
      batch.addRecord(Map.of("subscriber_id", "0012", "volume", index % 1000));
    }
    acceptFrames();
    try (TallyClient client = openClient()) {
      assertThatThrownBy(() -> client.sendRecords(7, batch, new CursorUpdate(null, "1")).join())
          .hasMessageContaining("maxBytes");
      client.sendRecords(client.assignIds(7, createBatch())).join();
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("maxBytes");
      assertThat(acknowledgedIds).containsExactly(List.of(client.getStreamId(), 0L));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cursorDoesNotPassAFailedSend(boolean oversized) throws Exception {
    RecordBatch failing = createBatch();
    for (int index = 0; oversized && index < SiteMessage.MAX_FRAME_RECORDS; index++) {
      failing.addRecord(Map.of("subscriber_id", "0012", "volume", index % 1000));
    }
    failing.getColumns().setLong(1, 0, oversized ? 5 : -5);
    try (TallyClient client = openClient()) {
      sendRecord(client, null, "1").join();
      var unused = client.sendRecords(7, failing, new CursorUpdate("1", "2"));
      assertCursorRefused(sendRecord(client, "2", "3"));
      assertThat(client.findCursor()).contains("1");
      assertCursorRefused(sendRecord(client, "2", "3"));
      assertCursorRefused(sendRecord(client, "3", "4"));

      sendRecord(client, "1", "2").join();
      assertThat(client.findCursor()).contains("2");
      acceptFrames();
      assertThatThrownBy(() -> client.flush(TIMEOUT)).isInstanceOf(SendException.class);
      assertThat(acknowledgedIds).map(id -> id.get(1)).containsExactlyInAnyOrder(0L, 1L);
    }
  }

  @Test
  void cursorDoesNotPassAFailedSendOfAnotherThread() throws Exception {
    String oversizedCursor = "1".repeat(65_536);
    try (TallyClient client = openClient()) {
      callOnNewThread(() -> sendRecord(client, null, oversizedCursor).isDone());
      assertThat(client.findCursor()).isEmpty();
      assertCursorRefused(sendRecord(client, oversizedCursor, "2"));

      callOnNewThread(() -> sendRecord(client, null, "2").join());
      assertThat(client.findCursor()).contains("2");
    }
  }

  @Test
  void refusesARepeatedSendWithACursorAlsoAfterARestart() throws Exception {
    try (TallyClient client = openClient()) {
      sendRecord(client, null, "1").join();
      assertCursorRefused(sendRecord(client, null, "1"));
      assertThatThrownBy(() -> sendRecord(client, "1", "1").join())
          .hasMessageContaining("must differ");
    }
    try (TallyClient client = openClient()) {
      assertCursorRefused(sendRecord(client, null, "1"));
      assertThat(client.getStatus().pendingRecordCount()).isOne();
    }
  }

  @Test
  void refusesToContinueFromTheStoredCursorWhileALaterSendWaitsForSpace() throws Exception {
    String firstCursor = "1".repeat(40_000);
    try (TallyClient client = openClient()) {
      sendRecord(client, null, firstCursor).join();
      var unused = sendRecord(client, firstCursor, "2".repeat(40_000));

      assertThat(client.findCursor()).contains(firstCursor);
      assertCursorRefused(sendRecord(client, firstCursor, "2"));
    }
  }

  @Test
  void inspectionLeavesTheFilesUnchanged() throws Exception {
    try (TallyClient client = openClient()) {
      sendRecords(client);
    }
    List<Path> files = listFiles("");
    try (OfflineSpool spool = OfflineSpool.openReadOnly(directory)) {
      assertThat(spool.getPendingRecordCount()).isEqualTo(SEND_COUNT);
    }
    assertThat(listFiles("")).isEqualTo(files);
  }

  @Test
  void releasesTheLockWhenClosedOnAnInterruptedThread() throws Exception {
    TallyClient interruptedClient = openClient();
    sendRecords(interruptedClient);
    Thread.currentThread().interrupt();
    interruptedClient.close();
    assertThat(Thread.interrupted()).isTrue();

    try (TallyClient client = openClient()) {
      assertThat(client.getStatus().pendingRecordCount()).isEqualTo(SEND_COUNT);
    }
  }

  @Test
  void createsOwnerOnlyFilesInAnExistingDirectory() throws Exception {
    try (TallyClient client = openClient()) {
      sendRecords(client);
    }
    assertThat(listFiles("s"))
        .isNotEmpty()
        .allSatisfy(
            file ->
                assertThat(Files.getPosixFilePermissions(file))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------")));
  }

  @Test
  void failsOutOfRangeValueBeforeSpooling() throws Exception {
    try (TallyClient client = openClient()) {
      Columns records = createBatch().getColumns();
      records.setLong(1, 0, -5);
      assertThatThrownBy(() -> client.sendRecords(7, 1, 0, records).join())
          .hasMessageContaining("row 0: volume=-5 must be between 0 and 1000");
      assertThat(client.getStatus().pendingRecordCount()).isZero();
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("volume=-5");
    }
  }

  @Test
  void listsResendsAndRemovesRefusedFrames() throws Exception {
    refuseSitesFrom(8);
    try (TallyClient client = openClient()) {
      RefusedFrames refusedFrames = client.getRefusedFrames();
      List<RefusedFrame> notified = new CopyOnWriteArrayList<>();
      refusedFrames.setListener(notified::add);
      for (long siteId = 7; siteId <= 9; siteId++) {
        client.sendRecords(client.assignIds(siteId, createBatch())).join();
      }
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("2 refused records");
      assertThat(notified).hasSize(2);

      refuseSitesFrom(9);
      refusedFrames.resendFrames();
      assertThatThrownBy(() -> client.flush(TIMEOUT)).hasMessageContaining("1 refused records");
      refusedFrames.removeVisitedFrames();
      List<RefusedFrame> visited = new ArrayList<>();
      refusedFrames.visitFrames(visited::add);
      assertThat(visited).hasSize(1);
      assertThat(visited.get(0).reason()).contains("site_id=9");
      assertThat(visited.get(0).decodeRecords(FakeReceiver.SCHEMA).getLong(1, 0)).isEqualTo(5);

      refusedFrames.removeVisitedFrames();
      client.flush(TIMEOUT);
    }
    assertThat(receiver.frames).extracting(DataFrame::siteId).containsExactly(7L, 8L, 9L, 8L, 9L);
  }

  private void refuseSitesFrom(long firstSiteId) {
    receiver.responder =
        frame ->
            frame.siteId() >= firstSiteId
                ? new Refusal(
                    frame.requestId(), RefusalCode.FORBIDDEN_SITE, "site_id=" + frame.siteId())
                : FakeReceiver.acknowledgeFrame(frame);
  }

  /** Frames of a closed client may still be unread, and must not count as acknowledged. */
  private void waitUntilConnectionsClosed() {
    await().atMost(TIMEOUT).until(() -> receiver.connectionCount.get() == 0);
  }

  private void acceptFrames() {
    receiver.responder =
        frame -> {
          acknowledgedIds.add(List.of(frame.streamId(), frame.firstSequence()));
          return FakeReceiver.acknowledgeFrame(frame);
        };
  }

  private static void callOnNewThread(Callable<?> action) throws Exception {
    FutureTask<?> task = new FutureTask<>(action);
    Thread thread = new Thread(task);
    thread.start();
    thread.join();
    task.get();
  }

  private TallyClient openClient() throws IOException {
    return TallyClient.connect(
        options.withMinTimeoutMillis(TIMEOUT.toMillis()), new SpoolOptions(directory, 64 << 10));
  }

  private static void sendRecords(TallyClient client) throws InterruptedException {
    CompletableFuture<?> lastSend = sendRecord(client, null, "1");
    for (int count = 1; count < SEND_COUNT; count++) {
      lastSend = sendRecord(client, Integer.toString(count), Integer.toString(count + 1));
    }
    lastSend.join();
  }

  private static CompletableFuture<?> sendRecord(
      TallyClient client, String previousCursor, String nextCursor) throws InterruptedException {
    return client.sendRecords(7, createBatch(), new CursorUpdate(previousCursor, nextCursor));
  }

  private static void assertCursorRefused(CompletableFuture<?> send) {
    assertThatThrownBy(send::join).hasMessageContaining("continue from findCursor()");
  }

  private static RecordBatch createBatch() {
    return new RecordBatch(FakeReceiver.SCHEMA)
        .addRecord(Map.of("subscriber_id", "0012", "volume", 5));
  }

  private static void truncateFile(Path file, int keptPercent) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(channel.size() * keptPercent / 100);
    }
  }

  private void deleteFiles(String prefix) throws IOException {
    for (Path file : listFiles(prefix)) {
      Files.delete(file);
    }
  }

  private List<Path> listFiles(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }
}
