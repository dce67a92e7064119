# Lookups have their own limit

Slow exports no longer make lookups fail, and all scans share one budget of tasks.

A ledger node served 256 reads of any kind, so 256 exports at 64 KiB/s took every permit. Each scan could also keep two tasks in the compute queue, ahead of lookups and commits.
Lookups now have 256 permits of their own, and scans take turns for half of the compute threads. The two changes were not measured apart.

`benchmarks/lookups-beside-exports.py` on one 8-core machine, with 5 million keys and no input; one run each:

| beside | 0.1: failed; p99; slowest, ms | now |
|---|---|---|
| nothing | 0; 12; 43 | 0; 12; 53 |
| 300 slow exports, of which 256 are served | 2,092 of 2,092 | 0; 7; 1,011 |
| 8 scans at full speed | 0; 19; 30 | 0; 17; 55 |

An earlier pair of runs had a p99 of 27 ms for 0.1 and 41 ms now beside the scans. It used exactly 256 exports, and no lookup failed in 0.1 either, probably because a running lookup had cost one export its permit.
The one slow lookup beside the exports was not diagnosed.
