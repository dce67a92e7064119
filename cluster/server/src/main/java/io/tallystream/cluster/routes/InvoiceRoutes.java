package io.tallystream.cluster.routes;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.KeyBound;
import io.tallystream.cluster.context.NodeContext;
import io.tallystream.cluster.process.Json;
import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.leader.sources.SourceController;
import io.tallystream.coordinator.metadata.jobs.JobRegistry;
import io.tallystream.engine.JobVersions;
import io.tallystream.http.Access;
import io.tallystream.http.HttpHandler;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.SourceEntry;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.FeatureLevel;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the log of exported invoices, which the source registry stores. A reader exports the
 * invoices, so it may append to this log, but cannot change an entry or write another key.
 */
public final class InvoiceRoutes {
  /**
   * {@code GET} answers with a {@link Status}. {@code PUT} to the subpath of an index appends an
   * {@link Invoice} unless that index is used, and answers in the same way.
   */
  public static final String PATH = "/v1/invoices";

  private static final String KEY_PREFIX = "invoice/";

  /** The whole log fits into one page of the registry. */
  private static final int MAX_LOG_BYTES = 1 << 20;

  private static final HttpResponse UNAVAILABLE =
      HttpResponse.createUnavailable("this coordinator does not lead or is busy");

  /**
   * An export of one period's own rows, and of the adjustments after {@code afterBatch} through
   * {@code lastBatch}. Periods are ISO dates, whose text has their order.
   *
   * @param outputName empty for the default output
   * @param passedPeriods the earlier periods with rows that were on no invoice, and that no earlier
   *     entry lists
   * @param forced whether the export ignored the earlier entries
   * @param closedThrough for an invoice that may follow unlogged ones, that option of the job at
   *     the export. The periods through it, or all if it is empty, may be on invoices that the log
   *     lacks.
   */
  public record Invoice(
      String outputName,
      String period,
      long afterBatch,
      long lastBatch,
      List<String> passedPeriods,
      boolean forced,
      @Nullable String closedThrough) {}

  /**
   * The log, and what decides whether a further invoice can be exported.
   *
   * @param archived whether a restore would keep all of {@code invoices}; true without an archive
   * @param closedThrough that option of the latest job version, or empty
   * @param jobBatch the first batch of that version, or 0 for the initial version
   * @param logsInvoices false below feature level 5, where the log stays empty
   * @param mayLackInvoices whether the cluster had batches before it reached that level
   */
  public record Status(
      List<Invoice> invoices,
      boolean archived,
      boolean archivePaused,
      String closedThrough,
      long jobBatch,
      boolean logsInvoices,
      boolean mayLackInvoices) {}

  private final Coordinator coordinator;
  private final EventLoop loop;
  private final Map<String, String> initialOptions;

  private InvoiceRoutes(NodeContext context, Coordinator coordinator) {
    this.coordinator = coordinator;
    loop = context.environment().getEventLoop();
    initialOptions = context.config().job().options();
  }

  public static void addRoutes(NodeContext context, Coordinator coordinator) {
    InvoiceRoutes routes = new InvoiceRoutes(context, coordinator);
    context
        .routes()
        .addRoute(
            "GET",
            PATH,
            Access.READ,
            routes.runOnLeader((request, responder) -> routes.sendStatus(responder)));
    context.routes().addRoute("PUT", PATH + "/{index}", Access.READ, routes::handleAppend);
  }

  private HttpHandler runOnLeader(HttpHandler handler) {
    return LeaderHandlers.runOnLeader(loop, coordinator, handler);
  }

  private void sendStatus(HttpResponder responder) {
    readLog(responder, log -> responder.sendResponse(createResponse(log)));
  }

  /** Validates the request before it reaches the event loop, where an exception is fatal. */
  private void handleAppend(HttpRequest request, HttpResponder responder) {
    String indexText = request.getPathParameter("index");
    if (!indexText.matches("[0-9]{1,6}")) {
      throw new MalformedDataException(
          "index=%s must be a number below 1000000".formatted(indexText));
    }
    if (request.body().length() > SourceCommands.MAX_VALUE_BYTES) {
      throw new MalformedDataException(
          "the invoice has %d bytes, expected at most %d"
              .formatted(request.body().length(), SourceCommands.MAX_VALUE_BYTES));
    }
    int index = Integer.parseInt(indexText);
    Invoice invoice = parseInvoice(ByteStrings.wrapSlice(request.body()));
    SourceUpdate update =
        SourceUpdate.newBuilder()
            .addChanges(
                SourceCommands.createChange(
                    KEY_PREFIX + String.format(Locale.ROOT, "%06d", index),
                    ByteString.EMPTY,
                    ByteString.copyFromUtf8(Json.formatJson(invoice))))
            .build();
    // Equal requests are one command.
    ControlCommand command =
        SourceCommands.createCommand(
            UUID.nameUUIDFromBytes(update.toByteArray()).toString(), update);
    runOnLeader(
            (sameRequest, sameResponder) ->
                readLog(responder, log -> appendEntry(log, index, command, responder)))
        .handleRequest(request, responder);
  }

