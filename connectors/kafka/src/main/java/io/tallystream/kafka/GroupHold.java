package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.protocol.proto.WatermarkHold;
import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.WatermarkHolds;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The registry entry that makes the watermark wait for a group's backlog reports, even while no
 * source runs. Sources with the same group and topics share it. Thread-safe.
 */
final class GroupHold {
  private static final Logger LOG = LoggerFactory.getLogger(GroupHold.class);

  /** Bounds the entry of a group whose sources crash repeatedly. */
  private static final int MAX_MEMBER_COUNT = 256;

  /** Represents all further members. No source removes it. */
  private static final String OVERFLOW_MEMBER_ID = "overflow";

  private final String memberId = UUID.randomUUID().toString();
  private final SourceStore store;
  private final SortedSet<String> topics;
  private final String descriptionPrefix;
  private final String description;
  private final UUID sourceId;
  private final boolean required;
  private final boolean continuous;
  private boolean stopped;
  private boolean replacedOtherHolds;

  /**
   * Stores nothing unless {@code required}, since only windows depend on the watermark. A {@code
   * continuous} source becomes a member of the entry.
   */
  GroupHold(
      SourceStore store,
      String kafkaClusterId,
      String group,
      List<String> topics,
      boolean required,
      boolean continuous) {
    this.continuous = continuous;
    this.store = store;
    this.topics = new TreeSet<>(topics);
    this.required = required;
    descriptionPrefix = "kafka cluster=%s group=%s topics=".formatted(kafkaClusterId, group);
    description = descriptionPrefix + String.join(",", this.topics);
    sourceId = UUID.nameUUIDFromBytes(description.getBytes(UTF_8));
  }

  UUID getSourceId() {
    return sourceId;
  }

  /** Stores the entry if it is absent. It replaces the group's entries for fewer of its topics. */
  synchronized void acquireHold() {
    if (!required || stopped) {
      return;
    }
    addMembers(continuous ? List.of(memberId) : List.of());
    if (!replacedOtherHolds) {
      WatermarkHolds.listHolds(store).entrySet().stream()
          .filter(other -> !other.getKey().equals(sourceId) && coversHold(other.getValue()))
          .forEach(other -> WatermarkHolds.updateHold(store, other.getKey(), this::inheritMembers));
      replacedOtherHolds = true;
    }
  }

  /** Logs that this source has stopped, also in the entries that have inherited it. */
  synchronized void removeMember() {
    stopped = true;
    if (!required || !continuous) {
      return;
    }
    for (UUID id : WatermarkHolds.listHolds(store).keySet()) {
      WatermarkHolds.updateHold(
          store,
          id,
          hold ->
              withMembers(
                  hold, hold.getMemberIdsList().stream().filter(other -> !other.equals(memberId))));
    }
  }

  /** Deletes the entry, unless one of its members may still run. */
  synchronized void releaseHold() {
    stopped = true;
    if (!required) {
      return;
    }
    WatermarkHolds.updateHold(
        store,
        sourceId,
        hold -> {
          if (hold.getMemberIdsCount() == 0) {
            return WatermarkHold.getDefaultInstance();
          }
          LOG.warn(
              "The watermark stays held for {} sources of the group that run, are paused or have crashed. If none will return, run 'tally time release {}'",
              hold.getMemberIdsCount(),
              sourceId);
          return hold;
        });
  }

  private WatermarkHold inheritMembers(WatermarkHold replaced) {
    addMembers(replaced.getMemberIdsList());
    return WatermarkHold.getDefaultInstance();
  }

  private void addMembers(List<String> memberIds) {
    WatermarkHolds.updateHold(
        store,
        sourceId,
        hold ->
            withMembers(
                hold.toBuilder().setDescription(description).build(),
                Stream.concat(
                    hold.getMemberIdsList().stream(),
                    hold.getMemberIdsCount() < MAX_MEMBER_COUNT
                        ? memberIds.stream()
                        : Stream.of(OVERFLOW_MEMBER_ID))));
  }

  private static WatermarkHold withMembers(WatermarkHold hold, Stream<String> memberIds) {
    return hold.toBuilder().clearMemberIds().addAllMemberIds(memberIds.distinct().toList()).build();
  }

  private boolean coversHold(String otherDescription) {
    return otherDescription.startsWith(descriptionPrefix)
        && topics.containsAll(
            List.of(otherDescription.substring(descriptionPrefix.length()).split(",", -1)));
  }
}
