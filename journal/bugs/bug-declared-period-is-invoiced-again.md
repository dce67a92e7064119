# The log of invoices accepted a period that `--uninvoiced-periods` had declared invoiced

- **Found by** a model-run reading of the code, and then reproduced.
- **Symptom.** February was invoiced at feature level 4, and March with `--uninvoiced-periods=none`. A second export of February with the latest position succeeded.
- **Cause.** The check for a duplicate knew only the logged invoices.
- **Fix.** An entry lists the passed periods that are on no invoice. A period with rows that it passed and does not list was therefore declared invoiced, and its export is refused. `--ignore-earlier-invoices` overrides a wrong declaration. A forced entry declares nothing.
- **Tests.** `regressions/declared_period_is_invoiced_again.py` exported February twice without the fix. `InvoiceHistoryTest` has the cases.
- **Cost.** One query of the ledger for such an export. The entries are unchanged.
