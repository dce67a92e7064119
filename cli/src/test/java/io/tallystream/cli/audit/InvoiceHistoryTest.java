package io.tallystream.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.cluster.routes.InvoiceRoutes.Invoice;
import java.util.List;
import org.junit.jupiter.api.Test;

class InvoiceHistoryTest {
  private static final Invoice JANUARY = createInvoice("2026-01-01", 0, 5);
  private static final Invoice FEBRUARY = createInvoice("2026-02-01", 5, 9);
  private static final Invoice MARCH =
      createInvoice("2026-03-01", 9, 12, "2026-02-10", "2026-02-20");

  @Test
  void acceptsAnyFirstPosition() {
    assertThatCode(() -> createHistory().checkNext("2026-03-01", 77)).doesNotThrowAnyException();
  }

  @Test
  void acceptsOnlyTheLatestPosition() {
    InvoiceHistory history = createHistory(JANUARY, FEBRUARY);

    history.checkNext("2026-03-01", 9);
    for (long staleBatch : List.of(0L, 5L)) {
      assertThatThrownBy(() -> history.checkNext("2026-03-01", staleBatch))
          .hasMessageContaining("two invoices");
    }
    assertThatThrownBy(() -> history.checkNext("2026-03-01", 10))
        .hasMessageContaining("no invoice");
  }

  @Test
  void acceptsAnInvoicedPeriodOnlyAsARepetition() {
    InvoiceHistory history = createHistory(JANUARY, FEBRUARY);

    assertThat(history.findRepeated("2026-01-01", 0)).contains(JANUARY);
    assertThat(history.findRepeated("2026-01-01", 9)).isEmpty();
    assertThatThrownBy(() -> history.checkNext("2026-01-01", 9))
        .hasMessageContaining("already on an invoice");
  }

  @Test
  void requiresOmittedPeriodsInAnyOrderBeforeALaterOne() {
    Invoice later = createInvoice("2026-02-20", 12, 13);
    Invoice earlier = createInvoice("2026-02-10", 13, 14);

    createHistory(FEBRUARY, MARCH).checkNext("2026-02-20", 12);
    assertThatThrownBy(() -> createHistory(FEBRUARY, MARCH, later).checkNext("2026-04-01", 13))
        .hasMessageContaining("periods from 2026-02-10 have");
    createHistory(FEBRUARY, MARCH, later, earlier).checkNext("2026-04-01", 14);
  }

  @Test
  void continuesFromAForcedInvoice() {
    InvoiceHistory history =
        createHistory(MARCH, new Invoice("", "2026-04-01", 3, 20, List.of(), true, null));

    assertThat(history.listOmittedPeriods()).isEmpty();
    history.checkNext("2026-05-01", 20);
  }

  @Test
  void omitsTheInvoicesAfterThePositionOfAForcedOne() {
    InvoiceHistory history =
        createHistory(
            JANUARY,
            createInvoice("2026-03-01", 5, 9, "2026-02-01"),
            new Invoice("", "2026-02-01", 5, 12, List.of(), true, null));

    assertThat(history.findRepeated("2026-01-01", 0)).contains(JANUARY);
    assertThat(history.findRepeated("2026-03-01", 5)).isEmpty();
    assertThat(history.findLatestPeriod()).contains("2026-02-01");
    history.checkNext("2026-03-01", 12);
  }

  @Test
  void doubtsOnlyThePeriodsThatWereClosedBeforeAForcedInvoice() {
    InvoiceHistory history =
        createHistory(
            FEBRUARY, new Invoice("", "2026-01-01", 12, 13, List.of(), true, "2026-03-01"));

    assertThat(history.mayHaveUnloggedInvoice("2026-03-01")).isTrue();
    assertThat(history.mayHaveUnloggedInvoice("2026-03-02")).isFalse();
    assertThat(createHistory(FEBRUARY).mayHaveUnloggedInvoice("2026-03-01")).isFalse();
  }

  @Test
  void derivesTheDeclaredPeriodsFromTheInvoiceThatPassedThem() {
    InvoiceHistory history =
        createHistory(
            new Invoice("", "2026-03-01", 5, 9, List.of("2026-01-01"), false, "2026-04-01"),
            createInvoice("2026-06-01", 9, 12));

    assertThat(history.isDeclaredInvoiced("2026-02-01")).isTrue();
    assertThat(history.isDeclaredInvoiced("2026-04-01")).isTrue();
    assertThat(List.of("2026-01-01", "2026-03-01", "2026-05-01", "2026-07-01"))
        .noneMatch(history::isDeclaredInvoiced);
  }

  @Test
  void derivesNoDeclaredPeriodFromAForcedInvoice() {
    InvoiceHistory history =
        createHistory(JANUARY, new Invoice("", "2026-03-01", 5, 9, List.of(), true, "2026-03-01"));

    assertThat(history.isDeclaredInvoiced("2026-02-01")).isFalse();
  }

  @Test
  void keepsOmittedPeriodsOnlyIfAForcedInvoiceCorrectsADeclaration() {
    Invoice march = new Invoice("", "2026-03-01", 0, 5, List.of("2026-01-01"), false, "2026-03-01");
    Invoice correction = new Invoice("", "2026-02-01", 5, 9, List.of(), true, "2026-03-01");
    Invoice laterPosition = new Invoice("", "2026-02-01", 7, 9, List.of(), true, "2026-03-01");
    Invoice laterPeriod = new Invoice("", "2026-04-01", 5, 9, List.of(), true, "2026-04-01");

    assertThat(createHistory(march, correction).listOmittedPeriods()).containsExactly("2026-01-01");
    createHistory(march, correction).checkNext("2026-01-01", 9);
    assertThat(createHistory(march, laterPosition).listOmittedPeriods()).isEmpty();
    assertThat(createHistory(march, laterPeriod).listOmittedPeriods()).isEmpty();
  }

  private static InvoiceHistory createHistory(Invoice... invoices) {
    return new InvoiceHistory(List.of(invoices));
  }

  private static Invoice createInvoice(
      String period, long afterBatch, long lastBatch, String... passedPeriods) {
    return new Invoice("", period, afterBatch, lastBatch, List.of(passedPeriods), false, null);
  }
}
