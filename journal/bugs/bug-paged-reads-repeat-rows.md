# Paged reads repeated rows

**Totals.** With no fault, `tally ledger export` overstated a bill by 42% (`regressions/export_repeats_rows.py`). A large partition is read in key ranges.
The scan removed a partition's position when it sent a query, and expected the result to return it. A result that was full before it reached that
partition returned none, so the scan started the partition again.

Returning the position from the shard also passes the script. The scan now keeps the position instead, so only a result with rows changes it.

**Rejects.** A shard carries old open rejects into the newest batch. An export that had read them met them again there. The manual admitted this for
HTTP, and `tally ledger rejects` hid it for up to 500,000 rows, but not with `--include-closed`.

| Option | Result |
|---|---|
| Fail the export after any carry | A shard at its retention limit carries every 256 batches, so a longer export would never finish. |
| Remember the rows or entries that were read | Needs heap for each stored batch of each scan. |
| Translate the position through each carry | Stored items do not name the source of each entry, and a store can hold an entry twice. |
| Carrying waits for the scan, and fails it only if space is short (chosen) | Two numbers for each scan (`RejectScans`). Waiting keeps at most the 1.5 budgets that the manual states. |

A first version gave each page a new scan id. A query that is repeated after a lost response would then have failed.

**The other paged reads** had no such defect: a batch's changed rows and rejects, and the gaps (tested); a hot copy's commits and `tally job` table exports (read).

**Tests.** `PagedReadsTest` has a property for each scan, with batches published between the pages. Without the fixes, the two properties of the export
of rejects failed, and that of the totals failed within five tries in three of three runs. Its first version had four partitions of similar size, and
missed the bug in 40 tries: only small partitions make a query name several. `exportOmitsNoRepeatedRejectThatIsCarriedBetweenItsPages` now also forbids repeats.
