package io.tallystream.api.data;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
  private static final String STAGE_PREFIX = REASON_PREFIX + ": refused by stage ";
  private static final Pattern MISSED_WINDOWS =
      Pattern.compile("(?:%s[0-9]+: )?%s([0-9]{1,9}) ".formatted(PART_PREFIX, WINDOWS_PREFIX));
  private static final Pattern LATE_PART = Pattern.compile(PART_PREFIX + "[0-9]+: late");

  private static final Pattern STAGE_REFUSAL =
      Pattern.compile(STAGE_PREFIX + "([0-9]{1,9}): .* \\(rows ([0-9a-f]{7})\\)", Pattern.DOTALL);

  /** A later stage's refusal of the forwarded rows that have {@code rowDigest}, of 28 bits. */
  public record StageRefusal(int stageIndex, int rowDigest) {
    /** Returns the reason from plan version 5, which ends with the digest. */
    public String formatReason(String cause) {
      String digits = HexFormat.of().toHexDigits(rowDigest, 7);
      return formatStageReason(stageIndex, cause) + " (rows " + digits + ")";
    }
  }

  private PartialRejects() {}

  /** Inverts {@link StageRefusal#formatReason}, and returns nothing for any other reason. */
  public static Optional<StageRefusal> parseStageRefusal(String reason) {
    Matcher matcher = STAGE_REFUSAL.matcher(reason);
    return matcher.matches()
        ? Optional.of(
            new StageRefusal(
                Integer.parseInt(matcher.group(1)) - 1, HexFormat.fromHexDigits(matcher.group(2))))
        : Optional.empty();
  }

  /** Returns whether this is one partition's reject of a record that went to several. */
  public static boolean isPart(String reason) {
    return reason.startsWith(PART_PREFIX);
  }

  public static boolean isPartial(String reason) {
    return isPart(reason) || reason.startsWith(WINDOWS_PREFIX) || reason.startsWith(STAGE_PREFIX);
  }

  /**
   * Returns the number of windows for which a partial reject's rows were late: {@link
   * Integer#MAX_VALUE} for all, and 0 if {@code reason} has another cause.
   */
  public static int parseMissedWindowCount(String reason) {
    Matcher matcher = MISSED_WINDOWS.matcher(reason);
    if (matcher.lookingAt()) {
      return Integer.parseInt(matcher.group(1));
    }
    return LATE_PART.matcher(reason).matches() ? Integer.MAX_VALUE : 0;
  }

  /** Returns the reason under which one of {@code partCount} partitions lists a record. */
  public static String formatPartReason(int partCount, String reason) {
    return PART_PREFIX + partCount + ": " + reason;
  }

  /** Returns the reason of a record that counts only in those of its windows that are open. */
  public static String formatMissedWindowsReason(int missedCount) {
    return WINDOWS_PREFIX + missedCount + " of its windows, counted in the others";
  }

  /** As {@link #formatMissedWindowsReason}, if the missed windows are not the earliest ones. */
  public static String formatMissedLaterWindowsReason(int missedCount) {
    return formatMissedWindowsReason(missedCount) + ", including an earlier one";
  }

  /** Returns the reason of a record that counts only in the stages before {@code stageIndex}. */
  public static String formatStageReason(int stageIndex, String reason) {
    return STAGE_PREFIX + (stageIndex + 1) + ": " + reason;
  }
}
