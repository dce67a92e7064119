# HTTP requests within the body limit ended workers and coordinators

**Found by** the model that fixed other exhausted heaps, on workers with 96 MiB. Only the bytes of the bodies were counted.

| How it showed | Cause | Fix |
|---|---|---|
| A worker of 96 MiB exited on four concurrent requests of 100,000 records. | Each parser sorted up to 131,072 records, whatever the heap. | `ParserLimits` fits the number of parsers, and then the chunk, into an eighth of the heap. |
| It exited on one request of 500,000 streams. | Each run is a frame of over 100 bytes, for a line of 20. | `RequestMemory` counts the frames while they are parsed, against a quarter of the heap: 413 for one request, 503 for several. The check of repeated ids counts too. |
| A coordinator of 192 MiB exited on a malformed update of the source registry. | Its size was checked after it was parsed into 8 million objects. | `RequestLayout` counts the fields first, also for queries and commands. An invoice's size is checked first. |

**Tests.** Two cases of `HttpIngestTest` got 200 without the fix. `regressions/large_requests_end_no_node.py` ended a worker and the coordinator.

**Cost.** A small heap refuses requests with very many runs that it sometimes survived. With four numeric fields, a worker has one parser for each 240 MB of heap; with strings, about one for each 780 MB. The effect on throughput was not measured.

**Not covered** at first: [nested lists and JSON bodies](bug-nested-requests-exhaust-heaps.md).
