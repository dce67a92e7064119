package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.kafka.registry.MemorySourceStore;
import io.tallystream.protocol.sources.WatermarkHolds;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupHoldTest {
  private final MemorySourceStore store = new MemorySourceStore();

  @Test
  void keepsTheHoldUntilAPausedMemberHasStopped() {
    GroupHold paused = startSource(true, "usage");
    startSource(false, "usage").releaseHold();
    assertThat(WatermarkHolds.listHolds(store)).containsOnlyKeys(paused.getSourceId());

    paused.removeMember();
    paused.acquireHold();
    assertThat(WatermarkHolds.listHolds(store)).hasSize(1);
    startSource(false, "usage").releaseHold();
    assertThat(WatermarkHolds.listHolds(store)).isEmpty();
  }

  @Test
  void inheritsTheMembersOfAHoldWithFewerTopics() {
    GroupHold paused = startSource(true, "usage");
    GroupHold wider = startSource(false, "usage", "roaming");
    wider.releaseHold();
    assertThat(WatermarkHolds.listHolds(store)).containsOnlyKeys(wider.getSourceId());

    paused.removeMember();
    startSource(false, "usage", "roaming").releaseHold();
    assertThat(WatermarkHolds.listHolds(store)).isEmpty();
  }

  @Test
  void boundsTheEntryWithoutLosingAMember() {
    List<GroupHold> members = Stream.generate(() -> startSource(true, "usage")).limit(400).toList();
    assertThat(store.readValue(WatermarkHolds.KEY_PREFIX + members.get(0).getSourceId()).size())
        .isLessThan(11_000);

    members.subList(0, 399).forEach(GroupHold::removeMember);
    startSource(false, "usage").releaseHold();
    assertThat(WatermarkHolds.listHolds(store)).hasSize(1);
  }

  private GroupHold startSource(boolean continuous, String... topics) {
    GroupHold hold = new GroupHold(store, "kafka", "group", List.of(topics), true, continuous);
    hold.acquireHold();
    return hold;
  }
}
