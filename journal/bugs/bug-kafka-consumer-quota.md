# A Kafka consumer quota stopped transactional topics and raised false alarms

An independent, model-run test of the connectors read a backlog under a per-user `consumer_byte_rate` of 1 MiB/s. A transactional topic stayed at 58,580 of
384,000 records, and a plain one raised alarms about corrupt batches. [The check of batch headers](bug-019-kafka-corrupt-batch-header.md) had caused both; no release has them.

A throttled broker returns an empty response. `LogProbe` then confirmed nothing, so the source discarded its messages and spent the quota on fetching them again.
`StallDetector` took the same response for an unreadable partition, and restarted throttled consumers.

`BatchFetcher` now repeats a throttled fetch for up to 15 s. A probe that is still throttled is no evidence of a stall, and a throttled consumer is not restarted.
That alone needed 125 s in one run and missed the limit of 120 s in another. The probe now also requests only about the bytes that it checks, and two runs took 115 s.

The cost: the probe still counts against the quota, and the previous release needed 80 s. At 256 KiB/s, the source reads about half as fast as that release.

`BatchFetcherTest` fails without the retry. The changes to `StallDetector` and to the probe's size have no test of their own in the suite.
