package io.tallystream.cli.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.process.Json;
import io.tallystream.cluster.routes.InvoiceRoutes;
import io.tallystream.cluster.routes.InvoiceRoutes.Invoice;
import io.tallystream.cluster.routes.InvoiceRoutes.Status;
import io.tallystream.metering.BuiltInJobs;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import picocli.CommandLine.Option;

/**
 * Logs an invoice in the cluster before its rows are exported. The entry fixes the rows, so a
 * repeated export has the same ones. Below feature level 5, the cluster has no such log.
 */
final class InvoiceRegistrar {
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** The options that override a refusal. */
  static final class Overrides {
    @Option(
        names = "--ignore-earlier-invoices",
        description =
            "Export the invoice although it does not continue the logged ones. Usage may then be on two invoices, or on none.")
    boolean ignoresEarlierInvoices;

    @Option(
        names = "--allow-unarchived",
        description =
            "Export the invoice although the archive lacks it. After a restore, its usage may be invoiced again.")
    boolean allowsUnarchived;

    @Option(
        names = "--uninvoiced-periods",
        paramLabel = "DATE",
        split = ",",
        description =
            "After invoices that the log may lack: the earlier periods that are on no invoice, or 'none'.")
    List<String> uninvoicedPeriods = new ArrayList<>();
  }

  /** {@code omittedPeriods} are closed, have rows, and are on no invoice. */
  record Result(Invoice invoice, SortedSet<String> omittedPeriods, boolean logged) {}

  private final LedgerConnection ledger;
  private final OutputNameOption outputName;
  private final Overrides overrides;
  private final Duration timeout;

  InvoiceRegistrar(
      LedgerConnection ledger, OutputNameOption outputName, Overrides overrides, Duration timeout) {
    this.ledger = ledger;
    this.outputName = outputName;
    this.overrides = overrides;
    this.timeout = timeout;
  }

  /** Logs the invoice, or finds the one that this export repeats. */
  Result registerInvoice(LocalDate period, long afterBatch)
      throws IOException, InterruptedException {
    Optional<Status> initialStatus =
        ledger
            .findJson(Role.COORDINATOR, InvoiceRoutes.PATH)
            .map(json -> Json.convertJson(json, Status.class));
    if (initialStatus.filter(Status::logsInvoices).isEmpty()) {
      return createUnloggedResult(initialStatus, period, afterBatch);
    }
    Status status = initialStatus.get();
    // A concurrent export may take the next index, and the checks then start again.
    while (selectHistory(status).findRepeated(period.toString(), afterBatch).isEmpty()) {
      String body = Json.formatJson(createInvoice(status, period, afterBatch));
      int index = status.invoices().size();
      status =
          Json.convertJson(ledger.putJson(InvoiceRoutes.PATH + "/" + index, body), Status.class);
      if (status.invoices().size() <= index) {
        throw new ClusterException(
            "the leader did not log the invoice at index=%d; run the command again"
                .formatted(index));
      }
    }
    if (!overrides.allowsUnarchived) {
      waitUntilArchived(status);
    }
    InvoiceHistory history = selectHistory(status);
    return new Result(
        history.findRepeated(period.toString(), afterBatch).orElseThrow(),
        history.listOmittedPeriods(),
        /* logged= */ true);
  }

  /** {@code status} is empty if a coordinator of release 0.4 has answered. */
  private Result createUnloggedResult(Optional<Status> status, LocalDate period, long afterBatch)
      throws InterruptedException {
    if (!overrides.uninvoicedPeriods.isEmpty()) {
      throw new MalformedDataException(
          "--uninvoiced-periods needs the log of invoices; run 'tally cluster finalize-upgrade' (nothing was exported)");
    }
    if (status.isPresent()) {
      checkClosed(status.get(), period);
      checkArchiveRuns(status.get());
    }
    long lastBatch =
        waitForLastBatch(Math.max(status.map(Status::jobBatch).orElse(0L), afterBatch));
    return new Result(
        new Invoice(
            outputName.getName(),
            period.toString(),
            afterBatch,
            lastBatch,
            List.of(),
            /* forced= */ false,
            /* closedThrough= */ null),
        new TreeSet<>(),
        /* logged= */ false);
  }

  private void checkArchiveRuns(Status status) {
    if (status.archivePaused() && !overrides.allowsUnarchived) {
      throw createArchiveRefusal(status);
    }
  }

  /** Returns the visible batch, once it has reached {@code minBatch}. */
  private long waitForLastBatch(long minBatch) throws InterruptedException {
    ledger.waitUntilVisible(minBatch);
    return Math.max(minBatch, ledger.waitForBatch(0));
  }

  private Invoice createInvoice(Status status, LocalDate period, long afterBatch)
      throws IOException, InterruptedException {
    checkClosed(status, period);
    InvoiceHistory history = selectHistory(status);
    if (!overrides.ignoresEarlierInvoices) {
      history.checkNext(period.toString(), afterBatch);
      checkNotDeclaredInvoiced(history, period);
    }
    checkArchiveRuns(status);
    long lastBatch = waitForLastBatch(Math.max(status.jobBatch(), afterBatch));
    boolean followsUnloggedInvoices =
        history.invoices().isEmpty()
            && (afterBatch != 0 || status.mayLackInvoices())
            && !overrides.ignoresEarlierInvoices;
    return new Invoice(
        outputName.getName(),
        period.toString(),
        afterBatch,
        lastBatch,
        listPassedPeriods(history, period, followsUnloggedInvoices),
        overrides.ignoresEarlierInvoices,
        overrides.ignoresEarlierInvoices || followsUnloggedInvoices
            ? status.closedThrough()
            : null);
  }

