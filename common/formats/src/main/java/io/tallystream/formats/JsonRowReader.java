package io.tallystream.formats;

import static io.tallystream.formats.FieldNames.UNKNOWN_FIELD;
import static io.tallystream.formats.FieldNames.createLineError;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object per row. A number may be quoted, and null means absent. */
final class JsonRowReader implements RowReader {
  private static final StreamReadConstraints LIMITS =
      StreamReadConstraints.builder()
          .maxNestingDepth(32)
          .maxNameLength(1024)
          .maxStringLength(MAX_VALUE_LENGTH)
          .build();

  /** Jackson suggests parser features, which a user cannot set. */
  private static final Pattern PARSER_ADVICE = Pattern.compile(": (enable `|maybe a).*");

  private static final Pattern COMMENT_START = Pattern.compile("^Unexpected character \\('[/#]'.*");

  private final Schema schema;
  private final FieldNames names;
  private final JsonFactory factory;
  private final boolean[] presentFields;
  private final SerializedString[] fieldNames;

  /** The field that last followed each field, and at the end the one that last began a row. */
  private final int[] successorFields;

  private JsonParser parser;
  private long lineNumber;

  JsonRowReader(InputStream input, FieldNames names) throws IOException {
    this.names = names;
    schema = names.getSchema();
    presentFields = new boolean[schema.getFieldCount()];
    fieldNames =
        schema.fields().stream()
            .map(field -> new SerializedString(field.name()))
            .toArray(SerializedString[]::new);
    successorFields = new int[fieldNames.length + 1];
    // A factory per input, so that no input's field names stay in a shared symbol table. Kafka
    // messages do share one, so its overflow, which depends on earlier names, must be no error.
    factory =
        JsonFactory.builder()
            .streamReadConstraints(LIMITS)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();
    try {
      parser = factory.createParser(input);
    } catch (CharConversionException invalid) {
      throw createLineError(1, "invalid JSON: " + invalid.getMessage());
    }
  }

  /** Continues with another input, which also ends the effect of an error in the previous one. */
  void replaceInput(byte[] input) throws IOException {
    parser.close();
    try {
      parser = factory.createParser(input);
    } catch (CharConversionException invalid) {
      throw createLineError(1, "invalid JSON: " + invalid.getMessage());
    }
  }

  @Override
  public boolean readRow(Columns target) throws IOException {
    boolean insideRow = false;
    try {
      JsonToken token = parser.nextToken();
      if (token == null) {
        return false;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      insideRow = true;
      if (token != JsonToken.START_OBJECT) {
        throw new MalformedDataException(
            "expected one JSON object per line, found " + FieldValues.quoteText(parser.getText()));
      }
      parseRow(target);
      return true;
    } catch (JsonProcessingException invalid) {
      throw createSyntaxError(insideRow, invalid.getOriginalMessage());
    } catch (CharConversionException invalid) {
      throw createSyntaxError(insideRow, invalid.getMessage());
    } catch (MalformedDataException invalid) {
      throw createLineError(lineNumber, invalid.getMessage());
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  private void parseRow(Columns target) throws IOException {
    int rowIndex = target.addRows(1);
    Arrays.fill(presentFields, false);
    String unknownName = null;
    int previousField = fieldNames.length;
    while (true) {
      // Rows tend to repeat one order of fields, and a comparison costs less than a lookup.
      int fieldIndex = successorFields[previousField];
      if (!parser.nextFieldName(fieldNames[fieldIndex])) {
        if (parser.currentToken() != JsonToken.FIELD_NAME) {
          break;
        }
        fieldIndex = names.findFieldIndex(parser.currentName());
      }
      parser.nextToken();
      if (fieldIndex == UNKNOWN_FIELD) {
        unknownName = parser.currentName();
        names.markUnknown(unknownName);
        if (RejectedId.isFieldName(unknownName)) {
          names.getRejectedId().setField(unknownName, parser.getText());
        }
        parser.skipChildren();
      } else {
        successorFields[previousField] = fieldIndex;
        previousField = fieldIndex;
        names.markPresent(presentFields, fieldIndex);
        parseValue(target, fieldIndex, rowIndex);
      }
    }
    names.checkMissingFields(presentFields, unknownName);
    for (int fieldIndex = 0; fieldIndex < presentFields.length; fieldIndex++) {
      if (!presentFields[fieldIndex]) {
        target.setLong(fieldIndex, rowIndex, names.getAbsentValue(fieldIndex));
      }
    }
  }

  private void parseValue(Columns target, int fieldIndex, int rowIndex) throws IOException {
    Field field = schema.getField(fieldIndex);
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL && field.optional()) {
      target.setLong(fieldIndex, rowIndex, names.getAbsentValue(fieldIndex));
    } else if (token == JsonToken.VALUE_STRING
        || (token.isNumeric() && field.type() != FieldType.STRING)) {
      char[] text = parser.getTextCharacters();
      int start = parser.getTextOffset();
      FieldValues.parseCell(
          target, fieldIndex, rowIndex, text, start, start + parser.getTextLength());
    } else {
      throw FieldValues.createValueError(field, parser.getText());
    }
  }

  private MalformedDataException createSyntaxError(boolean insideRow, @Nullable String reason) {
    String fieldName = parser.getParsingContext().getCurrentName();
    String cause =
        !insideRow && COMMENT_START.matcher(String.valueOf(reason)).lookingAt()
            ? "JSON Lines has no comments; remove the comment"
            : PARSER_ADVICE.matcher(String.valueOf(reason)).replaceFirst("");
    return createLineError(
        insideRow ? lineNumber : parser.currentLocation().getLineNr(),
        "invalid JSON%s: %s"
            .formatted(
                fieldName == null ? "" : " at field " + FieldValues.quoteText(fieldName), cause));
  }
}
