# Without a ledger, a restarted worker defers known sites (open)

An independent, model-run trial of recent fixes found it. With the only ledger node down, a restarted worker answered 503 to 8,000 of 40,000 sites that continued their streams. Nothing is lost, and they are admitted once a ledger node answers.

The [quota of new sites](bug-burst-of-sites-exhausts-ledger-heap.md) caused it. Only the ledger can confirm a site, so the worker counts each one that it has not seen against its default quota: 131,072 divided by the number of workers, and at least 8,192.

No fix has been tried. Lifting the quota during an outage, or for sequences above 0, would let a burst of wrong site ids exhaust the ledger's heap again, which is worse. A larger default only moves the threshold.
A fix needs a copy of the known sites outside the ledger, such as a filter that every worker stores.
Test: `known-bugs/ledger_outage_defers_known_sites.py`.
