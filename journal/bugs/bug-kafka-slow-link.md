# A restarted Kafka source never billed a backlog on a slow link

An independent, model-run test of the clients restarted a source with a backlog in 160 partitions at 24 Mbit/s. It billed none of 1,120,000 records in 153 s; the previous release needed 68 s.

After an assignment, the source discards each partition's first fetch and reads its last message again. The broker serves partitions in rotation, and `StallDetector` restarted the consumer when one had waited for 30 s, so every fetch was a first one.

Restarting that timeout at other partitions' fetches still restarted the consumer twice. Also pausing it while a response arrived ended the restarts, but billed only 238,000 records in 154 s, with each waiting partition still being probed.

A round now counts neither for the probe nor for the restart if another partition got its first fetch of the wait, or, for up to 30 rounds, while a response arrives. Counting any fetch would let steady traffic hide a stall. In one run, the backlog was billed in 126 s without a restart.

The cost: a real stall is noticed later by those rounds. First fetches are still discarded, so that run transferred 355 MB for a backlog of 187 MB.

`FetchRotationTest` shows it.

## A fetch that outlasts its timeout

A later such test billed none of 280,000 records in 201 s at 12 Mbit/s, and transferred 297 MB for a backlog of 40 MB; `cb435ba5` did the same. A fetch of 16 MiB took longer than `request.timeout.ms`, so the Kafka client discarded and repeated it without a warning.

`SlowLinkDetector` now restarts a consumer with smaller fetches and a longer timeout once one broker's response has been arriving for three rounds. Changing the defaults would have cost every source throughput, or delayed its recovery from a silent broker. Only such a consumer pays that, until the source restarts. The backlog was then billed in 48 s, also with transactions. `SlowLinkDetectorTest` covers the detector; the suite has no test with a slow link.

## No stall with a small fetch size per partition

A stall with `max.partition.fetch.bytes=200000` was suspected, and did not show in 22 runs with a real broker before that fix. They had 1 to 160 partitions, batches of up to 1 MB, transactions, compression, steady traffic in other partitions, restarts with a backlog, and a link of 24 Mbit/s.
