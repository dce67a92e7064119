package io.tallystream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.protocol.sources.SourceStore;
import io.tallystream.protocol.sources.WatermarkHolds;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The registry entry that makes the watermark wait for a group's backlog reports, even while no
 * source runs. Sources with the same group and topics share it. Thread-safe.
 */
final class GroupHold {
  private final SourceStore store;
  private final SortedSet<String> topics;
  private final String descriptionPrefix;
  private final String description;
  private final UUID sourceId;
  private boolean required;
  private boolean replacedOtherHolds;

  /** Stores nothing unless {@code required}, since only windows depend on the watermark. */
  GroupHold(
      SourceStore store,
      String kafkaClusterId,
      String group,
      List<String> topics,
      boolean required) {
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
    if (!required) {
      return;
    }
    WatermarkHolds.addReportingHold(store, sourceId, description);
    if (!replacedOtherHolds) {
      WatermarkHolds.listHolds(store).entrySet().stream()
          .filter(other -> !other.getKey().equals(sourceId) && coversHold(other.getValue()))
          .forEach(other -> WatermarkHolds.removeHold(store, other.getKey()));
      replacedOtherHolds = true;
    }
  }

  /** Deletes the entry. Another running source of the group stores it again. */
  synchronized void releaseHold() {
    if (required) {
      required = false;
      WatermarkHolds.removeHold(store, sourceId);
    }
  }

  private boolean coversHold(String otherDescription) {
    return otherDescription.startsWith(descriptionPrefix)
        && topics.containsAll(
            List.of(otherDescription.substring(descriptionPrefix.length()).split(",", -1)));
  }
}
