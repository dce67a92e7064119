# Correcting `--uninvoiced-periods` forgot the other uninvoiced periods

- **Found by** an independent, model-run test of recent fixes, at commit fbaac9bb.
- **Symptom.** March's export listed January, and omitted February by mistake. February was exported with `--ignore-earlier-invoices`, as its [refusal](bug-declared-period-is-invoiced-again.md) advises. April's export then succeeded, and nothing named January again.
- **Cause.** Every forced invoice cleared the omitted periods, because unlogged invoices may have had them.
- **Fix.** A forced invoice keeps them if its period was declared invoiced, and it starts at the previous invoice's position. No format changes.
- **Test.** `regressions/forced_correction_of_declaration_forgets_period.py`, which failed without the fix, and `InvoiceHistoryTest`.
- **Cost.** A period that was invoiced without the log, at an unchanged position, is still named after such a correction. `--ignore-earlier-invoices` on the next invoice ends that.
