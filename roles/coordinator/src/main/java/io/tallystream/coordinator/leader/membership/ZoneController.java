package io.tallystream.coordinator.leader.membership;

import io.tallystream.coordinator.leader.context.Alarms;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.config.ZoneRule;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.Membership.ZoneState;
import java.util.List;
import java.util.Optional;

/** Logs the loss of at most one zone, and its end; see journal/zones.md. */
final class ZoneController {
  static final AlarmType ZONE_LOST =
      new AlarmType("zone_lost", "See \"A data centre is lost\" in the runbook.");

  /** A mark rules out one of the other zone until it ends, so a brief silence must not cause it. */
  private static final long MARK_DELAY_MILLIS = 500;

  /** Lets the workers probe their suspected peers before an acknowledgement needs them. */
  private static final long RESTORE_DELAY_MILLIS = Timeouts.MAX_PAUSE_MILLIS;

  private final ClusterState state;
  private final Metadata metadata;
  private final Alarms alarms;
  private final MembershipManager members;
  private ZoneCopyVerifier verifier;
  private long lastSingleZoneMillis;
  private long lastMultiZoneMillis;
  private String alarmedZone = "";

  ZoneController(ClusterState state, Metadata metadata, Alarms alarms, MembershipManager members) {
    this.state = state;
    this.metadata = metadata;
    this.alarms = alarms;
    this.members = members;
    verifier = new ZoneCopyVerifier(state, metadata);
    lastSingleZoneMillis = state.startMillis;
    lastMultiZoneMillis = state.startMillis;
  }

  /** Called on every tick, once the leader's state has the committed membership. */
  void advanceState(long nowMillis) {
    ZoneRule rule = ZoneRule.fromMembership(metadata.getMembership());
    updateAlarm(rule);
    if (!rule.isEnabled() && rule.lostZone().isEmpty()) {
      return;
    }
    if (state.workers.listEligible().stream().map(worker -> worker.node.zone()).distinct().count()
        > 1) {
      lastMultiZoneMillis = nowMillis;
    } else {
      lastSingleZoneMillis = nowMillis;
    }
    if (!members.canChange()) {
      return;
    }
    // The log may have ignored the last proposal.
    state.workers.setZoneRule(rule);
    if (rule.state() == ZoneState.LOST) {
      if (listWorkers(rule.lostZone()).isEmpty()) {
        proposeState(ZoneState.UNCONFIRMED, "");
      } else if (nowMillis - lastSingleZoneMillis >= RESTORE_DELAY_MILLIS) {
        proposeState(ZoneState.RESTORING, rule.lostZone());
      }
      return;
    }
    Optional<String> failedZone = findFailedZone(rule);
    if (failedZone.isPresent() && nowMillis - lastMultiZoneMillis >= MARK_DELAY_MILLIS) {
      proposeState(ZoneState.LOST, failedZone.get());
    } else if (rule.state() != ZoneState.REPLICATED && verifyCopies()) {
      proposeState(ZoneState.REPLICATED, "");
    }
  }

  /** With three zones, the two that remain need no mark. */
  private Optional<String> findFailedZone(ZoneRule rule) {
    if (rule.zones().size() != 2
        || WorkerRegistry.countDomains(state.workers.listEligible())
            < state.cluster.getDurableDomainCount()) {
      return Optional.empty();
    }
    return rule.zones().stream()
        .filter(rule::isReplicatedOutside)
        .filter(zone -> listWorkers(zone).stream().allMatch(this::isUnavailable))
        .findFirst();
  }

  private boolean isUnavailable(WorkerView worker) {
    return worker.isDraining() || worker.isDegraded() || state.workers.hasTimedOut(worker);
  }

  private List<WorkerView> listWorkers(String zone) {
    return state.workers.getWorkers().stream()
        .filter(worker -> worker.node.zone().equals(zone))
        .toList();
  }

  private boolean verifyCopies() {
    if (!verifier.isValid()) {
      verifier = new ZoneCopyVerifier(state, metadata);
    }
    return members.isStoredBeyondMajority(metadata.getMembership().getVersion())
        && verifier.advanceVerification();
  }

  private void proposeState(ZoneState zoneState, String lostZone) {
    Membership next =
        metadata.getMembership().toBuilder().setZoneState(zoneState).setLostZone(lostZone).build();
    if (zoneState == ZoneState.RESTORING) {
      // Plans and releases that follow this entry in the log must already satisfy it.
      state.workers.setZoneRule(ZoneRule.fromMembership(next));
    }
    members.appendMembership(next);
  }

  private void updateAlarm(ZoneRule rule) {
    if (!alarmedZone.equals(rule.lostZone())) {
      alarms.clearAlarm(ZONE_LOST, alarmedZone);
      alarmedZone = rule.lostZone();
    }
    if (!alarmedZone.isEmpty()) {
      String effect =
          rule.state() == ZoneState.LOST
              ? "Records are acknowledged with copies in one zone."
              : "The mark ends when every worker and coordinator runs and all data is in two zones again.";
      alarms.raiseAlarm(
          ZONE_LOST, alarmedZone, "Zone %s is marked lost. %s".formatted(alarmedZone, effect));
    }
  }
}
