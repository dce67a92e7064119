# A slow broker kept the Kafka source stalled

**Found by** a model-run repetition of the script of [tiered storage on Kafka 3.7](bug-kafka-connectors-stall.md), which billed nothing within 60 s in two of three runs under heavy load.

**Cause.** `StallDetector` restarts a consumer after 15 rounds without a fetch, and began anew whenever its request for the log's end took over 2 s.
A copy of the script that pauses the broker for 4 s in every 16 s billed nothing in 90 s, without an alarm. A copy that only shared one CPU among the broker, the source and three busy loops passed. The first failures left no logs, so they may have had another cause.

A second one was found by reading: a single failed probe marked the partition as unreadable for good, so the consumer was never restarted.

**Fix.** A failed request no longer discards the rounds of a readable partition, and does not count as one. An unreadable partition is probed again every 15 rounds.

**Tests.** Two cases of `StallDetectorTest` failed without the fix. The copy with pauses bills all 2,000 records with it.

**Cost.** One more fetch every 30 s for a blocked partition.
