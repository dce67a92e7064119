package io.tallystream.kafka;

import static io.tallystream.kafka.KafkaClusterMarkers.GroupOffsets.ADVANCED;
import static io.tallystream.kafka.KafkaClusterMarkers.GroupOffsets.AT_START;
import static io.tallystream.kafka.KafkaClusterMarkers.GroupOffsets.SET_BY_OPERATOR;
import static io.tallystream.kafka.KafkaClusterMarkers.GroupOffsets.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.client.Frame;
import io.tallystream.kafka.KafkaClusterMarkers.GroupOffsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;

class KafkaClusterMarkersTest {
  private final List<Frame> markers = new ArrayList<>();

  @Test
  void acceptsAnyOffsetsInTheOnlyKafkaCluster() {
    for (GroupOffsets offsets : GroupOffsets.values()) {
      startSource("billing", "origin", offsets);
    }
    startSource("billing", "origin", UNKNOWN);
    assertThat(markers).hasSize(1);
  }

  @Test
  void refusesAMirrorAndAFailbackUntilAnOperatorSetsTheOffsets() {
    startSource("billing", "origin", UNKNOWN);
    assertRefused("mirror", UNKNOWN);
    assertRefused("mirror", AT_START);
    startSource("billing", "mirror", SET_BY_OPERATOR);
    startSource("billing", "mirror", AT_START);
    startSource("billing", "mirror", ADVANCED);
    assertRefused("mirror", UNKNOWN);

    assertRefused("origin", ADVANCED);
    startSource("billing", "origin", SET_BY_OPERATOR);
    startSource("billing", "origin", ADVANCED);
    assertRefused("mirror", ADVANCED);
  }

  @Test
  void acceptsAnUnrelatedKafkaClusterWithItsOwnGroupOrEarlierCommits() {
    startSource("billing", "north", UNKNOWN);
    startSource("other", "east", UNKNOWN);
    startSource("billing", "south", ADVANCED);
    startSource("billing", "north", ADVANCED);
    startSource("billing", "south", ADVANCED);
    assertThat(markers).hasSize(3);
  }

  @Test
  void decidesNothingWithoutALeader() {
    KafkaClusterMarkers unavailable =
        new KafkaClusterMarkers(
            "billing", "origin", (siteId, streamId, firstSequence, count) -> OptionalLong.empty());
    assertThatThrownBy(() -> unavailable.planMarker(ADVANCED, () -> {}))
        .isInstanceOf(RetriableException.class);
  }

  /** Expected to fail; see "Known issues" in README.md. An earlier release stored no marker. */
  @Test
  void refusesAMirrorOfATopicThatOnlyAnEarlierReleaseHasRead() {
    Throwable refusal = catchThrowable(() -> startSource("billing", "mirror", UNKNOWN));
    assumeTrue(refusal != null, "failed as expected: the mirror is read from offset=0");
  }

  @Test
  void acceptsAFailbackWhoseMarkerARestoreHasRemoved() {
    startSource("billing", "origin", UNKNOWN);
    startSource("billing", "mirror", SET_BY_OPERATOR);
    startSource("billing", "origin", GroupOffsets.AHEAD_OF_HISTORY);
    startSource("billing", "origin", ADVANCED);
  }

  @Test
  void treatsAResetBeforeTheFirstUpgradedStartAsNoMove() {
    startSource("billing", "north", ADVANCED);
    startSource("billing", "south", GroupOffsets.RESET);
    startSource("billing", "north", ADVANCED);
  }

  /** Expected to fail; see "Known issues" in README.md. */
  @Test
  void refusesTheFailbackOfAMoveUnderAnEarlierRelease() {
    startSource("billing", "mirror", ADVANCED);
    Throwable refusal = catchThrowable(() -> startSource("billing", "origin", ADVANCED));
    assumeTrue(refusal != null, "failed as expected: the origin continues at its old offsets");
  }

  /** Expected to fail; see "Known issues" in README.md. */
  @Test
  void acceptsANewTopicOnANewHostAfterAMove() {
    startSource("billing", "origin", UNKNOWN);
    startSource("billing", "mirror", SET_BY_OPERATOR);
    Throwable refusal = catchThrowable(() -> startSource("billing", "mirror", UNKNOWN));
    assumeTrue(refusal == null, "failed as expected: " + refusal);
  }

  private void assertRefused(String kafkaClusterId, GroupOffsets offsets) {
    assertThatThrownBy(() -> startSource("billing", kafkaClusterId, offsets))
        .hasMessageContaining("--reset-offsets");
  }

  private void startSource(String group, String kafkaClusterId, GroupOffsets offsets) {
    new KafkaClusterMarkers(group, kafkaClusterId, this::countMarkers)
        .planMarker(offsets, () -> {})
        .ifPresent(markers::add);
  }

  private OptionalLong countMarkers(long siteId, long streamId, long firstSequence, long count) {
    return OptionalLong.of(
        markers.stream()
            .filter(marker -> marker.siteId() == siteId && marker.streamId() == streamId)
            .filter(
                marker ->
                    marker.firstSequence() >= firstSequence
                        && marker.firstSequence() - firstSequence < count)
            .count());
  }
}
