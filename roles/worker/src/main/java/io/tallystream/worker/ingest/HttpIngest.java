package io.tallystream.worker.ingest;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.formats.TextFormat;
import io.tallystream.http.Access;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import java.util.Optional;
import java.util.stream.IntStream;

/** Serves {@code POST /v1/records}. */
public final class HttpIngest {
  private HttpIngest() {}

  public static void addRoutes(HttpRoutes routes, TextIngest ingest) {
    routes.addRoute(
        "POST",
        "/v1/records",
        Access.INGEST,
        (request, responder) -> handleRequest(ingest, request, responder));
  }

  private static void handleRequest(
      TextIngest ingest, HttpRequest request, HttpResponder responder) {
    Optional<TextFormat> format = TextFormat.findByContentType(request.getMediaType());
    String encoding = request.findHeader("content-encoding").orElse("identity");
    if (format.isEmpty()) {
      responder.sendResponse(
          HttpResponse.createError(
              415,
              "Content-Type=\"%s\" must be application/x-ndjson or text/csv"
                  .formatted(request.getMediaType())));
    } else if (!encoding.equalsIgnoreCase("identity")) {
      responder.sendResponse(
          HttpResponse.createError(
              415, "Content-Encoding=\"%s\" must be identity".formatted(encoding)));
    } else if (request.body().length() == 0
        && request.findHeader("content-length").isEmpty()
        && request.findHeader("transfer-encoding").isEmpty()) {
      responder.sendResponse(
          HttpResponse.createError(
              411, "the request needs Content-Length or Transfer-Encoding: chunked"));
    } else if (format.get() == TextFormat.CSV && !containsLineBreak(request.body())) {
      responder.sendResponse(
          HttpResponse.createError(
              400,
              "line 1: the CSV body has no line break after its header; with curl, use --data-binary instead of -d"));
    } else {
      ingest.submitRecords(
          format.get(),
          request.body(),
          request.principal(),
          result -> responder.sendResponse(createResponse(result)));
    }
  }

  private static boolean containsLineBreak(ByteSlice body) {
    return IntStream.range(body.offset(), body.offset() + body.length())
        .anyMatch(index -> body.array()[index] == '\n' || body.array()[index] == '\r');
  }

  private static HttpResponse createResponse(IngestResult result) {
    if (result instanceof IngestResult.Acknowledged acknowledged) {
      long skippedCount = acknowledged.skippedRejectCount();
      return HttpResponse.createJson(
          200,
          "{\"acknowledged\": "
              + acknowledged.recordCount()
              + (skippedCount == 0 ? "" : ", \"skipped_rejects\": " + skippedCount)
              + "}");
    }
    if (result instanceof IngestResult.Malformed malformed) {
      return HttpResponse.createError(400, malformed.reason());
    }
    if (result instanceof IngestResult.TooLarge tooLarge) {
      return HttpResponse.createError(413, tooLarge.reason());
    }
    if (result instanceof IngestResult.Forbidden forbidden) {
      return HttpResponse.createError(403, forbidden.reason());
    }
    if (result instanceof IngestResult.Deferred deferred) {
      int delaySeconds = (deferred.delayMillis() + 999) / 1_000;
      return HttpResponse.createError(503, deferred.reason())
          .withHeader("Retry-After", Integer.toString(delaySeconds));
    }
    throw new IllegalArgumentException("Unknown result: " + result);
  }
}
