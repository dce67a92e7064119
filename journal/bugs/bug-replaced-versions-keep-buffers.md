# Replaced job versions kept their tasks' buffers

Found while repeating an independent, model-run check of the tombstones' limit, which upgrades a job after every 16 MB of keys. A worker with 256 MiB still ran out of heap, on day 13 and on day 8.

Heap histograms showed up to 168 MB in use after all keys had left. Tasks are pooled with the buffers of their largest batch, and version 0 and four cached versions each had their own pools.

Loading a version now drops the idle tasks of the others. A replay of an older version allocates them again.

The sample of a job had a similar gap, which a model-run test of jobs had listed as a lead: its `flatMap` could emit 65,536 rows for each of 256 records at once. From plan version 3 it ends after the record that fills one chunk.

`VersionedJobTest` shows both.
