package io.tallystream.protocol.config;

import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.Membership.ZoneState;
import io.tallystream.protocol.proto.WorkerMember;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one logged membership requires of the zones of copies; see journal/zones.md.
 *
 * @param zones the zones of the active workers; empty unless each has one and they span two
 */
public record ZoneRule(List<String> zones, ZoneState state, String lostZone) {
  public static final ZoneRule NONE = fromMembership(Membership.getDefaultInstance());

  public static ZoneRule fromMembership(Membership membership) {
    List<String> zones = listActiveZones(membership);
    boolean enabled = zones.size() > 1 && !zones.contains("") && !membership.getSingleCopy();
    return new ZoneRule(
        enabled ? zones : List.of(), membership.getZoneState(), membership.getLostZone());
  }

  /** Returns {@code next}, in the state UNCONFIRMED if its workers invalidate its zone state. */
  public static Membership resetInvalidState(Membership previous, Membership next) {
    Map<String, WorkerMember> previousMembers = Members.indexMembers(previous);
    boolean zonesUnchanged =
        next.getWorkersList().stream()
            .allMatch(
                worker ->
                    previousMembers
                        .getOrDefault(worker.getName(), worker)
                        .getZone()
                        .equals(worker.getZone()));
    boolean lostZoneDrains =
        next.getZoneState() == ZoneState.LOST
            && !next.getSingleCopy()
            && !listActiveZones(next).contains(next.getLostZone());
    return zonesUnchanged && (fromMembership(next).isEnabled() || lostZoneDrains)
        ? next
        : next.toBuilder().clearZoneState().clearLostZone().build();
  }

  public boolean isEnabled() {
    return !zones.isEmpty();
  }

  /**
   * Returns whether copies in {@code copyZones} are durable, provided that they span two domains.
   */
  public boolean isSatisfiedBy(Stream<String> copyZones) {
    if (!isEnabled()) {
      return true;
    }
    return state == ZoneState.LOST
        ? copyZones.anyMatch(zone -> !zone.equals(lostZone))
        : copyZones.distinct().count() > 1;
  }

  /** Returns whether every acknowledged block has had a copy outside {@code zone}. */
  public boolean isReplicatedOutside(String zone) {
    return state == ZoneState.REPLICATED || (!lostZone.isEmpty() && lostZone.equals(zone));
  }

  private static List<String> listActiveZones(Membership membership) {
    return membership.getWorkersList().stream()
        .filter(worker -> worker.getState() == WorkerMember.State.ACTIVE)
        .map(WorkerMember::getZone)
        .distinct()
        .toList();
  }
}