  private void appendEntry(
      SourcePage log, int index, ControlCommand command, HttpResponder responder) {
    if (!logsInvoices()) {
      responder.sendResponse(
          HttpResponse.createError(
              409,
              "the log of invoices needs feature_level=5; run 'tally cluster finalize-upgrade'"));
      return;
    }
    if (index != log.getEntriesCount()) {
      responder.sendResponse(createResponse(log));
      return;
    }
    if (log.getSerializedSize() + command.getSerializedSize() > MAX_LOG_BYTES) {
      responder.sendResponse(
          HttpResponse.createError(
              422, "the log of invoices would exceed %d bytes".formatted(MAX_LOG_BYTES)));
      return;
    }
    Consumer<Optional<Boolean>> onResult =
        applied ->
            applied.ifPresentOrElse(
                outcome -> sendStatus(responder), () -> responder.sendResponse(UNAVAILABLE));
    findSources(responder).ifPresent(sources -> sources.submitUpdate(command, onResult));
  }

  private boolean logsInvoices() {
    return coordinator.getMetadata().getFormatVersion() >= FeatureLevel.LEVEL_5;
  }

  private void readLog(HttpResponder responder, Consumer<SourcePage> onLog) {
    findSources(responder)
        .ifPresent(
            sources ->
                sources.readPage(
                    SourceQuery.newBuilder().setPrefix(KEY_PREFIX).build(),
                    page ->
                        page.ifPresentOrElse(onLog, () -> responder.sendResponse(UNAVAILABLE))));
  }

  /** Answers the request if the result is empty. */
  private Optional<SourceController> findSources(HttpResponder responder) {
    Optional<SourceController> sources = coordinator.findSources();
    if (sources.isEmpty()) {
      responder.sendResponse(UNAVAILABLE);
    }
    return sources;
  }

  private HttpResponse createResponse(SourcePage log) {
    try {
      return HttpResponse.createJson(200, Json.formatJson(createStatus(log)));
    } catch (MalformedDataException invalid) {
      return HttpResponse.createError(
          500,
          "a key %s* of the source registry is damaged: %s"
              .formatted(KEY_PREFIX, invalid.getMessage()));
    }
  }

  private Status createStatus(SourcePage log) {
    JobRegistry jobs = coordinator.getMetadata().getJobRegistry();
    JobVersion version = jobs.getVersion();
    boolean isInitial = version.getNumber() == 0;
    long logBatch = log.getEntriesList().stream().mapToLong(SourceEntry::getBatch).max().orElse(0);
    return new Status(
        log.getEntriesList().stream().map(entry -> parseInvoice(entry.getValue())).toList(),
        logBatch <= coordinator.getArchivedBatch(),
        coordinator.getMetadata().getArchive().isPaused(),
        (isInitial ? initialOptions : JobVersions.getParameters(version).values())
            .getOrDefault(KeyBound.CLOSED_THROUGH, ""),
        isInitial ? 0 : jobs.getFirstBatch(),
        logsInvoices(),
        coordinator.getMetadata().getMembership().getHasBatchesBelowLevel5());
  }

  private static Invoice parseInvoice(ByteString json) {
    try {
      Invoice invoice = Json.convertJson(Json.parseJson(json.toStringUtf8()), Invoice.class);
      if (invoice != null
          && invoice.outputName() != null
          && invoice.passedPeriods() != null
          && isDate(invoice.period())
          && invoice.passedPeriods().stream().allMatch(InvoiceRoutes::isDate)
          && (invoice.closedThrough() == null
              || invoice.closedThrough().isEmpty()
              || isDate(invoice.closedThrough()))
          && invoice.afterBatch() >= 0
          && invoice.afterBatch() <= invoice.lastBatch()) {
        return invoice;
      }
    } catch (IOException | IllegalArgumentException invalid) {
      throw new MalformedDataException("the invoice is invalid: " + invalid.getMessage());
    }
    throw new MalformedDataException(
        "an invoice needs output_name, dates in period, passed_periods and closed_through, and 0 <= after_batch <= last_batch");
  }

  private static boolean isDate(@Nullable String text) {
    return text != null && text.matches("[0-9]{4}-[0-9]{2}-[0-9]{2}");
  }
}
