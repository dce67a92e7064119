# The loss of one ledger disk ended the healthy node too

An independent, model-run test of storage showed it with states of 160 MB and heaps of 128 MiB. The primary merged a partition's whole state into one response, and a rebuild from a worker also sent it in one message.

From feature level 5, both send pages. The receiver appends each to its state log, holds only the references, and keeps those files until the rebuild ends. The index names the state only once it is complete.
A primary sends its stored image and changes unmerged, as it does to workers; a compaction between two pages starts that partition again. Pages of merged slot ranges were not chosen, because each would read all records.

`LargeStateTest.bootstrapsAStandbyInPagesWhileBothSinksCompact` shows it, and failed with one unbounded page. The script that found the bug passes, and so does a variant that empties both ledger nodes.
Cost: a standby's first image includes the primary's unmerged changes, so it is larger until its next merge. A worker still exports its whole image at once.
