package io.tallystream.protocol.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneRulesCodecTest {
  private static final Instant START = Instant.parse("2001-01-01T00:00:00Z");
  private static final Instant END = Instant.parse("2100-01-01T00:00:00Z");

  @Test
  void keepsTheOffsetsOfEveryZoneAroundEveryTransition() {
    List<String> zoneIds = new ArrayList<>(ZoneId.getAvailableZoneIds());
    zoneIds.add("+05:30");
    for (String zoneId : zoneIds) {
      ZoneRules expected = ZoneId.of(zoneId).getRules();
      ZoneRules decoded =
          ZoneRulesCodec.decodeRules(
              ZoneRulesCodec.encodeRules(ZoneId.of(zoneId), START.toEpochMilli()));
      List<Instant> times = new ArrayList<>(List.of(START, END));
      for (ZoneOffsetTransition next = expected.nextTransition(START);
          next != null && next.getInstant().isBefore(END);
          next = expected.nextTransition(next.getInstant())) {
        times.addAll(List.of(next.getInstant().minusMillis(1), next.getInstant()));
      }
      assertThat(times.stream().map(decoded::getOffset).toList())
          .as(zoneId)
          .isEqualTo(times.stream().map(expected::getOffset).toList());
    }
  }
}
