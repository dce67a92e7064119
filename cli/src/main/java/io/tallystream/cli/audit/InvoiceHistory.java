package io.tallystream.cli.audit;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.routes.InvoiceRoutes.Invoice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Decides from one output's logged invoices, oldest first, whether a further one keeps every row on
 * exactly one invoice.
 */
record InvoiceHistory(List<Invoice> invoices) {
  /** Omits the discarded invoices, which end after the position of a later forced one. */
  InvoiceHistory {
    List<Invoice> validInvoices = new ArrayList<>();
    for (Invoice invoice : invoices) {
      if (invoice.forced()) {
        validInvoices.removeIf(earlier -> earlier.lastBatch() > invoice.afterBatch());
      }
      validInvoices.add(invoice);
    }
    invoices = List.copyOf(validInvoices);
  }

  /** Returns the invoice that an export with these options repeats. */
  Optional<Invoice> findRepeated(String period, long afterBatch) {
    return findInvoice(period).filter(invoice -> invoice.afterBatch() == afterBatch);
  }

  Optional<String> findLatestPeriod() {
    return invoices.stream().map(Invoice::period).max(Comparator.naturalOrder());
  }

  /**
   * Returns whether {@code period} may have been closed before an invoice that followed unlogged
   * ones.
   */
  boolean mayHaveUnloggedInvoice(String period) {
    return invoices.stream()
        .map(Invoice::closedThrough)
        .filter(Objects::nonNull)
        .anyMatch(closedThrough -> closedThrough.isEmpty() || period.compareTo(closedThrough) <= 0);
  }

  /**
   * Returns whether {@code --uninvoiced-periods} has left out {@code period}, provided that it has
   * rows. The first invoice of a later period then passed it, and does not list it.
   */
  boolean isDeclaredInvoiced(String period) {
    for (int index = 0; index < invoices.size(); index++) {
      Invoice invoice = invoices.get(index);
      if (invoice.period().compareTo(period) >= 0) {
        return !invoice.period().equals(period)
            && !invoice.forced()
            && !invoice.passedPeriods().contains(period)
            && new InvoiceHistory(invoices.subList(0, index + 1)).mayHaveUnloggedInvoice(period);
      }
    }
    return false;
  }

  /** Returns the periods with rows that precede an invoiced period, and are on no invoice. */
  SortedSet<String> listOmittedPeriods() {
    SortedSet<String> periods = new TreeSet<>();
    for (int index = 0; index < invoices.size(); index++) {
      Invoice invoice = invoices.get(index);
      if (invoice.forced() && !correctsDeclaration(index)) {
        periods.clear();
      }
      periods.addAll(invoice.passedPeriods());
      periods.remove(invoice.period());
    }
    return periods;
  }

  /** Throws {@link MalformedDataException} unless these options may start the next invoice. */
  void checkNext(String period, long afterBatch) {
    if (invoices.isEmpty()) {
      return;
    }
    Optional<Invoice> duplicate = findInvoice(period);
    if (duplicate.isPresent()) {
      throw createRefusal(
          "the period from %s is already on an invoice, which started after batch %d. To get that invoice again, give the position of that batch"
              .formatted(period, duplicate.get().afterBatch()));
    }
    Invoice latest = invoices.get(invoices.size() - 1);
    if (afterBatch != latest.lastBatch()) {
      // The position is withheld, because the export that would have printed it may have failed.
      throw createRefusal(
          "--adjustments-after-batch is not the position of the latest invoice, so adjustments would be on %s. That invoice has the period from %s, and started after batch %d; repeat its export to get its file and its position"
              .formatted(
                  afterBatch < latest.lastBatch() ? "two invoices" : "no invoice",
                  latest.period(),
                  latest.afterBatch()));
    }
    SortedSet<String> omittedPeriods = listOmittedPeriods();
    if (!omittedPeriods.isEmpty() && period.compareTo(findLatestPeriod().orElseThrow()) > 0) {
      throw createRefusal(
          "the closed periods from %s have usage that is on no invoice. Export each of them first"
              .formatted(String.join(", ", omittedPeriods)));
    }
  }

  /**
   * Returns whether the invoice at {@code index} has a period that was declared invoiced, and
   * starts at the previous invoice's position, so that it follows no unlogged invoice.
   */
  private boolean correctsDeclaration(int index) {
    Invoice invoice = invoices.get(index);
    return new InvoiceHistory(invoices.subList(0, index)).isDeclaredInvoiced(invoice.period())
        && invoices.get(index - 1).lastBatch() == invoice.afterBatch();
  }

  private Optional<Invoice> findInvoice(String period) {
    return invoices.stream()
        .filter(invoice -> invoice.period().equals(period))
        .reduce((earlier, later) -> later);
  }

  private static MalformedDataException createRefusal(String reason) {
    return new MalformedDataException(reason + " (nothing was exported; see docs/invoicing.md)");
  }
}
