package io.tallystream.cluster.process;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;

/** Maps records to JSON with snake_case keys. Loading it is slow, so workers never do. */
public final class Json {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .registerModule(new Jdk8Module())
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private Json() {}

  public static String formatJson(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException failure) {
      throw new IllegalArgumentException("Cannot serialize " + value.getClass(), failure);
    }
  }

  public static ObjectNode convertToTree(Object value) {
    return MAPPER.valueToTree(value);
  }

  public static <T> T convertJson(JsonNode json, Class<T> type) {
    return MAPPER.convertValue(json, type);
  }

  public static JsonNode parseJson(String text) throws JsonProcessingException {
    return MAPPER.readTree(text);
  }
}
