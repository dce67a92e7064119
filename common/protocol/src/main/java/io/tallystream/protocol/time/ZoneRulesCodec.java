package io.tallystream.protocol.time;

import io.tallystream.protocol.proto.TimeZoneRules;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;

/** Converts a zone's offsets to and from the form in which plans carry them. */
public final class ZoneRulesCodec {
  private static final int SECONDS_PER_DAY = 86_400;

  private ZoneRulesCodec() {}

  /** Returns this JVM's offsets of {@code zone} from {@code validFromMillis} on. */
  public static TimeZoneRules encodeRules(ZoneId zone, long validFromMillis) {
    ZoneRules rules = zone.getRules();
    TimeZoneRules.Builder encoded =
        TimeZoneRules.newBuilder().setZoneId(zone.getId()).setValidFromMillis(validFromMillis);
    if (ZoneRulesProvider.getAvailableZoneIds().contains(zone.getId())) {
      encoded.setDatabaseVersion(ZoneRulesProvider.getVersions(zone.getId()).lastKey());
    }
    List<ZoneOffsetTransition> transitions = rules.getTransitions();
    // The last transition always stays, because annual rules apply only after one.
    int firstIndex = 0;
    while (firstIndex < transitions.size() - 1
        && transitions.get(firstIndex).getInstant().toEpochMilli() < validFromMillis) {
      firstIndex++;
    }
    ZoneOffset initialOffset =
        transitions.isEmpty()
            ? rules.getOffset(Instant.EPOCH)
            : transitions.get(firstIndex).getOffsetBefore();
    encoded.setInitialOffset(initialOffset.getTotalSeconds());
    for (ZoneOffsetTransition transition : transitions.subList(firstIndex, transitions.size())) {
      encoded.addTransitions(
          TimeZoneRules.Transition.newBuilder()
              .setEpochSecond(transition.toEpochSecond())
              .setOffsetAfter(transition.getOffsetAfter().getTotalSeconds()));
    }
    rules.getTransitionRules().forEach(rule -> encoded.addAnnualRules(encodeAnnualRule(rule)));
    return encoded.build();
  }

  /** Returns rules with the encoded offsets. They do not distinguish daylight saving time. */
  public static ZoneRules decodeRules(TimeZoneRules encoded) {
    ZoneOffset initialOffset = ZoneOffset.ofTotalSeconds(encoded.getInitialOffset());
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffset before = initialOffset;
    for (TimeZoneRules.Transition transition : encoded.getTransitionsList()) {
      ZoneOffset after = ZoneOffset.ofTotalSeconds(transition.getOffsetAfter());
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(transition.getEpochSecond(), 0, before), before, after));
      before = after;
    }
    return ZoneRules.of(
        initialOffset,
        initialOffset,
        List.of(),
        transitions,
        encoded.getAnnualRulesList().stream().map(ZoneRulesCodec::decodeAnnualRule).toList());
  }

  private static TimeZoneRules.AnnualRule encodeAnnualRule(ZoneOffsetTransitionRule rule) {
    return TimeZoneRules.AnnualRule.newBuilder()
        .setMonth(rule.getMonth().getValue())
        .setDayOfMonthIndicator(rule.getDayOfMonthIndicator())
        .setDayOfWeek(rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue())
        .setSecondOfDay(
            rule.isMidnightEndOfDay() ? SECONDS_PER_DAY : rule.getLocalTime().toSecondOfDay())
        .setTimeDefinition(rule.getTimeDefinition().name())
        .setStandardOffset(rule.getStandardOffset().getTotalSeconds())
        .setOffsetBefore(rule.getOffsetBefore().getTotalSeconds())
        .setOffsetAfter(rule.getOffsetAfter().getTotalSeconds())
        .build();
  }

  private static ZoneOffsetTransitionRule decodeAnnualRule(TimeZoneRules.AnnualRule rule) {
    return ZoneOffsetTransitionRule.of(
        Month.of(rule.getMonth()),
        rule.getDayOfMonthIndicator(),
        rule.getDayOfWeek() == 0 ? null : DayOfWeek.of(rule.getDayOfWeek()),
        LocalTime.ofSecondOfDay(rule.getSecondOfDay() % SECONDS_PER_DAY),
        rule.getSecondOfDay() == SECONDS_PER_DAY,
        ZoneOffsetTransitionRule.TimeDefinition.valueOf(rule.getTimeDefinition()),
        ZoneOffset.ofTotalSeconds(rule.getStandardOffset()),
        ZoneOffset.ofTotalSeconds(rule.getOffsetBefore()),
        ZoneOffset.ofTotalSeconds(rule.getOffsetAfter()));
  }
}
