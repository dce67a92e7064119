# After a forced invoice of an earlier period, an invoiced period was demanded again

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** February was logged, March was invoiced without the log, and January was forced. April's export called March uninvoiced, and the invoices summed to 11,211 instead of 11,111.

**Cause.** The export took every period after the latest logged one for uninvoiced. A forced invoice says that the log may be incomplete, but did not say how far.

**Fix.** A forced entry stores the job's `closed_through`. An export that passes a period with rows up to that date is refused until `--uninvoiced-periods` says whether it is invoiced. If the job has no such option, that holds for every passed period.

**Tests.** `regressions/forced_earlier_invoice_demands_invoiced_period.py` summed to 11,211 without the fix. `InvoiceHistoryTest` has the bound.

**Cost.** One member in the log's entries, which exist from feature level 5.
