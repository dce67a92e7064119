package io.tallystream.formats;

import static io.tallystream.formats.FieldNames.UNKNOWN_FIELD;
import static io.tallystream.formats.FieldNames.createLineError;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The header row of a CSV input.
 *
 * @param fieldIndexes by column, the schema's field, or {@link FieldNames#UNKNOWN_FIELD}
 * @param namedColumnCount the number of columns up to the last one that has a name
 * @param escapedColumns by column, whether its name has the mark of a {@link FormulaEscape}
 * @param rejectedIdColumns by column, the names of the fields of a {@link RejectedId}
 * @param exactValuesColumn the index of the column of {@link ExactValues}, or -1
 */
record CsvHeader(
    char delimiter,
    long lineNumber,
    int[] fieldIndexes,
    int namedColumnCount,
    boolean[] escapedColumns,
    Map<Integer, String> rejectedIdColumns,
    int exactValuesColumn) {
  /** The header must lie within this many bytes of the start. */
  static final int SEARCH_BYTES = 64 << 10;

  private static final char[] DELIMITERS = {',', ';', '\t', '|'};
  private static final int MAX_SEARCH_ROWS = 100;
  private static final Pattern NUMBER_PREFIX = Pattern.compile("[\\s\"'+-]*\\d");

  /**
   * The search ignores quoting, because a title need not be valid CSV. No decoded value starts with
   * a low surrogate.
   */
  private static final char NO_QUOTE = Character.MIN_LOW_SURROGATE;

  static CsvReader.CsvReaderBuilder createParserBuilder(char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .detectBomHeader(true)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(true)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(RowReader.MAX_VALUE_LENGTH);
  }

  /** Finds the first row of {@code prefix}, under any delimiter, that names the most fields. */
  static CsvHeader findHeader(byte[] prefix, FieldNames names) {
    List<CsvRecord> rowsThroughHeader = List.of();
    char bestDelimiter = DELIMITERS[0];
    long bestMatchCount = 0;
    for (char delimiter : DELIMITERS) {
      List<CsvRecord> rows = readLeadingRows(prefix, delimiter);
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        long matchCount = countFieldNames(rows.get(rowIndex), names);
        if (matchCount > bestMatchCount) {
          bestMatchCount = matchCount;
          bestDelimiter = delimiter;
          rowsThroughHeader = rows.subList(0, rowIndex + 1);
        }
      }
    }
    if (rowsThroughHeader.isEmpty()) {
      throw createLineError(
          1,
          "no header row; expected the field names "
              + String.join(", ", names.getSchema().fields().stream().map(Field::name).toList()));
    }
    long lineNumber = rowsThroughHeader.get(rowsThroughHeader.size() - 1).getStartingLineNumber();
    CsvHeader header =
        parseHeader(readRow(prefix, bestDelimiter, lineNumber), bestDelimiter, names);
    header.checkTitleRows(prefix, names);
    return header;
  }

  private static int findFieldIndex(String columnName, FieldNames names) {
    return names.findFieldIndex(FormulaEscape.unmarkColumnName(columnName));
  }

  private static CsvRecord readRow(byte[] prefix, char delimiter, long lineNumber) {
    try {
      CsvReader<CsvRecord> parser =
          createParserBuilder(delimiter).ofCsvRecord(new ByteArrayInputStream(prefix));
      parser.skipLines((int) lineNumber - 1);
      return parser.stream().findFirst().orElseThrow();
    } catch (CsvParseException invalid) {
      throw createLineError(lineNumber, "invalid CSV: the header has a misplaced quote");
    }
  }

  /** Returns the rows of {@code parser} from the header on. A title need not be valid CSV. */
  <T> Iterator<T> skipTitleRows(CsvReader<T> parser) {
    parser.skipLines((int) lineNumber - 1);
    return parser.iterator();
  }

  private static List<CsvRecord> readLeadingRows(byte[] prefix, char delimiter) {
    return createParserBuilder(delimiter)
        .quoteCharacter(NO_QUOTE)
        .ofCsvRecord(new ByteArrayInputStream(prefix))
        .stream()
        .limit(MAX_SEARCH_ROWS)
        .toList();
  }

  private static CsvHeader parseHeader(CsvRecord header, char delimiter, FieldNames names) {
    int[] fieldIndexes =
        header.getFields().stream().mapToInt(name -> findFieldIndex(name, names)).toArray();
    boolean[] escapedColumns = new boolean[fieldIndexes.length];
    boolean[] presentFields = new boolean[names.getSchema().getFieldCount()];
    String unknownName = null;
    int namedColumnCount = 0;
    Map<Integer, String> rejectedIdColumns = new TreeMap<>();
    int exactValuesColumn = -1;
    try {
      for (int columnIndex = 0; columnIndex < fieldIndexes.length; columnIndex++) {
        int fieldIndex = fieldIndexes[columnIndex];
        if (header.getField(columnIndex).isBlank()) {
          continue;
        }
        namedColumnCount = columnIndex + 1;
        if (fieldIndex == UNKNOWN_FIELD) {
          unknownName = header.getField(columnIndex);
          names.markUnknown(unknownName);
          if (RejectedId.isFieldName(unknownName.strip())) {
            rejectedIdColumns.put(columnIndex, unknownName.strip());
          } else if (ExactValues.isColumnName(unknownName)) {
            exactValuesColumn = columnIndex;
          }
        } else {
          names.markPresent(presentFields, fieldIndex);
          escapedColumns[columnIndex] =
              FormulaEscape.isMarkedColumnName(header.getField(columnIndex));
        }
      }
      names.checkMissingFields(presentFields, unknownName);
    } catch (MalformedDataException invalid) {
      throw createLineError(header.getStartingLineNumber(), invalid.getMessage());
    }
    return new CsvHeader(
        delimiter,
        header.getStartingLineNumber(),
        fieldIndexes,
        namedColumnCount,
        escapedColumns,
        rejectedIdColumns,
        exactValuesColumn);
  }

  /** A spreadsheet saves a header cell that spans two rows in the upper one. */
  private void checkNoMergedName(CsvRecord titleRow, FieldNames names) {
    for (int columnIndex = 0;
        columnIndex < Math.min(titleRow.getFieldCount(), fieldIndexes.length);
        columnIndex++) {
      int fieldIndex = findFieldIndex(titleRow.getField(columnIndex), names);
      if (fieldIndex != UNKNOWN_FIELD
          && fieldIndexes[columnIndex] == UNKNOWN_FIELD
          && Arrays.stream(fieldIndexes).noneMatch(index -> index == fieldIndex)) {
        throw createLineError(
            titleRow.getStartingLineNumber(),
            "%s is above the header in line %d, as after a merged cell; put all names in one row"
                .formatted(names.getSchema().getField(fieldIndex).name(), lineNumber));
      }
    }
  }

  /**
   * Refuses a row that has enough values to be a record under any delimiter, which would otherwise
   * be skipped. A title may always contain another delimiter than the header's once.
   */
  private void checkTitleRows(byte[] prefix, FieldNames names) {
    if (lineNumber == 1) {
      return;
    }
    for (char rowDelimiter : DELIMITERS) {
      int minValueCount = Math.max(rowDelimiter == delimiter ? 2 : 3, names.countRequiredFields());
      for (CsvRecord row : readLeadingRows(prefix, rowDelimiter)) {
        if (row.getStartingLineNumber() < lineNumber && rowDelimiter == delimiter) {
          checkNoMergedName(row, names);
        }
        if (row.getStartingLineNumber() < lineNumber
            && ((countValues(row) >= minValueCount && !isTitleCell(row, rowDelimiter, names))
                || countFieldNames(row, names) >= Math.max(2, names.countRequiredFields()))) {
          throw createLineError(
              row.getStartingLineNumber(),
              "a row of %d values precedes the header on line %d; only a title may"
                  .formatted(countValues(row), lineNumber));
        }
      }
    }
  }

  /**
   * Returns whether {@code row} is one split cell of prose, and not even an invalid record: it
   * starts with text, has a space after each {@code rowDelimiter}, and has few numbers.
   */
  private boolean isTitleCell(CsvRecord row, char rowDelimiter, FieldNames names) {
    List<String> values = row.getFields();
    String line = String.join(String.valueOf(rowDelimiter), values);
    long numericFieldCount = names.countRequiredNumericFields();
    return line.matches("(\"[^\"]*\"|[^%1$s]*)[%1$s]*".formatted(delimiter))
        && !startsWithNumber(line)
        && values.stream().skip(1).allMatch(value -> value.isEmpty() || value.startsWith(" "))
        && 2 * values.stream().filter(CsvHeader::startsWithNumber).count() < numericFieldCount
        && values.stream().filter(value -> value.chars().anyMatch(Character::isDigit)).count()
            < numericFieldCount;
  }

  private static boolean startsWithNumber(String value) {
    return NUMBER_PREFIX.matcher(value).lookingAt();
  }

  private static long countFieldNames(CsvRecord row, FieldNames names) {
    return row.getFields().stream()
        .mapToInt(name -> findFieldIndex(name.replace("\"", ""), names))
        .filter(fieldIndex -> fieldIndex != UNKNOWN_FIELD)
        .distinct()
        .count();
  }

  private static long countValues(CsvRecord row) {
    return row.getFields().stream().filter(value -> !value.replace("\"", "").isBlank()).count();
  }
}
