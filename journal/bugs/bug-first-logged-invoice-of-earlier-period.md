# After a first logged invoice of an earlier period, an invoiced period was demanded again

**Found by** an independent, model-run test of the operator's tools, at 98b8f0a2.

**How it showed.** February was invoiced below feature level 5, and January was not. After `finalize-upgrade`, January and then March were invoiced, and March's export called February uninvoiced. Following the manual billed it twice.

**Cause.** Only the first logged invoice asked which periods were invoiced without the log, and only about those before its own. [Forced invoices](bug-forced-earlier-invoice.md) had had the same mistake.

**Fix.** That first entry stores the job's `closed_through` too, so a later export that passes such a period asks for `--uninvoiced-periods`. An empty value stands for a job without that option.

**Test.** `regressions/earlier_first_invoice_demands_invoiced_period.py` failed without the fix.

**Cost.** One more question, for the operator of an upgraded cluster.
