package io.tallystream.ledger.http;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.formats.FieldValues;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.ledger.audit.RejectExport;
import io.tallystream.ledger.read.AuditReader;
import io.tallystream.ledger.read.BinaryRows;
import io.tallystream.ledger.read.LedgerReader;
import io.tallystream.ledger.read.LedgerStatus;
import io.tallystream.ledger.read.ReadFailure;
import io.tallystream.ledger.read.RowQuery;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The routes of a ledger shard. Parameters are parsed on the HTTP thread, and reads run on the main
 * loop.
 */
public final class LedgerHttpApi {
  private static final long DEFAULT_POLL_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_POLL_TIMEOUT_MILLIS = 60_000;

  /** Parses the parameters, and returns the read to start on the main event loop. */
  private interface Route {
    Runnable prepareRead(QueryParameters parameters, HttpResponder responder);
  }

  private final NodeEnvironment environment;
  private final LedgerReader reader;
  private final HttpRoutes routes;
  private final ReportQueue reports;

  private LedgerHttpApi(HttpRoutes routes, NodeEnvironment environment, LedgerReader reader) {
    this.routes = routes;
    this.environment = environment;
    this.reader = reader;
    reports = new ReportQueue(environment.getEventLoop(), environment.getMaxHeapBytes() / 16);
  }

  public static void addRoutes(
      HttpRoutes routes, NodeEnvironment environment, LedgerReader reader) {
    LedgerHttpApi api = new LedgerHttpApi(routes, environment, reader);
    routes.addRoute("GET", "/v1/status", Access.MONITOR, api::handleStatus);
    api.addRoute("/v1/totals", api::prepareTotals);
    api.addRoute(
        "/v1/events", new EventRoute(reader, api.reports, api::encodeAndSend)::prepareRead);
    AuditReader audit = new AuditReader(reader);
    api.addAuditRoute(
        "/v1/audit/totals", api.reports::submitBuilder, parameters -> audit::readTotals);
    api.addAuditRoute(
        "/v1/audit/sites", api.reports::submitBuilder, parameters -> audit::readSites);
    api.addRoute(
        "/v1/audit/gaps",
        (parameters, responder) ->
            api.prepareScan(applyBatch(RowQuery.selectGaps(), parameters), parameters, responder));
    api.addRoute("/v1/rejects", api::prepareStoredRejects);
    api.addAuditRoute(
        "/v1/audit/records/{site_id}/{stream_id}/{sequence}",
        (report, responder) -> report.buildResult(result -> result.sender().accept(responder)),
        parameters -> {
          List<Long> recordId =
              JobSchemas.RECORD_ID_FIELDS.stream()
                  .map(field -> parameters.getPathInteger(field.name()))
                  .toList();
          return (batch, onSuccess, onFailure) ->
              audit.readRecord(recordId, batch, onSuccess, onFailure);
        });
    api.addRoute("/v1/batches/{batch}", api::prepareBatch);
    api.addRoute(
        "/v1/batches/{batch}/cut-time",
        (parameters, responder) -> {
          long batch = parameters.getPathInteger("batch");
          RowFormat format = parameters.getFormat();
          return () ->
              audit.readCutTime(
                  batch,
                  table -> responder.sendResponse(format.createResponse(batch, table.rows())),
                  createFailureSender(responder));
        });
    api.addRoute(
        "/v1/batches/{batch}/rows",
        (parameters, responder) ->
            api.prepareScan(
                RowQuery.selectChangedRows(parameters.getPathInteger("batch"))
                    .withOutput(api.selectOutput(parameters.findText("output_name"))),
                parameters,
                responder));
    api.addRoute(
        "/v1/batches/{batch}/rejects",
        (parameters, responder) ->
            api.prepareScan(
                RowQuery.selectRejects(parameters.getPathInteger("batch")), parameters, responder));
  }

  private void addRoute(String pattern, Route route) {
    routes.addRoute(
        "GET", pattern, Access.READ, (request, responder) -> startRead(route, request, responder));
  }

  private void startRead(Route route, HttpRequest request, HttpResponder responder) {
    QueryParameters parameters = new QueryParameters(request);
    Runnable read = route.prepareRead(parameters, responder);
    parameters.refuseUnknownNames();
    HttpHandler.runOnLoop(environment.getEventLoop(), (sameRequest, sameResponder) -> read.run())
        .handleRequest(request, responder);
  }

  private void handleStatus(HttpRequest request, HttpResponder responder) {
    startRead(this::prepareStatus, request, responder);
  }

