package io.tallystream.benchmarks.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Typed, range-checked access to a JSON object, which remembers the fields that were read. */
final class JsonFields {
  private static final double MAX_SECONDS = 86_400;

  private final JsonNode object;
  private final String pathPrefix;
  private final Set<String> readNames = new HashSet<>();
  private final List<JsonFields> children = new ArrayList<>();

  JsonFields(JsonNode object, String pathPrefix) {
    this.object = object;
    this.pathPrefix = pathPrefix;
  }

  /** Returns the lower-case name by which workload files refer to {@code constant}. */
  static String toJsonName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  boolean hasField(String name) {
    return object.hasNonNull(name);
  }

  void requireFields(String... names) {
    for (String name : names) {
      if (!hasField(name)) {
        throw new IllegalArgumentException(pathPrefix + name + " is required");
      }
    }
  }

  List<String> listNames() {
    return object.properties().stream().map(Map.Entry::getKey).toList();
  }

  long getLong(String name, long defaultValue, long minimum, long maximum) {
    JsonNode value = readField(name);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    if (!value.canConvertToExactIntegral()
        || !value.canConvertToLong()
        || value.asLong() < minimum
        || value.asLong() > maximum) {
      throw createError(name, "an integer between %d and %d".formatted(minimum, maximum));
    }
    return value.asLong();
  }

  int getInt(String name, int defaultValue, int minimum, int maximum) {
    return (int) getLong(name, defaultValue, minimum, maximum);
  }

  double getDouble(String name, double defaultValue, double minimum, double maximum) {
    JsonNode value = readField(name);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    if (!value.isNumber() || value.asDouble() < minimum || value.asDouble() > maximum) {
      throw createError(name, "a number between %s and %s".formatted(minimum, maximum));
    }
    return value.asDouble();
  }

  /** Reads a number of seconds and returns it in milliseconds. */
  long getSecondsAsMillis(String name, long defaultMillis) {
    return Math.round(1000 * getDouble(name, defaultMillis / 1000.0, 0, MAX_SECONDS));
  }

  boolean getBoolean(String name) {
    JsonNode value = readField(name);
    if (!value.isMissingNode() && !value.isBoolean()) {
      throw createError(name, "true or false");
    }
    return value.asBoolean();
  }

  String getString(String name, String defaultValue) {
    JsonNode value = readField(name);
    if (!value.isMissingNode() && !value.isTextual()) {
      throw createError(name, "a string");
    }
    return value.asText(defaultValue);
  }

  <E extends Enum<E>> E getEnum(String name, E defaultValue) {
    String text = getString(name, toJsonName(defaultValue)).replace('-', '_');
    List<E> constants = Arrays.asList(defaultValue.getDeclaringClass().getEnumConstants());
    List<String> names = constants.stream().map(JsonFields::toJsonName).toList();
    if (!names.contains(text)) {
      throw createError(name, "one of " + String.join(", ", names));
    }
    return constants.get(names.indexOf(text));
  }

  /** Returns a nested object, which is empty if the field is absent. */
  JsonFields getObject(String name) {
    JsonNode value = readField(name);
    if (!value.isMissingNode() && !value.isObject()) {
      throw createError(name, "an object");
    }
    return addChild(value, name);
  }

  List<JsonFields> getObjects(String name) {
    JsonNode value = readField(name);
    if (!value.isMissingNode()
        && !(value.isArray() && value.valueStream().allMatch(JsonNode::isObject))) {
      throw createError(name, "an array of objects");
    }
    List<JsonFields> elements = new ArrayList<>();
    for (JsonNode element : value) {
      elements.add(addChild(element, name + "[" + elements.size() + "]"));
    }
    return elements;
  }

  /** Returns the paths of the fields, nested ones included, that no getter has read. */
  List<String> listUnreadPaths() {
    List<String> paths = new ArrayList<>();
    listNames().stream()
        .filter(name -> !readNames.contains(name))
        .forEach(name -> paths.add(pathPrefix + name));
    children.forEach(child -> paths.addAll(child.listUnreadPaths()));
    return paths;
  }

  IllegalArgumentException createError(String name, String expectation) {
    return new IllegalArgumentException(
        "%s%s=%s must be %s".formatted(pathPrefix, name, object.get(name), expectation));
  }

  private JsonFields addChild(JsonNode value, String name) {
    JsonFields child = new JsonFields(value, pathPrefix + name + ".");
    children.add(child);
    return child;
  }

  private JsonNode readField(String name) {
    readNames.add(name);
    return hasField(name) ? object.get(name) : MissingNode.getInstance();
  }
}
