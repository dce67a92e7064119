package io.tallystream.protocol.sources.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The start of the reason with which a Kafka source rejects a text, and what the cluster reads in
 * it.
 */
public final class UndecodableReasons {
  private static final String PREFIX = "undecodable_message ";
  private static final String POSSIBLE_COPY_PREFIX = PREFIX + "possible_copy ";
  private static final Pattern CHECKSUM_PATTERN =
      Pattern.compile(PREFIX + "[^:]* checksum=([0-9a-f]{8})");

  private UndecodableReasons() {}

  /**
   * Returns the start of a placeholder's reason.
   *
   * @param possibleCopy whether the text's usage may be billed under another id
   */
  public static String formatHeader(
      boolean possibleCopy, String topic, int partition, long offset, int checksum) {
    return "%stopic=%s partition=%s offset=%s checksum=%08x"
        .formatted(
            possibleCopy ? POSSIBLE_COPY_PREFIX : PREFIX, topic, partition, offset, checksum);
  }

  /** Takes a reason of the reject output. */
  public static boolean isPossibleCopy(String reason) {
    return reason.startsWith("source_error: " + POSSIBLE_COPY_PREFIX);
  }

  /** Returns false unless both reasons have a checksum, which those of release 0.4 lack. */
  public static boolean haveDifferentChecksums(String firstReason, String secondReason) {
    Matcher firstChecksum = CHECKSUM_PATTERN.matcher(firstReason);
    Matcher secondChecksum = CHECKSUM_PATTERN.matcher(secondReason);
    return firstChecksum.lookingAt()
        && secondChecksum.lookingAt()
        && !firstChecksum.group(1).equals(secondChecksum.group(1));
  }
}
