package io.tallystream.kafka;

import io.tallystream.client.ClientStatus;
import io.tallystream.client.Frame;
import io.tallystream.client.TallyClient;
import io.tallystream.kafka.EpochVerifier.ComparisonResult;
import io.tallystream.kafka.FrameEncoder.Outcome;
import io.tallystream.kafka.PartitionCursor.Continuity;
import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.kafka.AdmittedOffsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer, for as long as the topics keep their ids and registry entries. It commits a
 * position only when all before it is acknowledged. Reading a message twice is harmless, so a
 * session may end at any time.
 */
final class ConsumerSession implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerSession.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TOPIC_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_LOGGED_SITE_COUNT = 20;
  private static final String REPAIR_ADVICE =
      "repair the broker's log or set the group's offset past the batch, as in docs/kafka.md";

  /** What all consumers of a source share. */
  record Context(
      KafkaOptions options,
      TopicInspector inspector,
      OffsetAuditor auditor,
      TimelineTracker history,
      SourceRegistration registration,
      EpochLookupQueue epochLookups,
      SourceMetrics metrics,
      CommandHints hints) {}

  private final Consumer<byte[], byte[]> consumer;
  private final TopicInspector inspector;
  private final OffsetAuditor auditor;
  private final SourceMetrics metrics;
  private final Map<String, Uuid> topicIds;
  private final SourceRegistration registration;
  private final Map<String, KafkaTopic> entriesByName;
  private final Map<TopicPartition, AdmittedOffsets> admittedOffsets = new HashMap<>();
  private final TallyClient client;
  private final FrameEncoder encoder;
  private final PendingOffsets pendingOffsets;
  private final OffsetCommitter committer;
  private final PollBudget budget;
  private final SiteDeferral deferral;
  private final SlowLinkDetector link;
  private final LogProbe probe;
  private final EpochGuard epochs;
  private final StallDetector stalls;
  private final boolean compacted;
  private final Metric connectionTotal;
  private final Metric receivedBytes;
  private final Map<TopicPartition, PartitionState> partitions = new HashMap<>();
  private final int addedFieldCount;
  private final Function<String, String> formatAdopt;
  private int limitedSiteCount;
  private long connectionCount;

  /** {@code topicIds} were read before this call, and so before any fetch. */
  ConsumerSession(
      Context context,
      Consumer<byte[], byte[]> consumer,
      PollBudget budget,
      SiteDeferral deferral,
      SlowLinkDetector link,
      Map<String, Uuid> topicIds,
      TallyClient client,
      FrameEncoder encoder) {
    inspector = context.inspector();
    auditor = context.auditor();
    metrics = context.metrics();
    this.consumer = consumer;
    formatAdopt = topic -> context.hints().formatAdopt(context.options(), topic);
    this.budget = budget;
    this.deferral = deferral;
    deferral.startSession();
    compacted = context.options().compactionAllowed();
    this.link = link;
    BatchFetcher fetcher =
        new BatchFetcher(context.options(), link.isSlow(), topicIds, consumer::partitionsFor);
    probe = new LogProbe(fetcher, compacted);
    epochs = new EpochGuard(fetcher, context.epochLookups(), context.hints());
    Metric throttleMillis = getMetric(consumer, "fetch-throttle-time-max");
    stalls =
        new StallDetector(
            inspector::requestStableOffsets,
            probe::readBatch,
            () -> ((Number) throttleMillis.metricValue()).doubleValue() > 0,
            new StallListener());
    connectionTotal = getMetric(consumer, "connection-creation-total");
    receivedBytes = getMetric(consumer, "incoming-byte-total");
    this.topicIds = topicIds;
    registration = context.registration();
    entriesByName = registration.selectEntries(topicIds);
    this.client = client;
    this.encoder = encoder;
    addedFieldCount = encoder.countAddedFields();
    encoder.setCopyCheck(
        message ->
            registration.isPossibleCopy(message.topic(), message.partition(), message.offset()));
    pendingOffsets =
        new PendingOffsets(
            client::sendFrames, client::findMissingIds, metrics.acknowledgedMessages);
    committer =
        new OffsetCommitter(
            consumer, partitions, pendingOffsets, auditor, context.history(), this::handleRewind);
  }

  /**
   * Returns when {@code isStopped} is true, a topic was created or deleted, or limited sites fill
   * the client.
   */
  void forwardMessages(BooleanSupplier isStopped) throws InterruptedException {
    if (entriesByName.isEmpty()) {
      return;
    }
    consumer.subscribe(entriesByName.keySet(), new RebalanceListener());
    long checkDueNanos = System.nanoTime();
    while (!isStopped.getAsBoolean() && !deferral.needsRestart() && pollOnce()) {
      if (System.nanoTime() - checkDueNanos >= 0) {
        if (!hasSameTopics()) {
          return;
        }
        checkDueNanos = System.nanoTime() + TOPIC_CHECK_INTERVAL.toNanos();
      }
      committer.commitIfDue();
    }
  }

  /** Leaves the group, which first commits what is acknowledged. */
  @Override
  public void close() {
    metrics.deferredSites.add(-limitedSiteCount);
    probe.close();
    consumer.close(CloseOptions.timeout(HANDOVER_TIMEOUT.multipliedBy(3)));
  }

  private static Metric getMetric(Consumer<byte[], byte[]> consumer, String name) {
    return consumer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /**
   * A fetched message does not name its topic's id. An id never returns, so one that is the same
   * before and after a fetch is the message's.
   */
  private boolean hasSameTopics() {
    return inspector.readTopicIds().equals(topicIds)
        && registration.selectEntries(topicIds).equals(entriesByName);
  }

  /** Returns false, having sent nothing, if the topics have changed. */
  private boolean pollOnce() throws InterruptedException {
    pendingOffsets.collectAcknowledged();
    applyDeferral();
    ConsumerRecords<byte[], byte[]> messages;
    try {
      if (stalls.isRoundDue()) {
        link.checkTransfers(consumer.metrics());
        stalls.runRound(getFetchOffsets(), ((Number) receivedBytes.metricValue()).longValue());
      }
      budget.startPoll();
      messages = consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException outOfRange) {
      Map<TopicPartition, Long> logStarts = consumer.beginningOffsets(outOfRange.partitions());
      if (!hasSameTopics()) {
        return false;
      }
      for (Map.Entry<TopicPartition, Long> logStart : logStarts.entrySet()) {
        resetPosition(logStart.getKey(), logStart.getValue(), outOfRange);
      }
      return true;
    } catch (KafkaException failure) {
      handleCorruption(findCorruptPartition(failure), KafkaSourceException.describeCauses(failure));
      return true;
    }
    detectReconnection();
    if (messages.nextOffsets().isEmpty()) {
      return true;
    } else if (!hasSameTopics()) {
      return false;
    }
    if (deferral.getSiteIds().isEmpty()) {
      sendAllSites(messages);
    } else {
      for (TopicPartition partition : messages.nextOffsets().keySet()) {
        sendSelectedSites(partition, messages);
      }
    }
    return true;
  }

  /** A restored broker repeats its leader epochs, so any new connection may lead to another log. */
  private void detectReconnection() {
    long count = ((Number) connectionTotal.metricValue()).longValue();
    if (count != connectionCount) {
      connectionCount = count;
      partitions.values().forEach(PartitionState::markUnverified);
      partitions.keySet().forEach(epochs::invalidateBounds);
    }
  }

  /** Omits the paused partitions. */
  private Map<TopicPartition, Long> getFetchOffsets() {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    partitions.forEach(
        (partition, state) ->
            offsets.put(partition, state.getCursor().getFetchPosition().offset()));
    offsets.keySet().removeAll(consumer.paused());
    return offsets;
  }

  /** Throws {@code failure} unless a corrupt batch caused it. */
  private TopicPartition findCorruptPartition(KafkaException failure) {
    if (failure instanceof CorruptRecordException) {
      // The header of a fetch's first batch is invalid, and the client names no partition.
      Map<TopicPartition, Long> offsets = getFetchOffsets();
      Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>> ends =
          inspector.requestStableOffsets(offsets.keySet(), HANDOVER_TIMEOUT);
      for (Map.Entry<TopicPartition, Long> fetch : offsets.entrySet()) {
        long endOffset =
            Objects.requireNonNull(ends.get(fetch.getKey()))
                .thenApply(ListOffsetsResultInfo::offset)
                .exceptionally(unavailable -> 0L)
                .join();
        if (endOffset > fetch.getValue()
            && probe.readBatch(fetch.getKey(), fetch.getValue()).corrupt()) {
          return fetch.getKey();
        }
      }
    }
    return LogProbe.findCorruptPartition(failure).orElseThrow(() -> failure);
  }

  private void applyDeferral() {
    ClientStatus status = client.getStatus();
    deferral.updateState(
        status, partitions.values().stream().anyMatch(PartitionState::hasDroppedFrames));
    Set<Long> limitedSiteIds = new TreeSet<>(status.limitedBytesBySite().keySet());
    limitedSiteIds.addAll(deferral.getSiteIds());
    if (limitedSiteIds.size() > limitedSiteCount) {
      LOG.warn(
          "The cluster limits {} sites, such as site_ids={}: {}",
          limitedSiteIds.size(),
          limitedSiteIds.stream().limit(MAX_LOGGED_SITE_COUNT).toList(),
          status.lastProblem());
    }
    metrics.deferredSites.add(limitedSiteIds.size() - limitedSiteCount);
    limitedSiteCount = limitedSiteIds.size();
    partitions.forEach(
        (partition, state) -> {
          if (state.selectCursor(deferral.isDropping())) {
            seekToCursor(partition);
          }
          skipExcludedOffsets(partition);
          // A paused consumer keeps its partitions while the cluster is unavailable.
          if (deferral.isFull()
              || pendingOffsets.isFull()
              || epochs.isWaiting(partition)
              || state.getCursor().getOffset() >= state.getEndOffset()) {
            consumer.pause(List.of(partition));
            stalls.resetPartition(partition);
          } else {
            consumer.resume(List.of(partition));
          }
        });
  }

  private void skipExcludedOffsets(TopicPartition partition) {
    PartitionState state = getState(partition);
    long offset = state.getCursor().getOffset();
    long nextOffset = getAdmitted(partition).findNextAdmitted(offset);
    if (offset < state.getEndOffset()
        && nextOffset > offset
        && nextOffset != AdmittedOffsets.UNBOUNDED) {
      state.getCursor().seekTo(new OffsetAndMetadata(nextOffset));
      seekToCursor(partition);
      pendingOffsets.addPosition(partition, state.getTrailingCursor().copyCursor());
    }
  }

  /** Encodes all partitions together, which joins the runs of a site that uses several. */
  private void sendAllSites(ConsumerRecords<byte[], byte[]> messages) throws InterruptedException {
    Map<TopicPartition, PartitionCursor> positions = new HashMap<>();
    int messageCount = 0;
    for (TopicPartition partition : messages.nextOffsets().keySet()) {
      messageCount += encodeMessages(partition, messages);
      positions.put(partition, getState(partition).getCursor().copyCursor());
    }
    pendingOffsets.sendFrames(
        encoder.takeFrames(), positions, messageCount, committer.getKnownBatch());
  }

  private void sendSelectedSites(TopicPartition partition, ConsumerRecords<byte[], byte[]> messages)
      throws InterruptedException {
    PartitionState state = getState(partition);
    PartitionCursor start = state.getCursor().copyCursor();
    boolean catchingUp = state.isCatchingUp();
    int messageCount = encodeMessages(partition, messages);
    List<Frame> frames = encoder.takeFrames();
    if (catchingUp) {
      frames.removeIf(frame -> !deferral.getSiteIds().contains(frame.siteId()));
    } else if (deferral.isDropping()
        && frames.removeIf(frame -> deferral.getSiteIds().contains(frame.siteId()))) {
      state.markDropped(start);
    }
    pendingOffsets.sendFrames(
        frames,
        Map.of(partition, state.getTrailingCursor().copyCursor()),
        catchingUp ? 0 : messageCount,
        committer.getKnownBatch());
  }

  /** Moves the partition's cursor past the messages that it encodes, and returns their number. */
  private int encodeMessages(TopicPartition partition, ConsumerRecords<byte[], byte[]> messages) {
    PartitionState state = getState(partition);
    PartitionCursor cursor = state.getCursor();
    List<ConsumerRecord<byte[], byte[]>> records = messages.records(partition);
    OffsetAndMetadata next = Objects.requireNonNull(messages.nextOffsets().get(partition));
    if (records.isEmpty() && next.offset() <= cursor.getFetchPosition().offset()) {
      return 0;
    }
    stalls.recordFetch(partition);
    if (!state.isCatchingUp()) {
      auditor.clearBlock(partition);
    }
    Continuity continuity = cursor.checkFetch(records, next, compacted);
    if (continuity == Continuity.REFETCH) {
      seekToCursor(partition);
      return 0;
    } else if (continuity == Continuity.DIVERGED) {
      rewindToStart(partition);
      return 0;
    }
    if (!records.isEmpty() && records.get(0).offset() < cursor.getOffset()) {
      records = records.subList(1, records.size());
    }
    long fetchEndOffset = Math.max(cursor.getOffset(), next.offset());
    AdmittedOffsets admitted = getAdmitted(partition);
    if (fetchEndOffset > cursor.getOffset()
        && admitted.findNextAdmitted(cursor.getOffset()) == AdmittedOffsets.UNBOUNDED) {
      blockPartition(
          partition,
          "another topic has replaced this one, so later messages may be copies that would be billed again. After a failback, run '%s' with --offsets, --replaces and --end-offsets"
              .formatted(formatAdopt.apply(partition.topic())));
      return 0;
    }
    long limitOffset =
        Math.min(state.getEndOffset(), admitted.findNextExcluded(cursor.getOffset()));
    LogProbe.Extent intact = probe.checkGaps(partition, cursor.getOffset(), records, next.offset());
    long endOffset = Math.min(intact.endOffset(), limitOffset);
    int count = 0;
    epochs.checkLeader(partition);
    Function<ConsumerRecord<byte[], byte[]>, ComparisonResult> verifyEpoch =
        message ->
            message.leaderEpoch().isEmpty()
                ? ComparisonResult.VALID
                : epochs.verifyEpoch(
                    partition, cursor.getSiteId(), message.offset(), message.leaderEpoch().get());
    Outcome outcome = Outcome.ADDED;
    for (; count < records.size() && records.get(count).offset() < endOffset; count++) {
      outcome = encoder.addMessage(cursor, records.get(count), verifyEpoch);
      if (outcome != Outcome.ADDED) {
        break;
      }
    }
    boolean refused = outcome != Outcome.ADDED;
    long offset = refused ? records.get(count).offset() : endOffset;
    if (outcome == Outcome.UNKNOWN_EPOCH) {
      // The unused offsets before the message may already belong to its epoch. A position among
      // them with the previous epoch would look like a truncation.
      offset = count > 0 ? records.get(count - 1).offset() + 1 : cursor.getOffset();
    }
    Optional<Integer> leaderEpoch = cursor.getPosition().leaderEpoch();
    if (count > 0) {
      cursor.setLastMessage(records.get(count - 1));
      leaderEpoch = records.get(count - 1).leaderEpoch();
    }
    cursor.advanceTo(
        offset == next.offset() ? next : new OffsetAndMetadata(offset, leaderEpoch, ""));
    if (outcome == Outcome.MISSING_ID) {
      blockPartition(
          partition,
          "the record has no stream_id and sequence. Give records ids, or choose --missing-ids=reject, or --missing-ids=offset, which bills a record twice if it is produced twice");
    } else if (outcome == Outcome.CORRUPT_EPOCH) {
      handleCorruption(partition, epochs.getRefusalReason());
    } else if (!refused && intact.corrupt() && offset < limitOffset) {
      handleCorruption(
          partition,
          "no batch holds this offset; if the topic was once compacted, pass --allow-compaction");
    } else if (offset != fetchEndOffset) {
      seekToCursor(partition);
    }
    return count;
  }

  private void handleCorruption(TopicPartition partition, String detail) {
    if (!cancelReread(partition)) {
      blockPartition(partition, "the batch is corrupt; " + REPAIR_ADVICE + ": " + detail);
    }
  }

  /** Returns false unless the consumer was fetching a message that it has already read. */
  private boolean cancelReread(TopicPartition partition) {
    PartitionCursor cursor = getState(partition).getCursor();
    if (!cursor.isRereading()) {
      return false;
    }
    cursor.cancelReread();
    seekToCursor(partition);
    return true;
  }

  private void blockPartition(TopicPartition partition, String cause) {
    PartitionState state = getState(partition);
    state.blockAtCursor();
    // The client parses a corrupt fetch at every poll, even if paused, until the position differs.
    consumer.seek(partition, Long.MAX_VALUE);
    auditor.reportBlock(partition, state.getCursor().getOffset(), cause);
  }

  private void resetPosition(
      TopicPartition partition, long logStart, OffsetOutOfRangeException outOfRange) {
    long offset = getState(partition).getTrailingCursor().getOffset();
    OffsetAndMetadata position = new OffsetAndMetadata(logStart);
    PartitionCursor cursor = getState(partition).getCursor();
    OffsetAndMetadata divergence =
        outOfRange instanceof LogTruncationException truncation
            ? truncation.divergentOffsets().get(partition)
            : null;
    if (cursor.getFetchPosition().offset() < logStart && cancelReread(partition)) {
      return;
    } else if (offset < logStart) {
      getState(partition).seekTo(position);
      followCursor(partition);
      sendPosition(
          partition, auditor.reportExpiry(partition, getAdmitted(partition), offset, logStart));
    } else if (divergence != null
        && divergence.leaderEpoch().equals(cursor.getPosition().leaderEpoch())) {
      rewindAfterTruncation(partition, divergence);
    } else if (divergence == null
        && offset > 0
        && getAdmitted(partition).countAdmitted(offset - 1, offset) == 0) {
      // A rewind would skip the excluded offsets, and return to this one.
      blockPartition(
          partition,
          "Kafka truncated its log below the admitted offsets, so new messages would be skipped. Run '%s' with lower --offsets, --replaces=%s and --end-offsets"
              .formatted(formatAdopt.apply(partition.topic()), topicIds.get(partition.topic())));
    } else {
      // The end of an earlier epoch proves nothing: the log that was read may have left it sooner.
      long startOffset = offset > cursor.getStartOffset() ? cursor.getStartOffset() : 0;
      if (divergence != null) {
        startOffset = Math.min(cursor.getStartOffset(), divergence.offset());
      }
      rewindAfterTruncation(partition, new OffsetAndMetadata(Math.max(logStart, startOffset)));
    }
  }

  private void rewindToStart(TopicPartition partition) {
    long logStart =
        Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    long startOffset = getState(partition).getCursor().getStartOffset();
    rewindAfterTruncation(partition, new OffsetAndMetadata(Math.max(logStart, startOffset)));
  }

  private void rewindAfterTruncation(TopicPartition partition, OffsetAndMetadata divergence) {
    PartitionState state = getState(partition);
    PartitionCursor trailing = state.getTrailingCursor();
    OffsetAndMetadata position =
        divergence.offset() <= trailing.getOffset() ? divergence : trailing.getPosition();
    LOG.warn(
        "Kafka truncated {} below offset={}; reading again from offset={}",
        partition,
        state.getCursor().getOffset(),
        position.offset());
    metrics.truncations.increment();
    long readEnd = state.getCursor().getOffset();
    String lossReason =
        auditor.reportTruncation(partition, getAdmitted(partition), position.offset(), readEnd);
    state.seekTo(position);
    followCursor(partition);
    sendPosition(partition, lossReason, readEnd);
  }

  private void handleRewind(TopicPartition partition) {
    PartitionCursor cursor = getState(partition).getCursor();
    LOG.warn(
        "The cluster's history lacks acknowledged records; reading {} again from offset={}",
        partition,
        cursor.getOffset());
    metrics.rewinds.increment();
    followCursor(partition);
    // The cluster may have lost the reject that records where an operator had the group start.
    boolean atStart = cursor.getOffset() > 0 && cursor.getOffset() == cursor.getStartOffset();
    sendPosition(
        partition,
        atStart
            ? auditor.reportSkip(partition, getAdmitted(partition), 0, cursor.getOffset())
            : "");
  }

  /** Continues at a cursor that has jumped, and drops what was known about the old position. */
  private void followCursor(TopicPartition partition) {
    seekToCursor(partition);
    epochs.invalidateBounds(partition);
    pendingOffsets.removePartitions(List.of(partition));
    auditor.clearBlock(partition);
  }

  private void seekToCursor(TopicPartition partition) {
    consumer.seek(partition, getState(partition).getCursor().getFetchPosition());
    stalls.resetPartition(partition);
  }

  /** Has the position committed, after a reject that records the offsets lost before it, if any. */
  private void sendPosition(TopicPartition partition, String lossReason) {
    sendPosition(partition, lossReason, getState(partition).getCursor().getOffset());
  }

  private void sendPosition(TopicPartition partition, String lossReason, long lossEndOffset) {
    PartitionCursor cursor = getState(partition).getCursor().copyCursor();
    try {
      pendingOffsets.sendFrames(
          lossReason.isEmpty()
              ? List.of()
              : List.of(
                  Frame.createReject(
                      cursor.getSiteId(), cursor.getLossStreamId(), lossEndOffset - 1, lossReason)),
          Map.of(partition, cursor),
          0,
          committer.getKnownBatch());
    } catch (InterruptedException interruption) {
      throw new InterruptException(interruption);
    }
  }

  private AdmittedOffsets getAdmitted(TopicPartition partition) {
    return admittedOffsets.computeIfAbsent(
        partition,
        key ->
            new AdmittedOffsets(
                Objects.requireNonNull(entriesByName.get(key.topic())), key.partition()));
  }

  private PartitionState getState(TopicPartition partition) {
    return Objects.requireNonNull(partitions.get(partition), partition::toString);
  }

  private final class StallListener implements StallDetector.Listener {
    @Override
    public void handleLogEnd(TopicPartition partition, long stableOffset) {
      PartitionCursor cursor = getState(partition).getCursor();
      if (cursor.isRereadingBeyond(stableOffset)) {
        rewindToStart(partition);
      } else if (stableOffset == cursor.getOffset()
          && cursor.needsReread()
          && isValidated(partition)) {
        cursor.startReread();
        seekToCursor(partition);
      }
    }

    /** The partition is still fetched, and its next message ends the alarm. */
    @Override
    public void handleStall(TopicPartition partition) {
      if (!cancelReread(partition)) {
        auditor.reportBlock(
            partition,
            getState(partition).getCursor().getOffset(),
            "the broker has later messages, but returns none. If the batch is corrupt, "
                + REPAIR_ADVICE);
      }
    }

    @Override
    public void handleRestart() {
      link.markStalled();
    }

    /** The client's own check goes first, since it can find the exact offset of a truncation. */
    private boolean isValidated(TopicPartition partition) {
      try {
        consumer.position(partition, Duration.ZERO);
        return true;
      } catch (TimeoutException validating) {
        return false;
      }
    }
  }

  private final class RebalanceListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
      Map<TopicPartition, OffsetAndMetadata> commits = inspector.readCommits();
      Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>> ends =
          inspector.requestStableOffsets(assigned, HANDOVER_TIMEOUT);
      Map<TopicPartition, OffsetAndMetadata> requirementCommits = new HashMap<>();
      try {
        for (TopicPartition partition : assigned) {
          Uuid topicId = Objects.requireNonNull(topicIds.get(partition.topic()));
          OffsetAuditor.Start start =
              auditor.findStart(partition, topicId, getAdmitted(partition), commits.get(partition));
          Objects.requireNonNull(ends.get(partition))
              .thenApply(ListOffsetsResultInfo::leaderEpoch)
              .exceptionally(unavailable -> Optional.empty())
              .join()
              .ifPresent(start.cursor()::dropEpochAbove);
          if (updateRequirements(partition, start.cursor()) && start.skipReason().isEmpty()) {
            requirementCommits.put(partition, start.createCommit(auditor.getOwner()));
          }
          partitions.put(partition, new PartitionState(start));
          followCursor(partition);
          sendPosition(partition, start.skipReason());
        }
        commitRequirements(requirementCommits);
        committer.handleAssignment(HANDOVER_TIMEOUT);
      } catch (InterruptedException interruption) {
        throw new InterruptException(interruption);
      }
      metrics.assignments.add(assigned.size());
    }

    private boolean updateRequirements(TopicPartition partition, PartitionCursor cursor) {
      return registration.getFeatureLevel() >= StoredPosition.Requirements.FEATURE_LEVEL
          && cursor.updateRequirements(
              addedFieldCount,
              getAdmitted(partition).findNextExcluded(0) != AdmittedOffsets.UNBOUNDED);
    }

    /** Precedes the first read: the next commit waits for the archive, which a restore may lack. */
    private void commitRequirements(Map<TopicPartition, OffsetAndMetadata> commits) {
      try {
        if (!commits.isEmpty()) {
          consumer.commitSync(commits);
        }
      } catch (RebalanceInProgressException | CommitFailedException rebalancing) {
        LOG.info(
            "The next assignment will commit {}: {}", commits.keySet(), rebalancing.toString());
      }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
      try {
        committer.commitBeforeHandover(HANDOVER_TIMEOUT);
      } catch (KafkaException failure) {
        LOG.info("{} will be read again from the last commit: {}", revoked, failure.toString());
      } catch (InterruptedException interruption) {
        throw new InterruptException(interruption);
      }
      onPartitionsLost(revoked);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> lost) {
      pendingOffsets.removePartitions(lost);
      lost.forEach(partitions::remove);
      lost.forEach(auditor::clearBlock);
    }
  }
}
