package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.Schema;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.TallyClient;
import io.tallystream.kafka.registry.TopicAdmission;
import io.tallystream.kafka.registry.TopicIdentity;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.TimelineProgress;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards Kafka topics to a cluster, so that each record is counted exactly once. Any number of
 * sources may share a consumer group. It outlasts outages of Kafka and of the cluster.
 */
public final class KafkaSource implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration HISTORY_INTERVAL = Duration.ofMillis(250);
  private static final Duration EPOCH_LOOKUP_INTERVAL = Duration.ofMillis(20);
  private static final Duration POSITION_LOG_INTERVAL = Duration.ofSeconds(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The state of a source.
   *
   * @param lagOffsets the offsets that the whole group has not committed, or -1 if unknown
   * @param expiredOffsets the offsets that Kafka deleted before the group committed them
   * @param skippedOffsets the unread offsets that someone moved the group past
   * @param blockedPartitions those that this source cannot read any further
   * @param refusedTopics those that it does not read until they are adopted
   */
  public record Status(
      long acknowledgedMessages,
      long undecodableMessages,
      long expiredOffsets,
      long deletedTopics,
      long lagOffsets,
      long skippedOffsets,
      long blockedPartitions,
      long refusedTopics) {}

  /**
   * The cluster that receives the records.
   *
   * @param receiverReader returns the workers' current addresses
   * @param schemaReader returns the current input schema, or empty while no node confirms it
   * @param historyReader returns empty while no leader answers
   * @param backlogSender takes a source's id and the age of its backlog in milliseconds, or empty
   *     at its end
   * @param registry must retry for as long as the cluster is unavailable
   */
  public record Target(
      String clusterId,
      @Nullable Credential credential,
      Supplier<List<Endpoint>> receiverReader,
      Supplier<Optional<Schema>> schemaReader,
      Supplier<Optional<TimelineProgress>> historyReader,
      BiFunction<UUID, OptionalLong, CompletableFuture<?>> backlogSender,
      SourceStore registry,
      boolean hasWindows,
      CommandHints hints) {}

  private final KafkaOptions options;
  private final TopicInspector inspector;
  private final SourceMetrics metrics = new SourceMetrics();
  private final List<Thread> threads = new ArrayList<>();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final TimelineTracker history;
  private final OffsetAuditor auditor;
  private final BacklogReporter backlog;
  private final GroupHold hold;
  private final SourceRegistration registration;
  private final EpochLookupQueue epochLookups;
  private final SourceStore registry;
  private final PositionLog positions;
  private final CommitVerifier verifier;
  private final boolean continuous;
  private final boolean verifiesCommits;
  private final Set<TopicPartition> partitionsAwaitingUpgrade = ConcurrentHashMap.newKeySet();

  /** The value checksums of the messages that {@link #verifier} has read, unless continuous. */
  private final Map<MessageFingerprint, Integer> valueChecksums = new HashMap<>();

  private volatile List<TopicIdentity> knownTopics;
  private boolean caughtUp;

  private KafkaSource(
      KafkaOptions options, Target target, TopicInspector inspector, boolean continuous) {
    this.options = options;
    this.inspector = inspector;
    this.continuous = continuous;
    registry = target.registry();
    positions = new PositionLog(registry, options.group());
    verifier = new CommitVerifier(this::readFingerprints, options.compactionAllowed());
    verifiesCommits = target.hasWindows() || !continuous;
    checkCredential(target.credential());
    knownTopics = inspector.requireTopics();
    String kafkaClusterId = knownTopics.get(0).kafkaClusterId();
    inspector.checkNotCompacted();
    String fileName = target.clusterId() + "-" + URLEncoder.encode(options.group(), UTF_8);
    auditor =
        new OffsetAuditor(
            options,
            new StoredPosition.Owner(target.clusterId(), kafkaClusterId),
            new PositionFile(options.stateDirectory().resolve(fileName)),
            positions,
            inspector::readLogStart,
            metrics);
    history = new TimelineTracker(target.clusterId(), target.historyReader());
    history.refreshSnapshot();
    checkGroupOwner();
    hold =
        new GroupHold(
            target.registry(),
            kafkaClusterId,
            options.group(),
            options.topics(),
            target.hasWindows(),
            continuous);
    epochLookups = new EpochLookupQueue(target.registry());
    registration =
        new SourceRegistration(
            registry,
            new TopicAdmission(
                target.registry(),
                options.missingIds() == MissingIds.OFFSET,
                topic -> target.hints().formatAdopt(options, topic)),
            positions,
            hold,
            auditor,
            metrics);
    backlog =
        new BacklogReporter(
            ageMillis -> target.backlogSender().apply(hold.getSourceId(), ageMillis));
  }

  /**
   * Checks the topics, and starts the consumers.
   *
   * @param continuous whether the source keeps running after it has caught up
   */
  public static KafkaSource startSource(KafkaOptions options, Target target, boolean continuous)
      throws KafkaSourceException {
    TopicInspector inspector = null;
    KafkaSource source;
    try {
      inspector = new TopicInspector(options);
      source = new KafkaSource(options, target, inspector, continuous);
    } catch (KafkaException failure) {
      if (inspector != null) {
        inspector.close();
      }
      throw new KafkaSourceException(failure);
    }
    LOG.info("Waiting for the cluster's leader to register {}", options);
    for (int index = 0; index < options.consumerCount(); index++) {
      int consumerIndex = index;
      SiteDeferral deferral = new SiteDeferral();
      SlowLinkDetector link = new SlowLinkDetector();
      source.threads.add(
          source.startThread(
              "consumer-" + index,
              RETRY_DELAY,
              source.stopSignal,
              () -> source.runSession(target, consumerIndex, deferral, link)));
    }
    // The consumers' last commits need the history too.
    source.startThread("history", HISTORY_INTERVAL, source.closeSignal, source::contactLeader);
    source.startThread(
        "registry", HISTORY_INTERVAL, source.stopSignal, source::refreshRegistration);
    source.startThread(
        "epochs", EPOCH_LOOKUP_INTERVAL, source.stopSignal, source.epochLookups::completeLookups);
    source.startThread(
        "positions", POSITION_LOG_INTERVAL, source.stopSignal, source::synchronizePositions);
    source.threads.add(
        source.startThread("hold", Duration.ZERO, source.stopSignal, source::leaveHoldAtStop));
    return source;
  }

  public Metrics getMetrics() {
    return metrics.registry;
  }

  /** Asks Kafka for the lag. Call it regularly, from one thread: it also raises alarms. */
  public Status refreshStatus() throws KafkaSourceException {
    try {
      caughtUp = false;
      metrics.statusTime.set(System.currentTimeMillis());
      reportDeletedTopics();
      inspector.checkNotCompacted();
      measureLag();
      auditor.savePositions();
    } catch (RetriableException unavailable) {
      metrics.lagOffsets.set(-1);
      verifier.forgetResults();
    } catch (KafkaException failure) {
      firstFailure.compareAndSet(null, failure);
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new KafkaSourceException(failure);
    }
    return new Status(
        metrics.acknowledgedMessages.value().get(),
        metrics.undecodableMessages.value().get(),
        metrics.expiredOffsets.value().get(),
        metrics.deletedTopics.value().get(),
        metrics.lagOffsets.value().get(),
        metrics.skippedOffsets.value().get(),
        metrics.blockedPartitions.value().get(),
        metrics.refusedTopics.value().get());
  }

  /** Returns whether, at the last {@link #refreshStatus}, all that can be read was committed. */
  public boolean isCaughtUp() {
    return caughtUp;
  }

  /**
   * Lets the consumers commit and leave the group, and logs their positions. Each takes up to ten
   * seconds.
   */
  public void stopConsumers() {
    stopSignal.countDown();
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (Thread thread : threads) {
        TimeUnit.NANOSECONDS.timedJoin(thread, deadlineNanos - System.nanoTime());
      }
      if (positions.hasPendingPositions() && history.isAvailable()) {
        startThread("last-positions", Duration.ZERO, stopSignal, this::synchronizePositions)
            .join(STOP_TIMEOUT.toMillis());
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
    auditor.savePositions();
  }

  @Override
  public void close() {
    stopConsumers();
    closeSignal.countDown();
    // The messages of a stopped partition or a refused topic still wait.
    if (caughtUp && metrics.lagOffsets.value().get() == 0 && firstFailure.get() == null) {
      hold.releaseHold();
      backlog.reportFinished();
    }
    inspector.close();
  }

  private static void checkCredential(@Nullable Credential credential) {
    try {
      if (credential != null && credential.getPrincipal().kind() == Principal.Kind.SITE) {
        throw new KafkaException(
            "--credential is a site's, which can neither register a topic nor reject an undecodable message; pass a gateway credential");
      }
    } catch (GeneralSecurityException invalid) {
      throw new KafkaException("the credential is invalid", invalid);
    }
  }

  /**
   * Throws if the address now leads to another Kafka cluster, whose topics would seem recreated.
   */
  private List<TopicIdentity> readTopics() {
    List<TopicIdentity> topics = inspector.readTopics();
    for (TopicIdentity topic : topics) {
      if (!topic.kafkaClusterId().equals(auditor.getOwner().kafkaClusterId())) {
        throw new KafkaException(
            "%s is now Kafka cluster=%s instead of %s; start the source again"
                .formatted(
                    options.bootstrapServers(),
                    topic.kafkaClusterId(),
                    auditor.getOwner().kafkaClusterId()));
      }
    }
    return topics;
  }

  private static Map<String, Uuid> toTopicIds(List<TopicIdentity> topics) {
    return topics.stream()
        .collect(Collectors.toMap(TopicIdentity::name, topic -> Uuid.fromString(topic.topicId())));
  }

  /** Precedes the registration, which would hold the watermark for a refused group. */
  private void checkGroupOwner() {
    try {
      inspector.readCommitsOfTopics().values().stream()
          .flatMap(Optional::stream)
          .forEach(commit -> auditor.checkOwner(StoredPosition.parseCommit(commit)));
    } catch (RetriableException unavailable) {
      LOG.warn("The consumers will check the group's offsets: {}", unavailable.getMessage());
    }
  }

  private void reportDeletedTopics() {
    List<TopicIdentity> topics = readTopics();
    for (TopicIdentity known : knownTopics) {
      if (topics.stream().noneMatch(topic -> topic.topicId().equals(known.topicId()))) {
        auditor.reportDeletedTopic(known.name(), known.topicId());
      }
    }
    knownTopics = topics;
  }

  private void contactLeader() {
    if (history.refreshSnapshot() && registration.isRegistered()) {
      backlog.reportIfDue();
    }
  }

  /** The history shows that the coordinators are those of the target, and that it has no fork. */
  private void refreshRegistration() {
    boolean wasRegistered = registration.isRegistered();
    try {
      if (history.isAvailable()) {
        registration.refreshEntries(knownTopics, history.hasBatchOfVersion1(), this::wasAdopted);
        if (!wasRegistered) {
          LOG.info("Reading {}", options);
        }
      } else if (wasRegistered) {
        // Unlike a request for the history, this one fails if the cluster refuses the credential.
        registry.readFeatureLevel();
      }
    } catch (RetriableException unavailable) {
      LOG.warn("Cannot register a topic without the group's offsets: {}", unavailable.getMessage());
    }
  }

  private void synchronizePositions() {
    if (history.isAvailable()) {
      registration.synchronizePositions();
    }
  }

  private boolean wasAdopted(TopicIdentity topic) {
    return readStoredPositions().values().stream()
        .anyMatch(
            position ->
                position.topicId().equals(topic.topicId())
                    && position.requirements().excludesOffsets());
  }

  /** Returns the group's commits for this source's topics, if a source has written them. */
  private Map<TopicPartition, StoredPosition> readStoredPositions() {
    Map<TopicPartition, StoredPosition> stored = new HashMap<>();
    inspector
        .readCommits()
        .forEach(
            (partition, commit) -> {
              StoredPosition position = commit == null ? null : StoredPosition.parseCommit(commit);
              if (position != null && options.topics().contains(partition.topic())) {
                auditor.checkOwner(position);
                stored.put(partition, position);
              }
            });
    return stored;
  }

  /** Returns false if a restore has lost a field with which the group has read a partition. */
  private boolean checkAddedFields(
      Map<TopicPartition, StoredPosition> stored, int addedFieldCount) {
    boolean complete = true;
    for (Map.Entry<TopicPartition, StoredPosition> entry : stored.entrySet()) {
      int requiredCount = entry.getValue().requirements().addedFieldCount();
      if (requiredCount > addedFieldCount) {
        complete = false;
        String cause =
            "group=%s has read it with added_fields=%s, but the job has only %s, as after a restore, so messages would be billed without the others. Repeat 'tally job upgrade'; to give up those fields, choose another --group"
                .formatted(options.group(), requiredCount, addedFieldCount);
        if (partitionsAwaitingUpgrade.add(entry.getKey())) {
          auditor.reportBlock(entry.getKey(), entry.getValue().offset(), cause);
        }
        if (!continuous) {
          throw new KafkaException("partition=%s is not read: %s".formatted(entry.getKey(), cause));
        }
      }
    }
    if (complete) {
      partitionsAwaitingUpgrade.forEach(auditor::clearBlock);
      partitionsAwaitingUpgrade.clear();
    }
    return complete;
  }

  /** The consumers report a corrupt batch. */
  private Map<TopicPartition, MessageFingerprint> readFingerprints(
      Map<TopicPartition, IntervalSet.Interval> ranges) {
    try {
      return LastMessageReader.readLastMessages(options, ranges, this::summarizeMessage);
    } catch (RetriableException unavailable) {
      if (unavailable instanceof CorruptRecordException) {
        return Map.of();
      }
      throw unavailable;
    } catch (KafkaException failure) {
      if (LogProbe.findCorruptPartition(failure).isPresent()) {
        return Map.of();
      }
      throw new NetworkException("cannot read the last committed messages", failure);
    }
  }

  private MessageFingerprint summarizeMessage(ConsumerRecord<byte[], byte[]> message) {
    MessageFingerprint fingerprint = MessageFingerprint.fromMessage(message);
    if (!continuous) {
      valueChecksums.put(fingerprint, MessageFingerprint.computeValueChecksum(message));
    }
    return fingerprint;
  }

  /**
   * Has a commit logged with its value checksum, which Kafka does not store. A run without lag
   * exits before a consumer has read the last message again.
   */
  private void recordVerifiedCommit(TopicInspector.Progress progress) {
    OffsetAndMetadata commit = progress.commit();
    StoredPosition stored = commit == null ? null : StoredPosition.parseCommit(commit);
    Integer checksum = stored == null ? null : valueChecksums.get(stored.lastMessage());
    if (commit != null && checksum != null && commit.offset() == progress.endOffset()) {
      auditor.recordConfirmed(progress.partition(), commit, OptionalInt.of(checksum));
    }
  }

  private void leaveHoldAtStop() throws InterruptedException {
    stopSignal.await();
    hold.removeMember();
  }

  private boolean isStopped() {
    return stopSignal.getCount() == 0;
  }

  private void measureLag() {
    TimelineTracker.Snapshot snapshot = history.getSnapshot();
    Map<TopicPartition, Long> committedOffsets = new HashMap<>();
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    long lagOffsets = 0;
    Map<String, KafkaTopic> entries = registration.selectEntries(toTopicIds(knownTopics));
    boolean complete =
        snapshot != null
            && entries.size() + metrics.refusedTopics.value().get() == knownTopics.size();
    List<TopicInspector.Progress> partitions = inspector.readProgress();
    Set<TopicPartition> replacedLogs =
        verifiesCommits ? verifier.findReplacedLogs(partitions) : Set.of();
    for (TopicInspector.Progress progress : partitions) {
      KafkaTopic entry = entries.get(progress.partition().topic());
      if (entry == null || !entry.getTopicId().equals(progress.topicId().toString())) {
        complete &= entry == null;
        lagOffsets += progress.endOffset();
        endOffsets.put(progress.partition(), progress.endOffset());
        continue;
      }
      AdmittedOffsets admitted = new AdmittedOffsets(entry, progress.partition().partition());
      OffsetAuditor.Start start =
          auditor.findStart(progress.partition(), progress.topicId(), admitted, progress.commit());
      long offset = start.cursor().getOffset();
      // A position is past the end from a truncation until its consumer has noticed it.
      lagOffsets +=
          Math.max(
              offset - progress.endOffset(), admitted.countAdmitted(offset, progress.endOffset()));
      boolean inHistory = snapshot != null && start.checkpoints().isContainedIn(snapshot.status());
      boolean isInLog =
          offset <= progress.endOffset() && !replacedLogs.contains(progress.partition());
      complete &= !replacedLogs.contains(progress.partition());
      complete &=
          offset == auditor.getReadableEnd(progress.partition(), progress.endOffset())
              && !start.needsCommit()
              && inHistory;
      if (inHistory && !start.needsCommit()) {
        recordVerifiedCommit(progress);
      }
      // Another source's commit may name a batch after the snapshot; an earlier checkpoint does
      // not.
      if (snapshot != null && isInLog) {
        committedOffsets.put(
            progress.partition(),
            inHistory
                ? offset
                : start.checkpoints().retainAncestors(snapshot.status()).getLastOffset());
      }
      endOffsets.put(
          progress.partition(),
          admitted.listAdmitted(0, progress.endOffset()).stream()
              .mapToLong(IntervalSet.Interval::end)
              .max()
              .orElse(0));
    }
    // A cluster that has not answered since may have been restored.
    if (snapshot != null) {
      backlog.recordOffsets(snapshot.requestNanos(), committedOffsets, endOffsets);
    }
    metrics.lagOffsets.set(lagOffsets);
    caughtUp = complete;
  }

  private interface Step {
    void runStep() throws IOException, InterruptedException;
  }

  /** Repeats {@code step} until {@code endSignal}. Its failure stops the source. */
  private Thread startThread(String name, Duration interval, CountDownLatch endSignal, Step step) {
    Thread thread =
        new Thread(
            () -> {
              try {
                do {
                  step.runStep();
                } while (!endSignal.await(interval.toMillis(), TimeUnit.MILLISECONDS));
              } catch (Throwable failure) {
                firstFailure.compareAndSet(null, failure);
                stopSignal.countDown();
              }
            },
            name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(
      int consumerIndex, PollBudget budget, SlowLinkDetector link) {
    try {
      return new KafkaConsumer<>(
          options.createConsumerProperties(consumerIndex, link),
          new ByteArrayDeserializer(),
          budget);
    } catch (KafkaException failure) {
      // The inspector has accepted these addresses, so only their resolution can have failed.
      if (failure.getCause() instanceof ConfigException cause
          && String.valueOf(cause.getMessage()).contains(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)) {
        throw new NetworkException(cause.getMessage(), failure);
      }
      throw failure;
    }
  }

  /** Closing the client drops its unacknowledged frames, which the next session reads again. */
  private void runSession(
      Target target, int consumerIndex, SiteDeferral deferral, SlowLinkDetector link)
      throws IOException, InterruptedException {
    try {
      while (!registration.awaitRegistration(HISTORY_INTERVAL)) {
        if (isStopped()) {
          return;
        }
      }
      Map<String, Uuid> topicIds = toTopicIds(readTopics());
      if (registration.selectEntries(topicIds).isEmpty()) {
        return;
      }
      // Read before the schema, so that no later upgrade can have changed them.
      Map<TopicPartition, StoredPosition> storedPositions = readStoredPositions();
      Schema schema = target.schemaReader().get().orElse(null);
      if (schema == null) {
        return;
      }
      FrameEncoder encoder = new FrameEncoder(schema, options, metrics.undecodableMessages);
      if (!checkAddedFields(storedPositions, encoder.countAddedFields())) {
        return;
      }
      metrics.sessions.increment();
      ClientOptions clientOptions =
          ClientOptions.forReceivers(target.receiverReader().get())
              .withClusterId(target.clusterId())
              .withCredential(target.credential())
              .withSchema(schema);
      encoder.setSchemaCheck(new SchemaCheck(schema, target.schemaReader())::requireCurrentSchema);
      PollBudget budget = new PollBudget();
      // A session bounds its unacknowledged frames without blocking.
      try (TallyClient client =
              TallyClient.connect(clientOptions.withMaxPendingBytes(Integer.MAX_VALUE));
          ConsumerSession session =
              new ConsumerSession(
                  new ConsumerSession.Context(
                      options,
                      inspector,
                      auditor,
                      history,
                      registration,
                      epochLookups,
                      metrics,
                      target.hints()),
                  createConsumer(consumerIndex, budget, link),
                  budget,
                  deferral,
                  link,
                  topicIds,
                  client,
                  encoder)) {
        session.forwardMessages(this::isStopped);
      }
    } catch (RetriableException | UnreleasedInstanceIdException unavailable) {
      // The broker keeps a static member that could not leave until its session times out.
      LOG.warn("Retrying from the committed offsets: {}", unavailable.getMessage());
    }
  }
}
