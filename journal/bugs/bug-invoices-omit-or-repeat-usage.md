# Usage was on no invoice, or on two

**Found by** independent, model-run tests of invoices and of restores.

**How it showed.** The export accepted an open period, a stale position, and a batch that a restore then lost. No command named a period that a close had passed over. An export whose file could not be synced printed the next position.

**Cause.** Nothing recorded what was invoiced, and the notes were printed before the file was durable.

**Fix.** The export logs its period and both batches before it writes a row. `InvoiceHistory` accepts only the latest position or an exact repetition, which has the same rows. The export needs a closed period, and waits until a restore would keep its entry.
It names the earlier periods with rows that are on no invoice, and the next later period is refused until they are exported. `OutputOption` returns an export's notes once the file is durable.

| Option | Result |
|---|---|
| Keys of the source registry | Chosen. Release 0.4.0 stores and ignores them, so the fix needs no feature level. |
| A new kind of metadata entry | It would repeat the registry's compare-and-set, snapshot and wait for publication. |
| Only the administrator logs invoices | The documented export has a reader's credential. A reader can only append, and a wrong entry causes a refusal, which `--ignore-earlier-invoices` overrides. |
| Log after the file is written | Rows on standard output would be out before a refusal. |
| Put the rows of passed periods into the export | A program that exports each of them, as documented, would invoice them twice. |

**Tests.** `InvoiceIT`, `InvoiceHistoryTest` and `regressions/failed_export_prints_next_position.py`. `RecordsIT` and `StoredFormatsIT` invoiced open periods, and now invoice closed ones.

**Cost.** An invoice takes one batch, needs a cluster that publishes, and scans the periods after the latest invoiced one. An export without `--period` is not logged.

**The override.** An independent, model-run test of this fix found that `--ignore-earlier-invoices` led to usage on two invoices: the export still demanded the earlier periods, and a discarded invoice could still be repeated.
A forced invoice now lists no passed periods, and `InvoiceHistory` omits the invoices that end after its position. `InvoiceHistoryTest` and `regressions/forced_invoice_demands_invoiced_period.py` show it.

**The first logged invoice,** if it had a position, named no earlier period, so one that a close had passed over was never invoiced. Release 0.4.0 stored neither its invoices nor its earlier closes.
Demanding every earlier period would invoice most of them twice, so that export is refused until `--uninvoiced-periods` states which are on no invoice; the log then demands those.
`InvoiceIT.requiresTheUninvoicedPeriodsAfterInvoicesWithoutALog` shows it. The cost is one more option in the first invoice after an upgrade.
