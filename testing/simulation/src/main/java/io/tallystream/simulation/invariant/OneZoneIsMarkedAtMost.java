package io.tallystream.simulation.invariant;

import io.tallystream.protocol.config.ZoneRule;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.Membership.ZoneState;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * Only a zone whose data is replicated elsewhere is marked lost, and a mark ends by a restoration.
 */
final class OneZoneIsMarkedAtMost implements Invariant {
  private final Map<Long, ZoneRule> rulesByVersion = new HashMap<>();

  @Override
  public void checkSentMessage(Message message) {
    if (!message.envelope().getWorkerPoll().hasMembership()) {
      return;
    }
    Membership membership = message.envelope().getWorkerPoll().getMembership();
    ZoneRule rule = ZoneRule.fromMembership(membership);
    rulesByVersion.put(membership.getVersion(), rule);
    ZoneRule previous = rulesByVersion.getOrDefault(membership.getVersion() - 1, rule);
    boolean marksAnotherZone =
        rule.state() == ZoneState.LOST
            && previous.state() != ZoneState.REPLICATED
            && !previous.lostZone().equals(rule.lostZone());
    if (marksAnotherZone
        || (rule.state() == ZoneState.REPLICATED && previous.state() == ZoneState.LOST)) {
      throw createViolation("%s follows %s".formatted(rule, previous));
    }
  }
}