  private void addAuditRoute(
      String pattern,
      BiConsumer<ReportQueue.ResultBuilder, HttpResponder> runner,
      Function<QueryParameters, AuditReader.Report> reportFactory) {
    addRoute(
        pattern,
        (parameters, responder) -> {
          AuditReader.Report report = reportFactory.apply(parameters);
          OptionalLong batch =
              parameters
                  .findInteger("batch", Long.MAX_VALUE)
                  .map(OptionalLong::of)
                  .orElse(OptionalLong.empty());
          RowFormat format = parameters.getFormat();
          return () ->
              runner.accept(
                  onResult ->
                      report.readReport(
                          batch,
                          table -> encodeTable(table, format, onResult),
                          failure ->
                              onResult.accept(
                                  ReportQueue.Result.wrapResponse(createFailureResponse(failure)))),
                  responder);
        });
  }

  private void encodeTable(
      LedgerReader.Table table, RowFormat format, Consumer<ReportQueue.Result> onResult) {
    if (table.rows().getRowCount() <= TableStream.PAGE_ROW_COUNT) {
      encodeAndSend(
          () -> format.createResponse(table.batch(), table.rows()),
          response -> onResult.accept(ReportQueue.Result.wrapResponse(response)));
      return;
    }
    TableStream stream = new TableStream(environment.getComputeExecutor(), format, table);
    onResult.accept(
        new ReportQueue.Result(
            stream.getRetainedBytes(),
            responder -> stream.startStream(environment.getEventLoop(), responder)));
  }

  private void encodeAndSend(Callable<HttpResponse> encoder, Consumer<HttpResponse> onResponse) {
    environment
        .getComputeExecutor()
        .submitTask(
            encoder,
            onResponse,
            failure ->
                onResponse.accept(
                    HttpResponse.createError(500, "cannot encode the response: " + failure)));
  }

  private Runnable prepareStatus(QueryParameters parameters, HttpResponder responder) {
    long batch = parameters.findInteger("wait_for_batch", Long.MAX_VALUE).orElse(0L);
    long timeoutMillis =
        parameters
            .findInteger("timeout_ms", MAX_POLL_TIMEOUT_MILLIS)
            .orElse(DEFAULT_POLL_TIMEOUT_MILLIS);
    if (batch == 0) {
      return () -> reader.readStatus(createStatusSender(responder), createFailureSender(responder));
    }
    return () ->
        reader.waitForBatch(
            batch,
            timeoutMillis,
            responder::isInputClosed,
            createStatusSender(responder),
            createFailureSender(responder));
  }

  private Runnable prepareBatch(QueryParameters parameters, HttpResponder responder) {
    long batch = parameters.getPathInteger("batch");
    return () ->
        reports.submitReport(
            onResponse ->
                reader.readBatch(
                    batch,
                    details -> encodeAndSend(() -> JsonDocuments.createBatch(details), onResponse),
                    failure -> onResponse.accept(createFailureResponse(failure))),
            responder);
  }

  private Runnable prepareTotals(QueryParameters parameters, HttpResponder responder) {
    SinkSpec spec = reader.getSpec();
    JobSchemas schemas = selectOutput(parameters.findOutputName(spec.schemas().getKeySchema()));
    KeyFilter filter = parseFilter(parameters, schemas);
    RowQuery query = applyBatch(selectTotals(parameters, schemas).withOutput(schemas), parameters);
    query =
        parameters
            .findInteger("partition", spec.partitionCount() - 1L)
            .map(Long::intValue)
            .map(query::withPartition)
            .orElse(query);
    if (query.partition().isPresent()
        && spec.getSchemas(query.partition().getAsInt()).stageIndex() != schemas.stageIndex()) {
      throw new MalformedDataException(
          "partition=%d must be between %d and %d for this output"
              .formatted(
                  query.partition().getAsInt(),
                  schemas.getFirstPartition(spec.partitionCount()),
                  schemas.getEndPartition(spec.partitionCount()) - 1));
    }
    return prepareScan(
        query.withFilter(filter, schemas, spec.partitionCount()), parameters, responder);
  }

  private JobSchemas selectOutput(Optional<String> name) {
    JobSchemas schemas = reader.getSpec().schemas();
    return name.isEmpty()
        ? schemas
        : schemas
            .findTableOutput(name.get())
            .orElseThrow(
                () ->
                    new MalformedDataException(
                        "output_name=\"%s\" must be one of the job's named tables %s"
                            .formatted(name.get(), schemas.listTableNames())));
  }

  private Runnable prepareStoredRejects(QueryParameters parameters, HttpResponder responder) {
    RejectFilter.Builder filter =
        RejectFilter.newBuilder()
            .setFirstBatch(parameters.findInteger("from_batch", Long.MAX_VALUE).orElse(0L))
            .setLastBatch(
                parameters.findInteger("to_batch", Long.MAX_VALUE).orElse(Long.MAX_VALUE));
    parameters.findInteger("site_id", Long.MAX_VALUE).ifPresent(filter::setSiteId);
    parameters.findInteger("stream_id", Long.MAX_VALUE).ifPresent(filter::setStreamId);
    parameters.findInteger("sequence", Long.MAX_VALUE).ifPresent(filter::setSequence);
    parameters.findText("reason").ifPresent(filter::setReason);
    RowQuery query =
        RowQuery.selectStoredRejects(
            filter.build(),
            parameters.findInteger("include_closed", 1).orElse(0L) == 1,
            parameters.findInteger("bill_anyway", 1).orElse(0L) == 1);
    if (parameters.findInteger("allow_unarchived", 1).orElse(0L) == 1) {
      return prepareScan(query, parameters, responder);
    }
    RowFormat format = parameters.getFormat();
    Consumer<ReadFailure> onFailure = createScanFailureSender(query, responder);
    return () ->
        reader.readStatus(
            status -> startRejectScan(query, status, format, responder, onFailure), onFailure);
  }

