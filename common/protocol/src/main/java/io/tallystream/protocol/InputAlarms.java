package io.tallystream.protocol;

import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.List;

/** The alarm about acknowledged input that both the leader and the workers raise. */
public final class InputAlarms {
  /** The leader's has no subject. A worker's has the fenced worker whose removal must wait. */
  public static final AlarmType INPUT_UNREPORTED =
      new AlarmType(
          "input_unreported",
          "Start or reconnect the unreachable workers. If they are lost for good, run 'tally cluster remove-worker --accept-loss NAME' for each.");

  private InputAlarms() {}

  /** Returns the workers for which {@code report} raises {@link #INPUT_UNREPORTED}. */
  public static List<String> listHolderNames(WorkerReport report) {
    return report.getAlarmsList().stream()
        .filter(alarm -> alarm.getCode().equals(INPUT_UNREPORTED.code()))
        .map(Alarm::getSubject)
        .toList();
  }
}
