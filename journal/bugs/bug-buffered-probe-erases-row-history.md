# Three seconds of read errors erased the ledger's row history

Found by an independent, model-run check of external assumptions. After 3 s of `EIO`, all 1,000 history rows answered 410, although no stored byte had changed.

A failed read counts as a bad sector if reads of a probe file succeed meanwhile. The probe fell back to the page cache after one failed `O_DIRECT` open, and on any
file system with blocks above 4,096 bytes. It then always succeeded, so the ledger took a failing device for permanent damage and rebuilt its store.

| Option | Result |
|---|---|
| Fall back only if direct I/O is unsupported | Java reports `EINVAL` and `EIO` with the same exception, and ZFS would keep the bug. |
| **The probe requires direct I/O, and its failure is inconclusive** | Chosen. Logs still fall back, one file at a time, since that costs only speed. |

The cost: without direct I/O, a real bad sector is never skipped, and needs an operator.

Tests: `DiskReadsTest`, and `regressions/read_errors_keep_row_history.py` with both triggers.
