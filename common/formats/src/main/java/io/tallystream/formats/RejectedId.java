package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The id under which a row of an export of rejects was rejected, and the reason. A row that still
 * has this id corrects nothing: the cluster would only store and count its reject a second time.
 */
final class RejectedId {
  private static final Pattern FIELD_NAME =
      Pattern.compile(
          "(rejected_stream_id|rejected_sequence|reason|accepted_record)_*",
          Pattern.CASE_INSENSITIVE);

  private String streamId = "";
  private String sequence = "";
  private String reason = "";
  private String acceptedRecord = "";

  /** An export appends underscores to a name that the job's input has too. */
  static boolean isFieldName(String name) {
    return (name.regionMatches(true, 0, "re", 0, "re".length())
            || name.regionMatches(true, 0, "accepted", 0, "accepted".length()))
        && FIELD_NAME.matcher(name).matches();
  }

  /** Stores the current row's {@code value} of a field for which {@link #isFieldName} holds. */
  void setField(String name, String value) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    if (lowerCaseName.startsWith("rejected_stream_id")) {
      streamId = value.strip();
    } else if (lowerCaseName.startsWith("reason")) {
      // Trailing spaces may be part of a reason's prefix, or end a number in it.
      reason = value.stripLeading();
    } else if (lowerCaseName.startsWith("accepted_record")) {
      acceptedRecord = value.strip();
    } else {
      sequence = value.strip();
    }
  }

  /** Returns nothing if the current row, which has the given id, names no valid rejected id. */
  Optional<RecordReader.Correction> findCorrection(
      long siteId, long rowStreamId, long rowSequence) {
    try {
      return Optional.of(
          new RecordReader.Correction(
              siteId,
              rowStreamId,
              rowSequence,
              Long.parseLong(streamId),
              Long.parseLong(sequence),
              reason));
    } catch (NumberFormatException absentOrEdited) {
      return Optional.empty();
    }
  }

  /** Returns whether the current row is a source error with only placeholder values. */
  boolean isUnfilled(Columns rows, int rowIndex, int inputFieldCount, Schema initialSchema) {
    return PlaceholderValues.isSourceError(reason)
        && PlaceholderValues.hasOnlyPlaceholders(
            rows, rowIndex, inputFieldCount, acceptedRecord, initialSchema);
  }

  /** Returns whether the current row was rejected under this id, and clears the fields. */
  boolean matchAndClear(long rowStreamId, long rowSequence) {
    boolean matches =
        streamId.equals(Long.toString(rowStreamId)) && sequence.equals(Long.toString(rowSequence));
    streamId = "";
    sequence = "";
    reason = "";
    acceptedRecord = "";
    return matches;
  }
}
