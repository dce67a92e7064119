package io.tallystream.coordinator.leader.membership;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;

/** Decides whether the feature level may rise. */
final class UpgradePolicy {
  static final AlarmType UPGRADE_UNFINALIZED =
      new AlarmType(
          "upgrade_unfinalized",
          "Once every node runs the new release and you need no rollback, run 'tally cluster finalize-upgrade'.");

  private UpgradePolicy() {}

  /**
   * Names the members that keep the cluster below {@code level}. Only an open connection shows
   * which release a member runs, because a stopped one may have been rolled back.
   */
  static List<String> listObstacles(
      Membership logged, int level, Function<String, OptionalInt> supportedLevels) {
    List<String> obstacles = new ArrayList<>();
    for (WorkerMember member : Members.indexMembers(logged).values()) {
      OptionalInt supported = supportedLevels.apply(member.getName());
      if (member.getState() != WorkerMember.State.REMOVED && supported.orElse(0) < level) {
        obstacles.add(
            member.getName()
                + (supported.isEmpty()
                    ? " is unreachable"
                    : " supports only level " + supported.getAsInt()));
      }
    }
    return obstacles;
  }
}
