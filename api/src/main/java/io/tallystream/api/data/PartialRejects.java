package io.tallystream.api.data;

/**
 * The reasons of rejects that concern only a part of a record. Sending such a record again could
 * count its other parts twice.
 *
 * <p>A record whose rows went to N partitions is listed once for each that rejected them, with
 * {@code partial_record 1/N: REASON}.
 */
public final class PartialRejects {
  /** Starts every such reason. */
  public static final String REASON_PREFIX = "partial_record";

  private static final String PART_PREFIX = REASON_PREFIX + " 1/";
  private static final String WINDOWS_PREFIX = REASON_PREFIX + ": late for ";

  private PartialRejects() {}

  /** Returns whether this is one partition's reject of a record that went to several. */
  public static boolean isPart(String reason) {
    return reason.startsWith(PART_PREFIX);
  }

  public static boolean isPartial(String reason) {
    return isPart(reason) || reason.startsWith(WINDOWS_PREFIX);
  }

  /** Returns the reason under which one of {@code partCount} partitions lists a record. */
  public static String formatPartReason(int partCount, String reason) {
    return PART_PREFIX + partCount + ": " + reason;
  }

  /** Returns the reason of a record that counts only in those of its windows that are open. */
  public static String formatMissedWindowsReason(int missedCount) {
    return WINDOWS_PREFIX + missedCount + " of its windows, counted in the others";
  }
}
