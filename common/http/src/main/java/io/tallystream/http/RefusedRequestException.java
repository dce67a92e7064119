package io.tallystream.http;

/** The server answers a request itself, without running a handler. */
final class RefusedRequestException extends Exception {
  private static final long serialVersionUID = 1L;

  private final transient HttpResponse response;

  RefusedRequestException(int status, String message) {
    this(HttpResponse.createError(status, message));
  }

  RefusedRequestException(HttpResponse response) {
    super(null, null, false, false);
    this.response = response;
  }

  static RefusedRequestException createBodyTooLarge() {
    return new RefusedRequestException(
        413, "the request body must be at most %d bytes".formatted(HttpRequest.MAX_BODY_BYTES));
  }

  HttpResponse getResponse() {
    return response;
  }
}
