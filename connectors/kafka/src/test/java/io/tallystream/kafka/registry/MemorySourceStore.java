package io.tallystream.kafka.registry;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.proto.StreamEnd;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.kafka.OffsetStreams;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** A registry in memory, which can run a concurrent action between any two calls. */
public final class MemorySourceStore implements SourceStore {
  boolean upgraded;
  private final NavigableMap<String, ByteString> values = new TreeMap<>();
  private final Map<Long, NavigableMap<Long, Long>> lastSequencesBySite = new HashMap<>();
  private int remainingCallCount = -1;
  private Runnable concurrentAction = () -> {};

  /** Runs {@code action} after {@code callCount} further calls, directly before the next one. */
  void scheduleAction(int callCount, Runnable action) {
    remainingCallCount = callCount;
    concurrentAction = action;
  }

  boolean hasRunAction() {
    return remainingCallCount < 0;
  }

  void receiveOffset(TopicIdentity topic, int partition, int leaderEpoch, long offset) {
    getLastSequences(topic.siteId())
        .merge(OffsetStreams.getStreamId(partition, leaderEpoch), offset, Math::max);
  }

  @Override
  public Map<String, ByteString> readValues(Collection<String> keys) {
    Map<String, ByteString> selected = listValues("");
    selected.keySet().retainAll(keys);
    return selected;
  }

  @Override
  public SortedMap<String, ByteString> listValues(String prefix) {
    countCall();
    return new TreeMap<>(values.subMap(prefix, prefix + Character.MAX_VALUE));
  }

  @Override
  public List<Long> findFingerprints(List<Long> fingerprints) {
    throw new UnsupportedOperationException("Kafka has no fingerprints");
  }

  @Override
  public List<StreamEnd> listStreamEnds(long siteId) {
    countCall();
    return getLastSequences(siteId).entrySet().stream()
        .map(
            end ->
                StreamEnd.newBuilder()
                    .setStreamId(end.getKey())
                    .setLastSequence(end.getValue())
                    .build())
        .toList();
  }

  @Override
  public boolean isUpgraded() {
    countCall();
    return upgraded;
  }

  @Override
  public boolean compareAndSet(SourceUpdate update) {
    countCall();
    if (!update.getUnusedIdsList().stream().allMatch(this::areUnused)
        || !update.getChangesList().stream()
            .allMatch(
                change ->
                    values
                        .getOrDefault(change.getKey(), ByteString.EMPTY)
                        .equals(change.getExpectedValue()))) {
      return false;
    }
    update.getChangesList().forEach(change -> values.put(change.getKey(), change.getValue()));
    values.values().removeIf(ByteString::isEmpty);
    return true;
  }

  private boolean areUnused(SourceUpdate.UnusedIds ids) {
    return getLastSequences(ids.getSiteId())
        .subMap(ids.getStreamId(), true, ids.getLastStreamId(), true)
        .values()
        .stream()
        .allMatch(lastSequence -> lastSequence < ids.getFirstSequence());
  }

  private NavigableMap<Long, Long> getLastSequences(long siteId) {
    return lastSequencesBySite.computeIfAbsent(siteId, key -> new TreeMap<>());
  }

  private void countCall() {
    if (remainingCallCount-- == 0) {
      concurrentAction.run();
    }
  }
}
