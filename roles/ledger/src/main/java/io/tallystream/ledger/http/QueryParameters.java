package io.tallystream.ledger.http;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.FieldValues;
import io.tallystream.http.HttpRequest;
import java.util.ArrayList;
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
  private final Set<String> prefixedNames = new LinkedHashSet<>();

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

  /** Returns the filter on the key field {@code name}. Call it before {@link #findText}. */
  Optional<String> findKey(String name) {
    request
        .findQueryParameter(name)
        .filter(value -> isValueOfOtherParameter(name, value))
        .ifPresent(
            value -> {
              throw new MalformedDataException(
                  "%1$s=%2$s is ambiguous; write key.%1$s to filter by that key field, or read.%1$s"
                      .formatted(name, value));
            });
    return claimParameter("key.", name);
  }

  /** Returns the lower bound on the key field {@code name}. Call it after {@link #findKey}. */
  Optional<String> findMinimum(String name) {
    return claimParameter("min.", name);
  }

  /** Returns the value of {@code name}, unless a key field has claimed that name. */
  Optional<String> findText(String name) {
    return claimParameter("read.", name);
  }

  /** Call it before {@link #findKey}. A key field of the default output keeps the plain name. */
  Optional<String> findOutputName(Schema defaultKeySchema) {
    String name = "output_name";
    return defaultKeySchema.findFieldIndex(name) < 0 ? findText(name) : findText("read." + name);
  }

  Optional<Long> findInteger(String name, long maximum) {
    return findText(name).map(text -> parseInteger(name, text, maximum));
  }

  RowFormat getFormat() {
    return findText("format").map(RowFormat::parseFormat).orElse(RowFormat.JSON);
  }

  void refuseUnknownNames() {
    for (String name : request.queryParameters().keySet()) {
      if (!knownNames.contains(name) && !prefixedNames.contains(name)) {
        throw new MalformedDataException(
            "unknown parameter \"%s\"; expected one of %s".formatted(name, knownNames));
      }
    }
  }

  private Optional<String> claimParameter(String prefix, String name) {
    prefixedNames.add(prefix + name);
    List<String> values =
        new ArrayList<>(request.queryParameters().getOrDefault(prefix + name, List.of()));
    if (knownNames.add(name)) {
      values.addAll(request.queryParameters().getOrDefault(name, List.of()));
    }
    if (values.size() > 1) {
      throw new MalformedDataException("parameter %s must be given once".formatted(name));
    }
    return values.stream().findFirst();
  }

  private static boolean isValueOfOtherParameter(String name, String value) {
    return switch (name) {
      case "batch", "partition" -> value.matches("[0-9]+");
      case "format" -> RowFormat.findFormat(value).isPresent();
      default -> false;
    };
  }
}
