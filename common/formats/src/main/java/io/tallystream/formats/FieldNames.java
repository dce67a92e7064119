package io.tallystream.formats;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Matches the names in the input to a schema's fields. */
final class FieldNames {
  static final int UNKNOWN_FIELD = -1;

  /** The cell of an omissible field that the input does not have. */
  static final long OMITTED = -1;

  /** An export appends underscores to a name that the job's input has too. */
  private static final Pattern REJECT_EXPORT_NAME =
      Pattern.compile(FormulaEscape.REJECT_EXPORT_FIELD + "_*", Pattern.CASE_INSENSITIVE);

  private final Schema schema;
  private final int firstOmissibleField;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final RejectedId rejectedId = new RejectedId();
  private final int firstAddedField;

  /** The unknown names since the last check that resemble a field which an upgrade added. */
  private final Map<Integer, String> similarNamesByField = new HashMap<>();

  private boolean rejectExport;
  private boolean strict;
  private @Nullable String lastUnknownName;
  private long unknownNameCount;
  private int namedFieldCount;

  /** The fields from {@code firstOmissibleField} on may be absent, but not empty. */
  FieldNames(Schema schema, int firstOmissibleField) {
    this.schema = schema;
    this.firstOmissibleField = firstOmissibleField;
    namedFieldCount =
        (int)
            schema.fields().stream()
                .limit(firstOmissibleField)
                .filter(field -> !field.added())
                .count();
    firstAddedField = namedFieldCount;
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      indexesByName.put(schema.getField(fieldIndex).name(), fieldIndex);
    }
  }

  Schema getSchema() {
    return schema;
  }

  int countRequiredFields() {
    return listMissingRequiredNames(new boolean[firstOmissibleField]).size();
  }

  /** Counts the required fields whose every valid value contains a digit. */
  long countRequiredNumericFields() {
    return schema.fields().stream()
        .limit(firstOmissibleField)
        .filter(field -> !field.optional() && field.type() != FieldType.STRING)
        .count();
  }

  /** Returns the cell of a field that the input does not have; 0 is also the empty string. */
  long getAbsentValue(int fieldIndex) {
    return fieldIndex < firstOmissibleField ? 0 : OMITTED;
  }

  /** Ignores letter case and surrounding spaces, and takes an inner space for an underscore. */
  int findFieldIndex(String name) {
    Integer fieldIndex = indexesByName.get(name);
    if (fieldIndex != null) {
      return fieldIndex;
    }
    String normalized =
        name.replace('\u00a0', ' ').strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    return indexesByName.getOrDefault(normalized, UNKNOWN_FIELD);
  }

  long getUnknownNameCount() {
    return unknownNameCount;
  }

  /** Forgets the unknown names so far, so that they affect no later input. Their count stays. */
  void clearUnknownNames() {
    strict = false;
    lastUnknownName = null;
    similarNamesByField.clear();
  }

  void markUnknown(String name) {
    if (name.equals(RecordReader.STRICT_MARKER_FIELD)
        || name.equals(FormulaEscape.markColumnName(RecordReader.STRICT_MARKER_FIELD))) {
      strict = true;
      return;
    }
    lastUnknownName = name;
    unknownNameCount++;
    for (int fieldIndex = firstAddedField; fieldIndex < firstOmissibleField; fieldIndex++) {
      if (NameSimilarity.isSimilar(name, schema.getField(fieldIndex).name())) {
        similarNamesByField.put(fieldIndex, name);
      }
    }
    rejectExport |=
        name.length() >= FormulaEscape.REJECT_EXPORT_FIELD.length()
            && REJECT_EXPORT_NAME.matcher(name.strip()).matches();
  }

  /** Returns whether the names so far show that the input is an export of rejected records. */
  boolean isRejectExport() {
    return rejectExport;
  }

  RejectedId getRejectedId() {
    return rejectedId;
  }

  void markPresent(boolean[] presentFields, int fieldIndex) {
    if (presentFields[fieldIndex]) {
      throw new MalformedDataException(schema.getField(fieldIndex).name() + " appears twice");
    }
    presentFields[fieldIndex] = true;
    if (fieldIndex >= namedFieldCount && fieldIndex < firstOmissibleField) {
      namedFieldCount = fieldIndex + 1;
    }
  }

  /**
   * Returns the number of fields before the last added ones that the input so far has not named.
   */
  int getNamedFieldCount() {
    return namedFieldCount;
  }

  /**
   * Refuses a missing required field. An unknown name is ignored unless an optional field is
   * missing too, because a misspelling would then silently become the default value.
   */
  void checkMissingFields(boolean[] presentFields, @Nullable String unknownName) {
    for (int fieldIndex = 0; fieldIndex < firstOmissibleField; fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      if (!presentFields[fieldIndex] && !field.optional()) {
        throw new MalformedDataException(
            "missing "
                + String.join(", ", listMissingRequiredNames(presentFields))
                + (unknownName == null
                    ? ""
                    : "; found the unknown field " + FieldValues.quoteText(unknownName)));
      }
    }
    if (strict && lastUnknownName != null) {
      throw new MalformedDataException(
          "the job lacks the exported field %s; repeat the 'tally job upgrade' that appended it, or remove that column to bill the records without it"
              .formatted(FieldValues.quoteText(lastUnknownName)));
    }
    for (int fieldIndex = 0;
        !strict && unknownName != null && fieldIndex < firstOmissibleField;
        fieldIndex++) {
      // Input that was valid before an upgrade added a field stays valid, unless a name is similar.
      String misspelling =
          schema.getField(fieldIndex).added()
              ? similarNamesByField.remove(fieldIndex)
              : unknownName;
      if (!presentFields[fieldIndex] && misspelling != null) {
        throw new MalformedDataException(
            "unknown field %s may be a misspelling of the absent %s; rename or remove it, or add %2$s"
                .formatted(FieldValues.quoteText(misspelling), schema.getField(fieldIndex).name()));
      }
    }
  }

  private List<String> listMissingRequiredNames(boolean[] presentFields) {
    return IntStream.range(0, firstOmissibleField)
        .filter(fieldIndex -> !presentFields[fieldIndex])
        .mapToObj(schema::getField)
        .filter(field -> !field.optional())
        .map(Field::name)
        .toList();
  }

  static MalformedDataException createLineError(long lineNumber, @Nullable String message) {
    return new MalformedDataException("line %d: %s".formatted(lineNumber, message));
  }
}
