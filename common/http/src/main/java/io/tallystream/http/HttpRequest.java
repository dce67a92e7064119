package io.tallystream.http;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Principal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A complete, authorized request.
 *
 * @param pathParameters the decoded values of the route's {@code {name}} segments
 * @param queryParameters the decoded values of each query parameter
 * @param headers the header values by lower-case name
 * @param body at most {@link #MAX_BODY_BYTES}
 */
public record HttpRequest(
    String method,
    String path,
    Map<String, String> pathParameters,
    Map<String, List<String>> queryParameters,
    Map<String, String> headers,
    ByteSlice body,
    Principal principal) {
  public static final int MAX_BODY_BYTES = 16 << 20;

  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  /** Returns the first value of the query parameter {@code name}. */
  public Optional<String> findQueryParameter(String name) {
    return queryParameters.getOrDefault(name, List.of()).stream().findFirst();
  }

  public Optional<String> findHeader(String name) {
    return Optional.ofNullable(headers.get(name.toLowerCase(Locale.ROOT)));
  }

  /** Returns the content type in lower case and without parameters; empty if there is none. */
  public String getMediaType() {
    return findHeader("content-type").orElse("").split(";", 2)[0].trim().toLowerCase(Locale.ROOT);
  }
}
