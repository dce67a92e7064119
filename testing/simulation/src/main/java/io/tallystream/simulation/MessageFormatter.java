package io.tallystream.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Prints a message on one line. Unlike protobuf's text format, it shows only the size of a payload.
 */
final class MessageFormatter {
  private static final Set<String> DEFAULT_VALUES = Set.of("", "0", "false", "[]", "<0 bytes>");

  private static final ClassValue<List<Field>> FIELDS_BY_CLASS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          Field[] fields = type.getDeclaredFields();
          Field.setAccessible(fields, true);
          return Stream.of(fields)
              .filter(field -> field.getName().matches("(?!bitField).*(?<!Case)_"))
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .toList();
        }
      };

  private MessageFormatter() {}

  static String formatValue(Object value) {
    if (value instanceof ByteString bytes) {
      return "<" + bytes.size() + " bytes>";
    }
    if (value instanceof List<?> list) {
      return list.stream().map(MessageFormatter::formatValue).toList().toString();
    }
    return value instanceof MessageLite message ? formatMessage(message) : value.toString();
  }

  private static String formatMessage(MessageLite message) {
    StringJoiner text = new StringJoiner(" ", message.getClass().getSimpleName() + "{", "}");
    for (Field field : FIELDS_BY_CLASS.get(message.getClass())) {
      String value = formatField(message, field);
      if (!DEFAULT_VALUES.contains(value)) {
        text.add(field.getName().replace('_', '=') + value);
      }
    }
    return text.toString();
  }

  private static String formatField(MessageLite message, Field field) {
    try {
      Object value = field.get(message);
      return value == null ? "" : formatValue(value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read field=" + field, e);
    }
  }
}
