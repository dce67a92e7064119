package io.tallystream.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/** Prints a message on one line. Protobuf's lite runtime has no text format of its own. */
final class MessageFormatter {
  private static final Set<String> DEFAULT_VALUES = Set.of("", "0", "false", "[]", "<0 bytes>");

  private MessageFormatter() {}

  static String formatValue(Object value) {
    if (value instanceof ByteString bytes) {
      return "<%d bytes>".formatted(bytes.size());
    }
    if (value instanceof List<?> list) {
      return list.stream().map(MessageFormatter::formatValue).toList().toString();
    }
    return value instanceof MessageLite message ? formatMessage(message) : value.toString();
  }

  private static String formatMessage(MessageLite message) {
    StringJoiner text = new StringJoiner(" ", message.getClass().getSimpleName() + "{", "}");
    for (Field field : message.getClass().getDeclaredFields()) {
      String name = field.getName();
      if (!Modifier.isStatic(field.getModifiers())
          && name.endsWith("_")
          && !name.endsWith("Case_")
          && !name.startsWith("bitField")) {
        String value = formatField(message, field);
        if (!DEFAULT_VALUES.contains(value)) {
          text.add(name.substring(0, name.length() - 1) + "=" + value);
        }
      }
    }
    return text.toString();
  }

  private static String formatField(MessageLite message, Field field) {
    try {
      field.setAccessible(true);
      Object value = field.get(message);
      return value == null ? "" : formatValue(value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read field=" + field, e);
    }
  }
}
