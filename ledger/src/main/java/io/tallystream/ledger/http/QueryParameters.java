package io.tallystream.ledger.http;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.FieldValues;
import io.tallystream.http.HttpRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Parses a request's parameters. A misspelled filter is refused, since ignoring it returns every
 * row.
 */
final class QueryParameters {
  private final HttpRequest request;
  private final Set<String> knownNames = new LinkedHashSet<>();

  QueryParameters(HttpRequest request) {
    this.request = request;
  }

  static long parseInteger(String name, String text, long maximum) {
    Columns cell = new Columns(Schema.of(Field.ofInteger(name, 0, maximum)), 1);
    FieldValues.parseCell(cell, 0, cell.addRows(1), text);
    return cell.getLong(0, 0);
  }

  long getPathInteger(String name) {
    return parseInteger(name, request.getPathParameter(name), Long.MAX_VALUE);
  }

  /** Returns the value of {@code name}, unless an earlier call has claimed that name. */
  Optional<String> findText(String name) {
    if (request.queryParameters().getOrDefault(name, List.of()).size() > 1) {
      throw new MalformedDataException("parameter %s must be given once".formatted(name));
    }
    return knownNames.add(name) ? request.findQueryParameter(name) : Optional.empty();
  }

  Optional<Long> findInteger(String name, long maximum) {
    return findText(name).map(text -> parseInteger(name, text, maximum));
  }

  RowFormat getFormat() {
    return findText("format").map(RowFormat::parseFormat).orElse(RowFormat.JSON);
  }

  void refuseUnknownNames() {
    for (String name : request.queryParameters().keySet()) {
      if (!knownNames.contains(name)) {
        throw new MalformedDataException(
            "unknown parameter \"%s\"; expected one of %s".formatted(name, knownNames));
      }
    }
  }
}
