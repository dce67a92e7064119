package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.protocol.site.SiteMessage.Refusal;
import io.tallystream.protocol.site.SiteMessage.RefusalCode;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolTest {
  private static final Endpoint ENDPOINT = new Endpoint("worker", 7000);
  private static final long MAX_BYTES = 64 << 10;

  private final FakeReceiver receiver = new FakeReceiver();
  private final List<Long> storedSequences = new ArrayList<>();
  private final Set<List<Long>> acknowledgedIds = new HashSet<>();
  private Endpoint configuredEndpoint = ENDPOINT;
  private String expectedClusterId;
  private Simulator simulator;
  private SimulatedHost site;
  private SimulatedHost worker;
  private Spool spool;
  private long maxSpoolBytes = MAX_BYTES;
  private boolean mayReuseIds = true;
  private long nextSequence;
  private long storedItemCount;

  private record FutureListener(CompletableFuture<Void> future) implements FrameListener {
    @Override
    public void handleAcknowledgement() {
      future.complete(null);
    }

    @Override
    public void handleFailure(SendException failure) {
      future.completeExceptionally(failure);
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deliversEveryStoredFrameThroughPowerLosses(long seed) {
    startHosts(seed);
    RandomGenerator random = simulator.getRandom();
    for (int round = 0; round < 12; round++) {
      if (!worker.isRunning() && random.nextBoolean()) {
        worker.restartProcess();
      } else if (worker.isRunning() && random.nextBoolean()) {
        worker.killProcess();
      }
      site.crashAtDiskCall(1 + random.nextInt(150), true);
      for (int step = 0; step < 20 && site.isRunning(); step++) {
        storeFrames(random.nextInt(5));
        simulator.runFor(random.nextInt(30));
        assertThat(site.getDisk().getUsedBytes()).isLessThanOrEqualTo(MAX_BYTES);
      }
      site.cutPower();
      site.getDisk().cancelCrash();
      restartSite();
    }
    if (!worker.isRunning()) {
      worker.restartProcess();
    }
    assertThat(drainSpool()).isCompleted();
    assertThat(listReceivedSequences()).isNotEmpty().containsAll(storedSequences);
    assertThat(awaitPublication()).isCompleted();
    site.killProcess();
    site.getDisk().deleteFiles(SpoolStateFiles.NAMES::contains);
    assertThat(site.getDisk().getUsedBytes()).isZero();
  }

  /** An agent stores item after item, in two frames under new ids, and resumes from its cursor. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesCursorAtomicallyWithItsFramesThroughCrashes(long seed) {
    startHosts(seed);
    RandomGenerator random = simulator.getRandom();
    receiver.responder =
        frame ->
            random.nextInt(20) == 0
                ? new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "")
                : acknowledgeAndRecord(frame);
    for (int round = 0; round < 12; round++) {
      long streamId = round;
      long firstItem = spool.findCursor().map(Long::parseLong).orElse(0L);
      assertThat(firstItem).isGreaterThanOrEqualTo(storedItemCount);
      site.crashAtDiskCall(1 + random.nextInt(150), random.nextBoolean());
      site.getEnvironment().getEventLoop().execute(() -> storeItems(streamId, firstItem));
      simulator.runFor(random.nextInt(300));
      if (random.nextBoolean()) {
        site.cutPower();
      }
      site.killProcess();
      site.getDisk().cancelCrash();
      restartSite();
    }
    receiver.responder = this::acknowledgeAndRecord;
    site.killProcess();
    restartSite();

    assertThat(drainSpool()).isCompleted();
    long itemCount = Long.parseLong(spool.findCursor().orElseThrow());
    assertThat(acknowledgedIds.stream().map(id -> id.get(1)).sorted())
        .containsExactlyElementsOf(LongStream.range(0, 2 * itemCount).boxed().toList());
  }

  @Test
  void movesRefusedFramesOutOfTheWay() {
    startHosts(1);
    receiver.responder =
        frame ->
            frame.firstSequence() % 50 == 0
                ? new Refusal(frame.requestId(), RefusalCode.INVALID_FRAME, "volume=-1")
                : FakeReceiver.acknowledgeFrame(frame);
    storeFrames(3000);

    assertThat(drainSpool()).isCompletedExceptionally();
    assertThat(listReceivedSequences()).hasSize(3000);
    assertThat(site.callOnEventLoop(spool::getStatus))
        .returns(60L, ClientStatus::refusedRecordCount)
        .returns(2940L, ClientStatus::acknowledgedRecordCount)
        .returns(0L, ClientStatus::pendingRecordCount);
  }

  @Test
  void failsSendsOfRefusedSiteOnceRefusedFramesExceedTheBound() {
    startHosts(1);
    receiver.responder =
        frame ->
            frame.siteId() == 7
                ? new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "")
                : FakeReceiver.acknowledgeFrame(frame);
    for (int index = 0; index < 500; index++) {
      storeFrames(1);
      simulator.runFor(50);
    }
    CompletableFuture<Void> otherSite = new CompletableFuture<>();
    site.getEnvironment()
        .getEventLoop()
        .execute(
            () ->
                spool.storeFrame(
                    new Frame(8, 1, 0, 1, ByteSlice.EMPTY), new FutureListener(otherSite)));
    simulator.runFor(1000);

    assertThat(otherSite).isCompleted();
    assertThat(storedSequences.size()).isBetween(50, 200);
    assertThat(site.callOnEventLoop(spool::getStatus).refusedRecordCount())
        .isEqualTo(storedSequences.size());
  }

  @Test
  void opensAndDrainsOnFullDisk() {
    startHosts(1);
    worker.killProcess();
    storeFrames(40);
    simulator.runUntil("all frames are stored", 60_000, () -> storedSequences.size() == 40);
    site.killProcess();
    // A real file system allocates whole blocks, which covers the state's growth by one counter.
    site.getDisk().setCapacityBytes(site.getDisk().getUsedBytes() + 128);
    worker.restartProcess();
    restartSite();

    assertThat(drainSpool()).isCompleted();
    assertThat(listReceivedSequences()).containsAll(storedSequences);
  }

  @Test
  void reachesWorkersThatAnEarlierProcessLearned() {
    startHosts(1);
    Endpoint successor = new Endpoint("successor", 7000);
    FakeReceiver successorReceiver = new FakeReceiver();
    simulator
        .createHost(successor.host())
        .startProcess(environment -> successorReceiver.listen(environment, successor));
    receiver.workers = List.of(ENDPOINT, successor);
    simulator.runFor(1000);
    worker.killProcess();
    site.killProcess();
    restartSite();
    storeFrames(1);

    assertThat(drainSpool()).isCompleted();
    assertThat(successorReceiver.frames).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sendsNothingToAnotherClusterAtALearnedAddressAfterRestart(int restartCount) {
    FakeReceiver learnedReceiver = startHostsWithLearnedReceiver();
    worker.killProcess();
    learnedReceiver.clusterId = "staging";
    for (int index = 0; index < restartCount; index++) {
      site.killProcess();
      restartSite();
      storeFrames(1);
      simulator.runFor(120_000);
    }
    assertThat(learnedReceiver.helloCount).isPositive();
    assertThat(learnedReceiver.frames).isEmpty();

    learnedReceiver.clusterId = receiver.clusterId;
    assertThat(drainSpool()).isCompleted();
    assertThat(learnedReceiver.frames).hasSize(restartCount);
  }

  @Test
  void replacesStoredClusterIdWhenTheOptionsNameAnother() {
    FakeReceiver learnedReceiver = startHostsWithLearnedReceiver();
    site.killProcess();
    receiver.clusterId = "recreated";
    learnedReceiver.clusterId = "recreated";
    expectedClusterId = "recreated";
    restartSite();
    simulator.runFor(1000);
    expectedClusterId = null;
    site.killProcess();
    worker.killProcess();
    restartSite();
    storeFrames(1);

    assertThat(drainSpool()).isCompleted();
    assertThat(learnedReceiver.frames).hasSize(1);
  }

  @Test
  void forgetsLearnedWorkersWithoutClusterIdEvenIfTheyIncludeTheNewReceivers() {
    Endpoint newEndpoint = new Endpoint("stopped", 7000);
    receiver.clusterId = "";
    receiver.workers = List.of(ENDPOINT, newEndpoint);
    startHosts(1);
    simulator.createHost(newEndpoint.host());
    simulator.runFor(1000);
    site.killProcess();
    receiver.clusterId = "staging";
    configuredEndpoint = newEndpoint;
    restartSite();
    storeFrames(1);
    simulator.runFor(120_000);

    assertThat(storedSequences).hasSize(1);
    assertThat(receiver.frames).isEmpty();
  }

  @Test
  void sendsNothingToAnotherClusterOfAnEarlierRelease() {
    FakeReceiver learnedReceiver = startHostsWithLearnedReceiver();
    worker.killProcess();
    learnedReceiver.maxVersion = 2;
    storeFrames(1);
    simulator.runFor(120_000);
    assertThat(learnedReceiver.helloCount).isPositive();
    assertThat(learnedReceiver.frames).isEmpty();

    learnedReceiver.maxVersion = SiteMessage.LATEST_VERSION;
    assertThat(drainSpool()).isCompleted();
    assertThat(learnedReceiver.frames).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void sendsNothingToAnotherClusterWithoutAKnownClusterId(int learnedVersion) {
    // The empty id gives the state that a client stored for workers of version 2.
    receiver.clusterId = "";
    FakeReceiver learnedReceiver = startHostsWithLearnedReceiver();
    worker.killProcess();
    learnedReceiver.clusterId = "staging";
    learnedReceiver.maxVersion = learnedVersion;
    site.killProcess();
    restartSite();
    storeFrames(1);
    simulator.runFor(120_000);
    assertThat(learnedReceiver.helloCount).isPositive();
    assertThat(learnedReceiver.frames).isEmpty();

    receiver.clusterId = "billing";
    worker.restartProcess();
    assertThat(drainSpool()).isCompleted();
    assertThat(receiver.frames).hasSize(1);
  }

  @Test
  void forgetsLearnedWorkersWhenConfiguredReceiversChange() {
    receiver.workers = List.of(ENDPOINT);
    startHosts(1);
    simulator.runFor(1000);
    site.killProcess();
    configuredEndpoint = new Endpoint("production", 7000);
    simulator.createHost(configuredEndpoint.host());
    restartSite();
    storeFrames(1);
    simulator.runFor(120_000);

    assertThat(storedSequences).hasSize(1);
    assertThat(receiver.frames).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsFileThatDisappearsAtPowerLoss(long seed) {
    startHosts(seed);
    worker.killProcess();
    storeFrames(1);
    simulator.runUntil("the frame is stored", 60_000, () -> storedSequences.size() == 1);
    site.cutPower();
    site.getDisk().deleteFiles(name -> name.startsWith("spool-"));
    restartSite();

    assertThat(drainSpool()).isCompletedExceptionally();
  }

  @Test
  void resendsNoAcknowledgedFrameAfterRestart() {
    startHosts(1);
    storeFrames(1);
    simulator.runFor(5000);
    site.killProcess();
    restartSite();

    assertThat(drainSpool()).isCompleted();
    assertThat(listReceivedSequences()).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"spool-", "state-0"})
  void deliversAroundABadSectorAndKeepsItsFile(String prefix) {
    startHosts(1);
    worker.killProcess();
    storeFrames(40);
    simulator.runUntil("all frames are stored", 60_000, () -> storedSequences.size() == 40);
    site.killProcess();
    String badFile =
        site.getDisk().listFiles().stream()
            .filter(name -> name.startsWith(prefix))
            .findFirst()
            .orElseThrow();
    site.getDisk().setUnreadablePages((name, pageIndex) -> name.equals(badFile));
    worker.restartProcess();
    restartSite();

    boolean hasRecords = prefix.equals("spool-");
    assertThat(drainSpool().isCompletedExceptionally()).isEqualTo(hasRecords);
    assertThat(site.getDisk().listFiles().contains("unreadable-" + badFile)).isEqualTo(hasRecords);
    assertThat(listReceivedSequences()).hasSizeGreaterThanOrEqualTo(hasRecords ? 30 : 40);
  }

  @Test
  void holdsWritesWhileDiskIsFull() {
    startHosts(1);
    site.getDisk().setCapacityBytes(site.getDisk().getUsedBytes() + 128);
    storeFrames(40);
    simulator.runFor(5000);
    assertThat(storedSequences).isEmpty();
    assertThat(site.callOnEventLoop(spool::getStatus).lastProblem()).contains("disk is full");

    site.getDisk().setCapacityBytes(1 << 20);
    assertThat(drainSpool()).isCompleted();
    assertThat(listReceivedSequences()).hasSize(40);
  }

  @Test
  void holdsRefusedFramesWhileDiskIsFull() {
    startHosts(1);
    worker.killProcess();
    storeFrames(40);
    simulator.runUntil("all frames are stored", 60_000, () -> storedSequences.size() == 40);
    site.getDisk().setCapacityBytes(site.getDisk().getUsedBytes() + 128);
    receiver.responder = frame -> new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "");
    worker.restartProcess();
    simulator.runFor(30_000);
    assertThat(site.callOnEventLoop(spool::getStatus).lastProblem()).contains("disk is full");

    site.getDisk().setCapacityBytes(1 << 20);
    assertThat(drainSpool()).isCompletedExceptionally();
    assertThat(site.callOnEventLoop(spool::getStatus))
        .returns(40L, ClientStatus::refusedRecordCount)
        .returns(0L, ClientStatus::pendingRecordCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {16 << 20, 1 << 30})
  void drainsAfterFillingItsDiskIfSomeFramesAreRefused(long maxBytes) {
    maxSpoolBytes = maxBytes;
    startHosts(1);
    worker.killProcess();
    site.getDisk().setCapacityBytes(4 << 20);
    storeFrames(8000);
    simulator.runFor(30_000);
    assertThat(site.callOnEventLoop(spool::getStatus).lastProblem()).contains("disk is full");

    receiver.responder =
        frame ->
            frame.firstSequence() % 2 == 0
                ? new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "")
                : FakeReceiver.acknowledgeFrame(frame);
    worker.restartProcess();
    assertThat(drainSpool()).isCompletedExceptionally();
    site.killProcess();
    restartSite();
    assertThat(drainSpool()).isCompletedExceptionally();
    assertThat(Set.copyOf(listReceivedSequences())).hasSize(8000);
    assertThat(site.callOnEventLoop(spool::getStatus))
        .returns(4000L, ClientStatus::refusedRecordCount)
        .returns(0L, ClientStatus::pendingRecordCount);
  }

  @Test
  void drainAwaitsOnlyEarlierFrames() {
    startHosts(1);
    receiver.answerDelayMillis = 200;
    storeFrames(5);
    CompletableFuture<Void> drained = new CompletableFuture<>();
    site.getEnvironment()
        .getEventLoop()
        .execute(() -> spool.awaitDrain(new FutureListener(drained)));
    for (int step = 0; step < 500 && !drained.isDone(); step++) {
      storeFrames(1);
      simulator.runFor(20);
    }

    assertThat(drained).isCompleted();
    assertThat(site.callOnEventLoop(spool::getStatus).acknowledgedRecordCount())
        .isGreaterThanOrEqualTo(5);
  }

  @Test
  void ignoresEveryTornOrMutatedState() throws IOException {
    SpoolState state = SpoolState.createEmpty(FakeReceiver.SCHEMA);
    ByteSlice encoded = SpoolCodec.encodeState(state);
    assertThat(SpoolCodec.decodeState(encoded)).isEqualTo(state);
    for (int bitIndex = 0; bitIndex < 8 * encoded.length(); bitIndex++) {
      byte[] flipped = encoded.toByteArray();
      flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      assertThat(SpoolCodec.decodeState(ByteSlice.wrap(flipped))).isNull();
      assertThat(SpoolCodec.decodeState(encoded.slice(0, bitIndex / 8))).isNull();
    }
  }

  @Test
  void waitsAtTheBoundUntilTheClusterIsBack() {
    startHosts(1);
    worker.killProcess();
    storeFrames(500);
    simulator.runFor(5000);
    assertThat(storedSequences.size()).isBetween(50, 200);
    assertThat(site.getDisk().getUsedBytes()).isBetween(MAX_BYTES / 2, MAX_BYTES);

    worker.restartProcess();
    assertThat(drainSpool()).isCompleted();
    assertThat(listReceivedSequences()).hasSize(500).isSorted().isEqualTo(storedSequences);
  }

  @Test
  void keepsRefusedFrameForTheNextStart() {
    startHosts(1);
    receiver.responder = frame -> new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "");
    storeFrames(1);
    assertThat(drainSpool()).isCompletedExceptionally();

    receiver.responder = FakeReceiver::acknowledgeFrame;
    site.killProcess();
    restartSite();
    assertThat(drainSpool()).isCompleted();
    assertThat(listReceivedSequences()).containsExactly(0L, 0L);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsDamageAndDeliversTheOtherFrames(long seed) {
    startHosts(seed);
    worker.killProcess();
    storeFrames(40);
    simulator.runUntil("all frames are stored", 60_000, () -> storedSequences.size() == 40);
    site.cutPower();
    String firstFile = site.getDisk().listFiles().get(0);
    assertThat(site.getDisk().flipRandomBit(firstFile::equals)).isTrue();
    worker.restartProcess();
    restartSite();

    boolean reported = drainSpool().isCompletedExceptionally();
    assertThat(listReceivedSequences().size()).isBetween(reported ? 39 : 40, 40);
  }

  @Test
  void readsFrameFromBeforeAnOptionalFieldWasAppended() throws IOException {
    Columns records = new Columns(FakeReceiver.SCHEMA, 1);
    records.addRows(1);
    Frame earlier = new Frame(1, 1, 0, 1, PackedRows.encodeRows(records).bytes());
    ByteSlice payload =
        new SpoolCodec(FakeReceiver.SCHEMA)
            .encodeEntry(new SpoolEntry(List.of(earlier), SpoolEntry.Cursor.NONE, 1, ""));
    Schema evolved = FakeReceiver.SCHEMA.appendFields(List.of(Field.ofString("apn").asOptional()));
    Frame frame = new SpoolCodec(evolved).decodeEntry(payload).frames().get(0);
    assertThat(frame.body().toByteArray()).isEqualTo(earlier.body().toByteArray());
    assertThat(
            new RefusedFrame(frame, "")
                .decodeRecords(evolved)
                .getString(evolved.getFieldIndex("apn"), 0))
        .isEmpty();
  }

  @Test
  void refusesFrameOfAnotherSchema() {
    ByteSlice payload =
        new SpoolCodec(FakeReceiver.SCHEMA)
            .encodeEntry(new SpoolEntry(List.of(createFrame(0)), SpoolEntry.Cursor.NONE, 1, ""));
    assertThatIOException()
        .isThrownBy(() -> new SpoolCodec(Schema.of(Field.ofInteger("volume"))).decodeEntry(payload))
        .withMessageContaining("other fields");
  }

  @Test
  void resendsOnlyTheMissingFramesAfterARestart() {
    acknowledgeWithoutPublication(20);
    site.killProcess();
    receiver.missingRanges = List.of(new IdRange(7, 42, 3, 2), new IdRange(7, 42, 19, 1));
    restartSite();

    assertThat(awaitPublication()).isCompleted();

    assertThat(listReceivedSequences()).containsExactly(3L, 4L, 19L);
    assertThat(receiver.queries.get(receiver.queries.size() - 1).ranges())
        .containsExactly(new IdRange(7, 42, 0, 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resendsFramesWithChosenIdsOnceAfterEachLossOfTheCluster(boolean hasChosenIds) {
    mayReuseIds = hasChosenIds;
    acknowledgeWithoutPublication(3);
    site.killProcess();
    receiver.lossMarker = 5;
    restartSite();
    assertThat(awaitPublication()).isCompleted();
    assertThat(listReceivedSequences()).isEqualTo(hasChosenIds ? List.of(0L, 1L, 2L) : List.of());

    for (long lossMarker : List.of(5L, 9L)) {
      receiver.answersQueries = false;
      storeFrames(1);
      assertThat(drainSpool()).isCompleted();
      receiver.frames.clear();
      site.killProcess();
      receiver.lossMarker = lossMarker;
      restartSite();
      assertThat(awaitPublication()).isCompleted();
      assertThat(listReceivedSequences())
          .isEqualTo(hasChosenIds && lossMarker == 9 ? List.of(4L) : List.of());
    }
  }

  @Test
  void resendsNothingForALossBeforeItsFirstConnection() {
    receiver.lossMarker = 5;
    acknowledgeWithoutPublication(3);

    assertThat(awaitPublication()).isCompleted();

    assertThat(listReceivedSequences()).isEmpty();
  }

  @Test
  void resendsNothingAfterARestartForALossBeforeItsFirstConnection() {
    receiver.lossMarker = 5;
    acknowledgeWithoutPublication(3);
    site.killProcess();
    restartSite();

    assertThat(awaitPublication()).isCompleted();

    assertThat(listReceivedSequences()).isEmpty();
  }

  @Test
  void confirmsEvictedFramesWithAssignedIdsAfterALoss() {
    mayReuseIds = false;
    acknowledgeWithoutPublication(500);
    site.killProcess();
    receiver.lossMarker = 5;
    restartSite();

    assertThat(awaitPublication()).isCompleted();
  }

  @Test
  void confirmsNoEvictedFrameWithChosenIdsAfterALoss() {
    acknowledgeWithoutPublication(500);
    site.killProcess();
    receiver.lossMarker = 5;
    restartSite();

    assertThatThrownBy(awaitPublication()::join).hasMessageContaining("cannot be confirmed");
  }

  @Test
  void resendsNothingToAnotherCluster() {
    acknowledgeWithoutPublication(20);
    simulator.runFor(31_000);
    worker.killProcess();
    receiver.clusterId = "other";
    receiver.missingRanges = List.of(new IdRange(7, 42, 0, 20));
    worker.restartProcess();
    receiver.answersQueries = true;
    storeFrames(1);
    simulator.runFor(60_000);
    assertThat(site.callOnEventLoop(spool::getStatus).lastProblem()).contains("cluster_id=other");
    site.killProcess();
    restartSite();
    simulator.runFor(60_000);
    assertThat(listReceivedSequences()).isEmpty();

    site.killProcess();
    expectedClusterId = "other";
    restartSite();

    assertThatThrownBy(awaitPublication()::join).hasMessageContaining("cannot be confirmed");
    assertThat(listReceivedSequences()).containsExactly(20L);
  }

  @Test
  void awaitsThePublicationOfEvictedFrames() {
    acknowledgeWithoutPublication(5);
    CompletableFuture<Void> published = new CompletableFuture<>();
    site.getEnvironment()
        .getEventLoop()
        .execute(() -> spool.awaitFrames(new FutureListener(published), true));
    storeFrames(500);
    assertThat(drainSpool()).isCompleted();
    assertThat(published).isNotDone();

    assertThat(awaitPublication()).isCompleted();

    assertThat(published).isCompleted();
    assertThat(receiver.queries.get(receiver.queries.size() - 1).ranges())
        .containsExactly(new IdRange(7, 42, 0, 505));
  }

  @Test
  void retainsTheFramesOfManyStarts() {
    maxSpoolBytes = 1 << 30;
    acknowledgeWithoutPublication(1);
    for (int startCount = 1; startCount < 200; startCount++) {
      site.cutPower();
      restartSite();
      storeFrames(1);
      assertThat(drainSpool()).isCompleted();
    }
    assertThat(site.getDisk().listFiles()).hasSizeLessThan(64);
    site.killProcess();
    receiver.frames.clear();
    receiver.missingRanges = List.of(new IdRange(7, 42, 0, 200));
    restartSite();

    assertThat(awaitPublication()).isCompleted();

    assertThat(Set.copyOf(listReceivedSequences())).hasSize(200);
  }

  @Test
  void evictsTheOldestAcknowledgedFramesForNewOnes() {
    acknowledgeWithoutPublication(500);
    assertThat(site.getDisk().getUsedBytes()).isLessThanOrEqualTo(MAX_BYTES);
    site.killProcess();
    receiver.missingRanges = List.of(new IdRange(7, 42, 0, 500));
    restartSite();

    CompletableFuture<?> published = awaitPublication();

    assertThat(listReceivedSequences()).hasSizeBetween(50, 200).isSorted().endsWith(499L);
    assertThatThrownBy(published::join)
        .hasMessageContaining("lacks %d acknowledged", 500 - listReceivedSequences().size());
  }

  @Test
  void resendsNoRefusedFrameThatWasRemoved() {
    receiver.responder = frame -> new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "");
    acknowledgeWithoutPublication(3);
    var unusedVisit = site.callOnEventLoop(() -> spool.visitRefusedFrames(refused -> {}));
    var unusedRemoval = site.callOnEventLoop(spool::removeVisitedFrames);
    simulator.runFor(1_000);
    site.killProcess();
    receiver.missingRanges = List.of(new IdRange(7, 42, 0, 3));
    restartSite();

    assertThat(awaitPublication()).isCompleted();

    assertThat(listReceivedSequences()).isEmpty();
  }

  @Test
  void resendsTheLostFramesOfASiteWithARefusedOne() {
    maxSpoolBytes = 1 << 30;
    receiver.responder =
        frame ->
            frame.firstSequence() == 1
                ? new Refusal(frame.requestId(), RefusalCode.INVALID_FRAME, "")
                : FakeReceiver.acknowledgeFrame(frame);
    acknowledgeWithoutPublication(3);
    var unusedVisit = site.callOnEventLoop(() -> spool.visitRefusedFrames(refused -> {}));
    var unusedRemoval = site.callOnEventLoop(spool::removeVisitedFrames);
    simulator.runFor(1_000);
    site.killProcess();
    receiver.missingRanges = List.of(new IdRange(7, 42, 0, 3));
    restartSite();

    assertThat(awaitPublication()).isCompleted();

    assertThat(listReceivedSequences()).containsExactly(0L, 2L);
  }

  @Test
  void reportsTheLossOfARefusedFrameThatWasAcknowledgedLater() {
    receiver.responder = frame -> new Refusal(frame.requestId(), RefusalCode.FORBIDDEN_SITE, "");
    acknowledgeWithoutPublication(1);
    site.killProcess();
    receiver.responder = FakeReceiver::acknowledgeFrame;
    restartSite();
    assertThat(drainSpool()).isCompleted();
    receiver.missingRanges = List.of(new IdRange(7, 42, 0, 1));

    assertThat(awaitPublication()).isCompletedExceptionally();
  }

  @Test
  void sendsTwoQueriesAMinuteAtFiveFramesASecond() {
    maxSpoolBytes = 1 << 30;
    startHosts(1);
    simulator.runFor(1_000);
    for (int index = 0; index < 300; index++) {
      storeFrames(1);
      simulator.runFor(200);
    }

    assertThat(receiver.queries).hasSize(2).allMatch(query -> query.ranges().size() == 1);
  }

  private void acknowledgeWithoutPublication(int frameCount) {
    receiver.answersQueries = false;
    startHosts(1);
    storeFrames(frameCount);
    assertThat(drainSpool()).isDone();
    assertThat(listReceivedSequences()).hasSize(frameCount);
    receiver.frames.clear();
  }

  private CompletableFuture<?> awaitPublication() {
    receiver.answersQueries = true;
    return awaitFrames(/* untilPublished= */ true);
  }

  private SiteMessage acknowledgeAndRecord(DataFrame frame) {
    acknowledgedIds.add(List.of(frame.streamId(), frame.firstSequence()));
    return FakeReceiver.acknowledgeFrame(frame);
  }

  private void storeItems(long streamId, long item) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    var unused =
        stored.thenRun(
            () -> {
              storedItemCount = item + 1;
              storeItems(streamId, item + 1);
            });
    List<Frame> frames =
        LongStream.of(2 * item, 2 * item + 1)
            .mapToObj(sequence -> new Frame(7, streamId, sequence, 1, createFrame(sequence).body()))
            .toList();
    spool.storeFrames(
        frames,
        new CursorUpdate(item == 0 ? null : Long.toString(item), Long.toString(item + 1)),
        new FutureListener(stored));
  }

  private void startHosts(long seed) {
    simulator = new Simulator(seed);
    worker = simulator.createHost(ENDPOINT.host());
    worker.startProcess(environment -> receiver.listen(environment, ENDPOINT));
    site = simulator.createHost("site");
    site.startProcess(this::openSpool);
    simulator.runUntil("the spool is open", 60_000, () -> spool != null);
  }

  private FakeReceiver startHostsWithLearnedReceiver() {
    Endpoint learnedEndpoint = new Endpoint("learned", 7000);
    FakeReceiver learnedReceiver = new FakeReceiver();
    receiver.workers = List.of(ENDPOINT, learnedEndpoint);
    startHosts(1);
    simulator
        .createHost(learnedEndpoint.host())
        .startProcess(environment -> learnedReceiver.listen(environment, learnedEndpoint));
    simulator.runFor(1000);
    return learnedReceiver;
  }

  private void restartSite() {
    spool = null;
    site.restartProcess();
    simulator.runUntil("the spool is open", 60_000, () -> spool != null);
  }

  private void openSpool(NodeEnvironment environment) {
    ClientOptions options =
        ClientOptions.forReceivers(List.of(configuredEndpoint)).withSchema(FakeReceiver.SCHEMA);
    if (expectedClusterId != null) {
      options = options.withClusterId(expectedClusterId);
    }
    try {
      spool = new Spool(environment, new SiteClient(environment, options, 0), maxSpoolBytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The body depends only on the sequence. */
  private static Frame createFrame(long sequence) {
    Random random = new Random(sequence);
    byte[] body = new byte[1 + random.nextInt(1000)];
    random.nextBytes(body);
    return new Frame(7, 42, sequence, 1, ByteSlice.wrap(body));
  }

  private void storeFrames(int count) {
    for (int index = 0; index < count; index++) {
      long sequence = nextSequence++;
      CompletableFuture<Void> stored = new CompletableFuture<>();
      var unused = stored.thenRun(() -> storedSequences.add(sequence));
      FrameListener listener = new FutureListener(stored);
      site.getEnvironment()
          .getEventLoop()
          .execute(
              () -> spool.storeFrames(List.of(createFrame(sequence)), null, mayReuseIds, listener));
    }
  }

  private CompletableFuture<?> drainSpool() {
    return awaitFrames(/* untilPublished= */ false);
  }

  private CompletableFuture<?> awaitFrames(boolean untilPublished) {
    simulator.runFor(100);
    CompletableFuture<Void> drained = new CompletableFuture<>();
    site.getEnvironment()
        .getEventLoop()
        .execute(() -> spool.awaitFrames(new FutureListener(drained), untilPublished));
    simulator.runUntil("the spool is drained", 600_000, drained::isDone);
    return drained;
  }

  /** Also checks that each frame has its original id and body. */
  private List<Long> listReceivedSequences() {
    for (DataFrame frame : receiver.frames) {
      assertThat(List.of(frame.siteId(), frame.streamId())).containsExactly(7L, 42L);
      assertThat(frame.body().toByteArray())
          .isEqualTo(createFrame(frame.firstSequence()).body().toByteArray());
    }
    return receiver.frames.stream().map(DataFrame::firstSequence).toList();
  }
}
