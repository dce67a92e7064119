package io.tallystream.protocol;

import java.util.List;

/** The alarms about acknowledged records that may be missing from every count. */
public final class InputAlarms {
  /** The leader's has no subject. A worker's has the fenced worker whose removal must wait. */
  public static final AlarmType INPUT_UNREPORTED =
      new AlarmType(
          "input_unreported",
          "Start or reconnect the unreachable workers. If they are lost for good, run 'tally cluster remove-worker --accept-loss NAME' with the name of each.");

  /** Its subject is the number of the loss. */
  public static final AlarmType INPUT_POSSIBLY_LOST =
      new AlarmType(
          "input_possibly_lost",
          "Make the senders resend that period; duplicates are not billed. If this alarm names workers, you can instead start one of them on its former disk. Then run 'tally cluster dismiss-loss {subject}'. Until then, no window closes and no key expires.");

  public static final AlarmType INPUT_UNREADABLE =
      new AlarmType(
          "input_unreadable",
          "Keep the disks that disk_unreadable names. See \"A disk is lost, rolled back or corrupt\" in the runbook.");

  public static final AlarmType INPUT_LOST =
      new AlarmType(
          "input_lost",
          "Start the nodes that held the data, on their original disks, or make the sites resend it and restart the leader.");

  public static final List<String> CODES =
      List.of(
          INPUT_UNREPORTED.code(),
          INPUT_POSSIBLY_LOST.code(),
          INPUT_UNREADABLE.code(),
          INPUT_LOST.code());

  private InputAlarms() {}
}
