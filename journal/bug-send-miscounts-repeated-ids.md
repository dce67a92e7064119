# `send` counts repeated ids of a large file as new (open)

An independent, model-run test of the clients sent a shuffled file with 20,000 repeated ids. The summary named 7,826; the totals were right.

`AcceptedIds.countDuplicates` sees a repetition only within one chunk. No fix has been tried. `known-bugs/send_miscounts_repeated_ids.py` shows it.
