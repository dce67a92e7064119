# Intermittent read errors erased every intact archive

Found by an independent, model-run test of the core. A quarter of all reads failed while the only ledger node was rebuilt. Each coordinator erased its audit trail, so the open rejects were lost and billing stopped.

The fix of [bug 59](bug-059-bad-sector-or-full-disk-prevents-start.md) took three failed reads around two good probe reads for a bad sector. Chance gives that once in about 100 reads at this rate, and a failed store is opened again and again.

It now takes six failures and 128 good probe reads. For independent errors at any rate, that has a probability below 1 in 10^10 (calculated). A real bad sector costs that many more reads. Errors that spare the probe file still count as bad sectors.

`ScrubTest.erasesNoArchiveWhileReadsFailIntermittently` shows it.
