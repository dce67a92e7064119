# A windowed backlog stops at the limit on a partition's state

**Found by** an independent, model-run trial of the fix that added `partition_too_large`, which causes it.

**How it shows.** After a ledger outage, the backlog's windows took one partition to the limit, and billing stopped at 6.1 of 6.5 million records with that alarm. Nothing is lost, and larger heaps end the stop.

**Cause, from reading.** The unplanned input holds the watermark, so no window closes and the state never shrinks.

**Open, no fix tried.** The leader could still plan the blocks that hold the watermark. The limit stays, because without it one of two such runs lost a worker to its heap, and a partition that keeps growing ends one worker after another.

**Test.** `known-bugs/window_backlog_stops_at_partition_limit.py`.