  private void startRejectScan(
      RowQuery query,
      LedgerStatus status,
      RowFormat format,
      HttpResponder responder,
      Consumer<ReadFailure> onFailure) {
    long firstBatch = status.firstUnarchivedBatch();
    reader.openScan(
        query.withBatch(status.visibleBatch()),
        (schema, chunks) ->
            format.encodePage(
                schema,
                firstBatch == 0
                    ? chunks
                    : chunks.stream()
                        .map(chunk -> RejectExport.removeCorrectionIds(schema, chunk, firstBatch))
                        .toList()),
        scan ->
            new RowStream(environment.getEventLoop(), scan, format, responder, onFailure)
                .startStream(
                    firstBatch == 0
                        ? Map.of()
                        : Map.of(BinaryRows.UNARCHIVED_BATCH_HEADER, Long.toString(firstBatch))),
        onFailure);
  }

  private static Consumer<ReadFailure> createScanFailureSender(
      RowQuery query, HttpResponder responder) {
    return failure ->
        responder.sendResponse(createFailureResponse(failure.adaptToRequest(query.batch())));
  }

  private static RowQuery applyBatch(RowQuery query, QueryParameters parameters) {
    return parameters.findInteger("batch", Long.MAX_VALUE).map(query::withBatch).orElse(query);
  }

  private Runnable prepareScan(
      RowQuery query, QueryParameters parameters, HttpResponder responder) {
    RowFormat format = parameters.getFormat();
    Consumer<ReadFailure> onFailure = createScanFailureSender(query, responder);
    return () ->
        reader.openScan(
            query,
            format::encodePage,
            scan ->
                new RowStream(environment.getEventLoop(), scan, format, responder, onFailure)
                    .startStream(Map.of()),
            onFailure);
  }

  private static RowQuery selectTotals(QueryParameters parameters, JobSchemas schemas) {
    RowQuery query = RowQuery.selectTotals();
    for (int fieldIndex = 0; fieldIndex < schemas.keyFieldCount(); fieldIndex++) {
      Field field = schemas.outputSchema().getField(fieldIndex);
      Optional<String> text = parameters.findMinimum(field.name());
      if (text.isPresent()) {
        if (field.type() == FieldType.STRING
            || field.type() == FieldType.DIGITS
            || query.template().hasMinimumValue()) {
          throw new MalformedDataException(
              "min.%s must be the only minimum, and name an integer, date or timestamp field"
                  .formatted(field.name()));
        }
        Columns cell = new Columns(Schema.of(field), 1);
        FieldValues.parseCell(cell, 0, cell.addRows(1), text.get());
        query = query.withMinimum(fieldIndex, cell.getLong(0, 0));
      }
    }
    return query;
  }

  private static KeyFilter parseFilter(QueryParameters parameters, JobSchemas schemas) {
    Columns values = new Columns(schemas.outputSchema(), 1);
    values.addRows(1);
    List<Integer> fieldIndexes = new ArrayList<>();
    for (int fieldIndex = 0; fieldIndex < schemas.keyFieldCount(); fieldIndex++) {
      Optional<String> text =
          parameters.findKey(schemas.outputSchema().getField(fieldIndex).name());
      if (text.isPresent()) {
        FieldValues.parseCell(values, fieldIndex, 0, text.get());
        fieldIndexes.add(fieldIndex);
      }
    }
    return new KeyFilter(fieldIndexes, values);
  }

  private static Consumer<LedgerStatus> createStatusSender(HttpResponder responder) {
    return status -> responder.sendResponse(JsonDocuments.createStatus(status));
  }

  private static Consumer<ReadFailure> createFailureSender(HttpResponder responder) {
    return failure -> responder.sendResponse(createFailureResponse(failure));
  }

  static HttpResponse createFailureResponse(ReadFailure failure) {
    return switch (failure.kind()) {
      case UNAVAILABLE -> HttpResponse.createUnavailable(failure.message());
      case NOT_VISIBLE -> HttpResponse.createError(404, failure.message());
      case OTHER_TIMELINE -> HttpResponse.createError(409, failure.message());
      case GONE -> HttpResponse.createError(410, failure.message());
    };
  }
}
