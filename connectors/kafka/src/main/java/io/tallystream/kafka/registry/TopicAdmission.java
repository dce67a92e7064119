package io.tallystream.kafka.registry;

import io.tallystream.protocol.proto.KafkaTopic;
import io.tallystream.protocol.sources.SourceStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides which topics a source may read, and registers those that need no operator's decision. */
public final class TopicAdmission {
  /**
   * The result for a source's topics.
   *
   * @param entriesByName the topics that it may read
   * @param refusals one explanation for each topic that was never adopted, but must be
   * @param deletedTopics earlier topics with the same names, whose deletion was not logged before
   * @param lostAdoptions one explanation for each topic whose adoption a restore has lost
   * @param possibleMirrors the names of the topics that may repeat another topic's rejects
   */
  public record Decision(
      Map<String, KafkaTopic> entriesByName,
      List<String> refusals,
      List<KafkaTopic> deletedTopics,
      List<String> lostAdoptions,
      Set<String> possibleMirrors) {}

  private final SourceStore store;
  private final boolean billsByOffset;
  private final UnaryOperator<String> formatAdopt;
  private @Nullable RegisteredTopics registered;

  /**
   * Creates the admission of one source.
   *
   * @param billsByOffset whether the source gives a record an id from its offset
   * @param formatAdopt returns the command that adopts the topic with the given name
   */
  public TopicAdmission(
      SourceStore store, boolean billsByOffset, UnaryOperator<String> formatAdopt) {
    this.formatAdopt = formatAdopt;
    this.store = store;
    this.billsByOffset = billsByOffset;
  }

  /**
   * Returns once every entry of the decision is published.
   *
   * @param hasBatchOfVersion1 whether release 0.1 has planned a batch. Its source rejected an
   *     invalid message as a whole, so a second read would bill lines beside their correction.
   * @param wasAdopted whether the source's group has read a topic under an adoption that excludes
   *     offsets
   */
  public Decision admitTopics(
      List<TopicIdentity> topics, boolean hasBatchOfVersion1, Predicate<TopicIdentity> wasAdopted) {
    while (true) {
      if (registered == null || !registered.isCurrent(store)) {
        registered = RegisteredTopics.readTopics(store);
      }
      Decision decision =
          new Decision(
              new TreeMap<>(),
              new ArrayList<>(),
              new ArrayList<>(),
              new ArrayList<>(),
              new TreeSet<>());
      List<KafkaTopic> changes = new ArrayList<>();
      for (TopicIdentity topic : topics) {
        Optional<KafkaTopic> known = registered.findTopic(topic.topicId());
        if (known.isPresent() && (known.get().getAdopted() || !billsByOffset)) {
          decision.entriesByName().put(topic.name(), known.get());
          continue;
        } else if (wasAdopted.test(topic)) {
          decision
              .lostAdoptions()
              .add(
                  "topic=%s with id=%s was read under an adoption that the cluster lacks, as after a restore, and its excluded offsets would be billed. Run '%s' with the offsets of that adoption"
                      .formatted(topic.name(), topic.topicId(), formatAdopt.apply(topic.name())));
          continue;
        }
        List<KafkaTopic> predecessors = registered.listDeletedPredecessors(topic);
        decision.deletedTopics().addAll(predecessors);
        Optional<String> risk =
            billsByOffset ? findCopyRisk(registered, topics) : findVersion1Risk(hasBatchOfVersion1);
        if (risk.isPresent()) {
          decision.refusals().add(describeRefusal(topic, risk.get()));
          continue;
        }
        KafkaTopic entry =
            TopicIntervals.openIntervals(
                    topic.createEntry(), Collections.nCopies(topic.partitionCount(), 0L))
                .setAdopted(billsByOffset)
                .build();
        decision.entriesByName().put(topic.name(), entry);
        changes.add(entry);
        changes.addAll(predecessors);
      }
      if (changes.isEmpty() || store.compareAndSet(registered.createUpdate(changes).build())) {
        for (KafkaTopic entry : decision.entriesByName().values()) {
          if (registered.listTopics().stream().anyMatch(other -> mayMirror(entry, other))) {
            decision.possibleMirrors().add(entry.getName());
          }
        }
        return decision;
      }
    }
  }

  /**
   * An adoption says which messages are new. MirrorMaker prefixes a topic's name with its origin.
   */
  private static boolean mayMirror(KafkaTopic topic, KafkaTopic other) {
    return !topic.getAdopted()
        && (!topic.getKafkaClusterId().equals(other.getKafkaClusterId())
            || topic.getName().endsWith("." + other.getName()));
  }

  /** Only the first topics of a new cluster are known to hold no copies of billed messages. */
  private Optional<String> findCopyRisk(RegisteredTopics current, List<TopicIdentity> topics) {
    List<String> topicIds = topics.stream().map(TopicIdentity::topicId).toList();
    if (store.isUpgraded()) {
      return Optional.of(
          "this cluster was upgraded, and copies of messages that an earlier release has read would be billed again");
    }
    return current.listTopics().stream()
        .filter(other -> other.getAdopted() || !topicIds.contains(other.getTopicId()))
        .findFirst()
        .map(
            other ->
                "if it has copies of another topic's messages, those without ids would be billed again");
  }

  private static Optional<String> findVersion1Risk(boolean hasBatchOfVersion1) {
    return hasBatchOfVersion1
        ? Optional.of(
            "if release 0.1 has rejected one of its messages, corrected lines would be billed again")
        : Optional.empty();
  }

  private String describeRefusal(TopicIdentity topic, String risk) {
    return "topic=%s with id=%s is not adopted: %s. Run '%s' with --from-committed after an upgrade, --from-beginning for a new topic, or --replaces for a mirror; see docs/kafka.md"
        .formatted(topic.name(), topic.topicId(), risk, formatAdopt.apply(topic.name()));
  }
}