  private void checkNotDeclaredInvoiced(InvoiceHistory history, LocalDate period)
      throws IOException, InterruptedException {
    if (history.isDeclaredInvoiced(period.toString())
        && !listPeriodsBetween(Optional.of(period.minusDays(1)), period.plusDays(1)).isEmpty()) {
      throw new MalformedDataException(
          "the period from %s is on an invoice that the log lacks, because --uninvoiced-periods did not list it. If it is on no invoice, add --ignore-earlier-invoices (nothing was exported; see docs/invoicing.md)"
              .formatted(period));
    }
  }

  /** Returns the periods with rows before {@code period} that no earlier invoice has or lists. */
  private List<String> listPassedPeriods(
      InvoiceHistory history, LocalDate period, boolean followsUnloggedInvoices)
      throws IOException, InterruptedException {
    Optional<LocalDate> latestPeriod = history.findLatestPeriod().map(LocalDate::parse);
    List<String> periods =
        !overrides.ignoresEarlierInvoices && latestPeriod.map(period::isAfter).orElse(true)
            ? listPeriodsBetween(latestPeriod, period)
            : List.of();
    List<String> unknownPeriods =
        periods.stream()
            .filter(passed -> followsUnloggedInvoices || history.mayHaveUnloggedInvoice(passed))
            .toList();
    if (!followsUnloggedInvoices
        && unknownPeriods.isEmpty()
        && !overrides.uninvoicedPeriods.isEmpty()) {
      throw new MalformedDataException(
          "--uninvoiced-periods applies only to the first logged invoice of an upgraded cluster or with a position other than 0, or to one that passes periods which were closed before such an invoice or a forced one, and excludes --ignore-earlier-invoices (nothing was exported)");
    }
    List<String> uninvoicedPeriods = selectUninvoicedPeriods(unknownPeriods);
    return periods.stream()
        .filter(passed -> !unknownPeriods.contains(passed) || uninvoicedPeriods.contains(passed))
        .toList();
  }

  /** Only the operator knows which of {@code earlierPeriods} an export without a log invoiced. */
  private List<String> selectUninvoicedPeriods(List<String> earlierPeriods) {
    List<String> statedPeriods = overrides.uninvoicedPeriods;
    if (statedPeriods.equals(List.of("none"))) {
      return List.of();
    }
    if (statedPeriods.isEmpty() && !earlierPeriods.isEmpty()) {
      throw new MalformedDataException(
          "the log may lack earlier invoices, so it is unknown whether the closed periods from %s are invoiced. Give those that are on no invoice with --uninvoiced-periods, or --uninvoiced-periods=none. If any is invoiced, give the position that its latest export printed, which the log cannot check (nothing was exported; see docs/invoicing.md)"
              .formatted(String.join(", ", earlierPeriods)));
    }
    if (!earlierPeriods.containsAll(statedPeriods)) {
      throw new MalformedDataException(
          "--uninvoiced-periods=%s must be 'none', or among the earlier periods with rows, %s (nothing was exported)"
              .formatted(String.join(",", statedPeriods), earlierPeriods));
    }
    return earlierPeriods.stream().filter(statedPeriods::contains).toList();
  }

  /** A job that is not built in may close its periods in another way, which is unknown here. */
  private void checkClosed(Status status, LocalDate period) {
    String closedThrough = status.closedThrough();
    boolean isOpen =
        closedThrough.isEmpty()
            ? BuiltInJobs.NAMES.contains(ledger.getConfig().job().name())
            : period.toString().compareTo(closedThrough) > 0;
    if (isOpen) {
      throw new MalformedDataException(
          "the period from %1$s is open, so its later usage would be on no invoice; first run 'tally period close %1$s' (nothing was exported)"
              .formatted(period));
    }
  }

  /** Returns the periods with own rows after {@code start} and before {@code end}. */
  private List<String> listPeriodsBetween(Optional<LocalDate> start, LocalDate end)
      throws IOException, InterruptedException {
    String path =
        "/v1/totals?%s=0".formatted(LedgerExportCommand.ADJUSTMENT_FIELD)
            + start
                .map(
                    day ->
                        "&min.%s=%s".formatted(LedgerExportCommand.PERIOD_FIELD, day.plusDays(1)))
                .orElse("");
    SortedSet<Long> days = new TreeSet<>();
    try (LedgerConnection.RowSource source = ledger.openRows(outputName.addParameter(path))) {
      int field = source.schema().getFieldIndex(LedgerExportCommand.PERIOD_FIELD);
      for (Columns page = new Columns(source.schema(), 0); source.readPage(page); page.clear()) {
        for (int row = 0; row < page.getRowCount(); row++) {
          if (page.getLong(field, row) < end.toEpochDay()) {
            days.add(page.getLong(field, row));
          }
        }
      }
    }
    return days.stream().map(day -> LocalDate.ofEpochDay(day).toString()).toList();
  }

  private void waitUntilArchived(Status initialStatus) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (Status status = initialStatus; !status.archived(); status = fetchStatus()) {
      if (status.archivePaused() || System.nanoTime() - startNanos > timeout.toNanos()) {
        throw createArchiveRefusal(status);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private Status fetchStatus() throws InterruptedException {
    return Json.convertJson(ledger.readJson(Role.COORDINATOR, InvoiceRoutes.PATH), Status.class);
  }

  private InvoiceHistory selectHistory(Status status) {
    return new InvoiceHistory(
        status.invoices().stream()
            .filter(invoice -> invoice.outputName().equals(outputName.getName()))
            .toList());
  }

  private static ClusterException createArchiveRefusal(Status status) {
    return new ClusterException(
        "a restore would lose this invoice's batches, and their usage could be invoiced again. Run '%s' and repeat the export, or add --allow-unarchived (nothing was exported)"
            .formatted(status.archivePaused() ? "tally archive resume" : "tally backup"));
  }
}
