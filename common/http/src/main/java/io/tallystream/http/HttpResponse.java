package io.tallystream.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tallystream.api.data.ByteSlice;
import java.util.LinkedHashMap;
import java.util.Map;

/** A response, or the start of a streamed one. The server adds the framing headers. */
public record HttpResponse(int status, Map<String, String> headers, ByteSlice body) {
  public static final String JSON = "application/json";
  public static final String JSON_LINES = "application/x-ndjson";

  public static HttpResponse createBytes(int status, String contentType, ByteSlice body) {
    return new HttpResponse(status, Map.of("Content-Type", contentType), body);
  }

  public static HttpResponse createText(int status, String contentType, String text) {
    return createBytes(status, contentType, ByteSlice.wrap(text.getBytes(UTF_8)));
  }

  /** Creates a response whose body is the JSON text {@code json} and a line feed. */
  public static HttpResponse createJson(int status, String json) {
    return createText(status, JSON, json + "\n");
  }

  /** Creates a response with the body <code>{"error": message}</code>. */
  public static HttpResponse createError(int status, String message) {
    String escaped = new String(JsonStringEncoder.getInstance().quoteAsString(message));
    return createJson(status, "{\"error\": \"" + escaped + "\"}");
  }

  /** Creates a 503 error with a {@code Retry-After} of one second. */
  public static HttpResponse createUnavailable(String message) {
    return createError(503, message).withHeader("Retry-After", "1");
  }

  public HttpResponse withHeader(String name, String value) {
    Map<String, String> extended = new LinkedHashMap<>(headers);
    extended.put(name, value);
    return new HttpResponse(status, extended, body);
  }
}
